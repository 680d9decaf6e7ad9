package folder

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/user"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/replication/replica"
)

// A Seed writes the first state of a replica. The config has only Site, Addr, FS and Dir.
type Seed func(replica.Config) error

// initOnce leaves alone the state that an earlier try wrote.
func initOnce(config replica.Config) error {
	if err := replica.Init(config); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Create makes a site's credentials and its replicas' first state, in a folder
// that the caller has locked. No replica ever makes that state itself, so one
// that has lost its data cannot found a second group.
//
// Loopback ports that it chose are kept from other sites until ports is closed.
func (f Folder) Create(s *site.Site, text []byte) (ports io.Closer, err error) {
	if err := s.Follow(s.Roster()); err != nil {
		return nil, err
	}
	return f.CreateFrom(s, text, replica.Init)
}

// CreateFrom is Create for a numbered site whose replicas start with some rows.
func (f Folder) CreateFrom(s *site.Site, text []byte, seed Seed) (ports io.Closer, err error) {
	if f.Created() {
		return nil, fmt.Errorf("%s already holds a site", f)
	}
	spare, reserved, err := reservePorts(s, core.ParentGroup)
	if err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority(newDirectory(s, spare))
	if err == nil {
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
				if err := seed(replica.Config{Site: s, Addr: addr, FS: vfs.Default, Dir: p.Data()}); err != nil {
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
	data, err := authority.Encode()
	if err == nil {
		err = f.saveRoster(s)
	}
	if err == nil {
		err = errors.Join(WritePrivate(f.SiteFile(), text), f.renewCreator(authority))
	}
	if err != nil {
		return err
	}
	return WritePrivate(f.authority(), data)
}

func (f Folder) renewCreator(authority *pki.Authority) error {
	name := "admin"
	if me, err := user.Current(); err == nil {
		name = me.Username
	}
	credential, err := authority.IssueUser(name, true, pki.UserLife)
	if err != nil {
		return err
	}
	return WritePrivate(f.Credential(), credential)
}

// Authority loads the site's authority, which is to issue credentials for a
// numbered site.
func (f Folder) Authority(s *site.Site) (*pki.Authority, error) {
	if !f.Created() {
		return nil, f.noAuthority()
	}
	authority, err := pki.LoadAuthority(f.authority())
	if err != nil {
		return nil, err
	}
	authority.Directory, err = Reconcile(authority.Directory, s)
	return authority, errors.Join(err, readRevoked(string(f), authority.Revoked))
}

func (f Folder) noAuthority() error {
	return fmt.Errorf("there is no site's authority in %s: `tutti up` or `tutti init` creates one", f)
}
