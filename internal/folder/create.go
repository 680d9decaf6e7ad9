package folder

import (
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
)

// ReadSite returns a checked site and its text: from file if it is set, else
// from the folder's own site file, else, for a new site, Harrowgate.
func (f Folder) ReadSite(file string) (*site.Site, []byte, error) {
	if file == "" {
		file = f.SiteFile()
		if _, err := os.Stat(file); errors.Is(err, fs.ErrNotExist) && !f.Created() {
			return site.Harrowgate(), []byte(site.HarrowgateTOML), nil
		}
	}
	s, err := site.Load(file)
	if err != nil {
		return nil, nil, err
	}
	text, err := os.ReadFile(file)
	return s, text, err
}

// Create makes a site's credentials and its replicas' first state, in a folder
// that the caller has locked. Nothing else ever makes that state, so a replica
// that has lost its data cannot found a second group.
//
// Loopback ports that it chose are kept from other sites until ports is closed.
func (f Folder) Create(s *site.Site, text []byte) (ports io.Closer, err error) {
	if f.Created() {
		return nil, fmt.Errorf("%s already holds a site", f)
	}
	spare, reserved, err := reservePorts(s)
	if err != nil {
		return nil, err
	}
	if err := f.populate(s, text, newDirectory(s, spare)); err != nil {
		reserved.Close()
		os.Remove(f.Credential())
		return nil, errors.Join(err, os.RemoveAll(f.processes()))
	}
	return reserved, nil
}

func (f Folder) populate(s *site.Site, text []byte, d pki.Directory) error {
	authority, err := pki.NewAuthority(d)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(16)
	for _, addr := range Addrs(s) {
		group.Go(func() error { return f.createProcess(s, authority, addr) })
	}
	if err := errors.Join(group.Wait(), syncDir(f.processes()), f.Refresh(authority, text)); err != nil {
		return err
	}
	// The authority comes last, because it marks the folder as complete.
	data, err := authority.Encode()
	if err != nil {
		return err
	}
	return WritePrivate(f.authority(), data)
}

func (f Folder) createProcess(s *site.Site, authority *pki.Authority, addr core.Addr) error {
	p := f.Process(s, addr)
	if err := os.MkdirAll(string(p), 0o700); err != nil {
		return err
	}
	if addr.Replica != 0 {
		if err := replica.Init(replica.Config{Site: s, Addr: addr, FS: vfs.Default, Dir: p.Data()}); err != nil {
			return err
		}
	}
	credential, err := authority.IssueProcess(addr)
	if err != nil {
		return err
	}
	return WritePrivate(p.Credential(), credential)
}

// Refresh saves the site file, and renews the creator's credential.
func (f Folder) Refresh(authority *pki.Authority, text []byte) error {
	name := "admin"
	if me, err := user.Current(); err == nil {
		name = me.Username
	}
	credential, err := authority.IssueUser(name, true, pki.UserLife)
	if err != nil {
		return err
	}
	return errors.Join(WritePrivate(f.SiteFile(), text), WritePrivate(f.Credential(), credential))
}

// Authority loads the site's authority, which is to issue credentials for s.
func (f Folder) Authority(s *site.Site) (*pki.Authority, error) {
	if !f.Created() {
		return nil, fmt.Errorf("there is no site's authority in %s: `tutti up` or `tutti init` creates one", f)
	}
	authority, err := pki.LoadAuthority(f.authority())
	if err != nil {
		return nil, err
	}
	authority.Directory, err = Reconcile(authority.Directory, s)
	return authority, err
}

// WritePrivate durably replaces a file with one that only its owner can read.
func WritePrivate(path string, data []byte) error {
	dir := filepath.Dir(path)
	file, err := os.CreateTemp(dir, "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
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
