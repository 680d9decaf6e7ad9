package folder

import (
	"bytes"
	"errors"
	"io/fs"
	"os"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
	"tutti/internal/replication/replica"
)

// A Revision is a site file that has been checked against a site, and that may add
// nodes, clusters and replicas to it. Nothing changes until Save.
type Revision struct {
	// Authority issues credentials for the revised site.
	Authority *pki.Authority
	// Added lists the processes that the site did not have.
	Added []core.Addr
	// Moved lists the replicas that have new addresses, and Was has the addresses from before.
	Moved []core.Addr
	Was   pki.Directory
	// Edited says that the nodes or clusters differ from the roster's.
	Edited bool
	// Before is the roster as it was.
	Before site.Roster

	folder Folder
	site   *site.Site
	text   []byte
	ports  reservation
}

// Revise numbers a freshly read site, for a folder that the caller has locked.
// Loopback ports that it chose are kept from other sites until it is closed.
func (f Folder) Revise(s *site.Site, text []byte) (*Revision, error) {
	old := s
	if _, err := os.Stat(f.RosterFile()); errors.Is(err, fs.ErrNotExist) && f.Created() {
		if old, err = site.Load(f.SiteFile()); err != nil {
			return nil, err
		}
	}
	roster, err := f.roster(old)
	if err != nil {
		return nil, err
	}
	if err := s.Follow(roster); err != nil {
		return nil, mismatch("%v", err)
	}
	// A file that has been edited in place, or is gone, says nothing of what it was.
	if saved, err := os.ReadFile(f.SiteFile()); err == nil && !bytes.Equal(saved, text) {
		if was, err := site.Parse(f.SiteFile(), saved); err == nil {
			s.Succeed(was)
		}
	}
	r := &Revision{folder: f, site: s, text: text, Before: roster, Edited: len(s.Clusters) > len(roster.Clusters)}
	for i, was := range roster.Clusters {
		r.Edited = r.Edited || len(s.Clusters[i].Layouts) > len(was.Layouts)
		r.Added = append(r.Added, Agents(s, i+1)[len(was.Agents):]...)
	}
	if err := r.place(); err != nil {
		return nil, err
	}
	if r.Authority, err = f.Authority(s); err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// Save makes the added processes' folders, and then records the revision. If it is
// cut short, the same file can be given again.
func (r *Revision) Save() error {
	f := r.folder
	if err := createProcesses(f.processes(), r.site, r.Authority, r.Added, r.seed); err != nil {
		return err
	}
	for _, addr := range r.Moved {
		if err := r.reissue(addr); err != nil {
			return err
		}
	}
	return f.record(r.site, r.text, r.Authority)
}

// initOnce leaves alone the state that an earlier try wrote.
func initOnce(config replica.Config) error {
	if err := replica.Init(config); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// Close lets the revision's ports go.
func (r *Revision) Close() error { return r.ports.Close() }
