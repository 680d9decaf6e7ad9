package folder

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/user"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica"
)

// A Seed writes the first state of a replica. The config has only Site, Addr, Authority, FS, Dir and Least.
type Seed func(replica.Config) error

// Create makes a site's credentials and its replicas' first state, in a folder
// that the caller has locked. No replica ever makes that state itself, so one
// that has lost its data cannot found a second group.
//
// Loopback ports that it chose are kept from other sites until ports is closed.
func (f Folder) Create(s *site.Site, text []byte) (ports io.Closer, err error) {
	if err := s.Follow(s.Roster()); err != nil {
		return nil, err
	}
	return f.createFrom(s, text, 0, replica.Init)
}

// CreateFrom is Create for a numbered site whose replicas start with some rows.
func (f Folder) CreateFrom(s *site.Site, text []byte, seed Seed) (ports io.Closer, err error) {
	return f.createFrom(s, text, 0, seed)
}

// CreateRestored is CreateFrom for rows that come from a backup, and are numbered on from a mark.
func (f Folder) CreateRestored(s *site.Site, text []byte, mark Mark, seed Seed) (ports io.Closer, err error) {
	if ports, err = f.createFrom(s, text, mark.Last, seed); err != nil {
		return nil, err
	}
	if err := f.RecordRestore(mark); err != nil {
		return nil, errors.Join(err, ports.Close())
	}
	return ports, nil
}

func (f Folder) createFrom(s *site.Site, text []byte, restore uint64, seed Seed) (ports io.Closer, err error) {
	if f.Created() {
		return nil, fmt.Errorf("%s already holds a site", f)
	}
	spare, reserved, err := reservePorts(s, core.ParentGroup)
	if err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority(newDirectory(s, spare))
	if err == nil {
		authority.Restore = restore
		err = createProcesses(f.processes(), s, authority, Addrs(s), seed)
	}
	if err == nil {
		err = f.record(s, text, authority)
	}
	if err != nil {
		reserved.Close()
		os.Remove(f.Credential())
		os.Remove(f.RosterFile())
		return nil, errors.Join(err, os.RemoveAll(f.processes()))
	}
	return reserved, nil
}

// createProcesses makes processes' folders in dir.
func createProcesses(dir string, s *site.Site, authority *pki.Authority, addrs []core.Addr, seed Seed) error {
	var group errgroup.Group
	group.SetLimit(16)
	for _, addr := range addrs {
		group.Go(func() error {
			p := processIn(dir, s, addr)
			if err := os.MkdirAll(string(p), 0o700); err != nil {
				return err
			}
			if addr.Replica != 0 {
				config := replica.Config{
					Site: s, Addr: addr, Authority: authority.Revoked.Fingerprint(), FS: vfs.Default, Dir: p.Data(),
					Least: &wire.Descent{Restore: authority.RestoreOf(addr.Group)},
				}
				// A replica's folder may be all that its machine is given.
				if err := errors.Join(seed(config), p.SaveRevoked(authority.Revoked)); err != nil {
					return err
				}
			}
			return p.Issue(authority, addr)
		})
	}
	return errors.Join(group.Wait(), syncDir(dir))
}

// Issue puts a new credential in the process's folder.
func (p Process) Issue(authority *pki.Authority, addr core.Addr) error {
	credential, err := authority.IssueProcess(addr)
	if err != nil {
		return err
	}
	return WritePrivate(p.Credential(), credential)
}

// record saves the site as it now is, and renews the creator's credential. The
// authority comes last. It marks the folder as complete, and its directory keeps an
// older roster from giving out the same numbers again.
func (f Folder) record(s *site.Site, text []byte, authority *pki.Authority) error {
	err := f.saveRoster(s)
	if err == nil {
		err = errors.Join(WritePrivate(f.SiteFile(), text), f.renewCreator(authority))
	}
	if err != nil {
		return err
	}
	return f.saveAuthority(authority)
}

func (f Folder) saveAuthority(authority *pki.Authority) error {
	data, err := authority.Encode()
	if err != nil {
		return err
	}
	return WritePrivate(f.authority(), data)
}

// OwnUser returns the name that a site gives whoever runs this process.
func OwnUser() string {
	if me, err := user.Current(); err == nil {
		return me.Username
	}
	return "admin"
}

func (f Folder) renewCreator(authority *pki.Authority) error {
	credential, err := authority.IssueUser(OwnUser(), true, pki.UserLife)
	if err != nil {
		return err
	}
	return WritePrivate(f.Credential(), credential)
}

// Authority loads the site's authority, which is to issue credentials for a
// numbered site.
func (f Folder) Authority(s *site.Site) (*pki.Authority, error) { return f.loadAuthority(s, false) }

// RewoundAuthority is Authority for a site that is taken from a backup, which may lack later edits.
// Nothing that refers to those outlasts a restore.
func (f Folder) RewoundAuthority(s *site.Site) (*pki.Authority, error) {
	return f.loadAuthority(s, true)
}

func (f Folder) loadAuthority(s *site.Site, rewound bool) (*pki.Authority, error) {
	if !f.Created() {
		return nil, f.noAuthority()
	}
	authority, err := pki.LoadAuthority(f.authority())
	if err != nil {
		return nil, err
	}
	// The file may be a copy from before a restore, and what it adds must outrank data from then.
	if replica, err := pki.Load(f.Process(s, core.Addr{Replica: 1}).Credential()); err == nil && replica.Revoked.Fingerprint() == authority.Revoked.Fingerprint() {
		authority.Restore = max(authority.Restore, replica.Restore)
	}
	if rewound {
		authority.Schedulers = authority.Schedulers[:min(len(authority.Schedulers), len(s.Clusters)+1)]
		for group := range authority.Schedulers {
			addresses := &authority.Schedulers[group].Addresses
			*addresses = (*addresses)[:min(len(*addresses), len(s.Replicas(group)))]
		}
		for i, c := range s.Clusters[:len(authority.Schedulers)-1] {
			authority.Schedulers[i+1].Layout, authority.Schedulers[i+1].Edits = c.Layouts[0], 0
		}
	}
	authority.Directory, err = Reconcile(authority.Directory, s)
	return authority, errors.Join(err, readRevoked(string(f), authority.Revoked))
}

func (f Folder) noAuthority() error {
	return fmt.Errorf("there is no site's authority in %s: `tutti up` or `tutti init` creates one", f)
}
