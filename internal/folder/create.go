package folder

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/user"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"tutti/internal/core"
	"tutti/internal/pki"
	"tutti/internal/replica"
	"tutti/internal/site"
	"tutti/internal/textfile"
	"tutti/internal/tomlfile"
)

// A SiteFileError says why a site file cannot be used.
type SiteFileError struct{ error }

// Unwrap returns the cause.
func (e SiteFileError) Unwrap() error { return e.error }

// ReadSite returns a checked site and its text: from file if it is set, else
// from the folder's own site file, else, for a new site, Harrowgate. The file is
// read only once, since it may be a pipe.
func (f Folder) ReadSite(file string) (s *site.Site, text []byte, err error) {
	if file == "" && !exists(f.SiteFile()) && !exists(f.processes()) && !f.Created() {
		return site.Harrowgate(), []byte(site.HarrowgateTOML), nil
	}
	file = cmp.Or(file, f.SiteFile())
	if text, err = textfile.Load(file, tomlfile.MaxSize); err == nil {
		s, err = site.Parse(file, text)
	}
	if err != nil {
		return nil, nil, SiteFileError{err}
	}
	return s, text, nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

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

// WritePrivate durably replaces a file with one that only its owner can read.
func WritePrivate(path string, data []byte) error {
	return FillPrivate(path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// FillPrivate is WritePrivate for what fill writes.
func FillPrivate(path string, fill func(io.Writer) error) error {
	dir := filepath.Dir(path)
	file, err := os.CreateTemp(dir, "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(fill(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDir(dir)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
