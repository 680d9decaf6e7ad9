package folder

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
)

// Refound gives every process of a stopped site a new folder, in a folder that the
// caller has locked. It returns where the old ones now are, if there were any. With keepAgents,
// the agents get only new credentials.
//
// A replica that came back with its old data might have the better log, and would undo its
// own group's restore but no other's. So the old credentials are revoked, and the new ones
// and the new data bear the mark, which must be above any that the site has had.
func (f Folder) Refound(s *site.Site, text []byte, authority *pki.Authority, mark Mark, seed Seed, keepAgents bool) (aside string, err error) {
	authority.Restore, err = mark.Last, f.RecordRestore(mark)
	for _, addr := range Addrs(s) {
		if addr.Replica != 0 {
			err = errors.Join(err, authority.Revoke(pki.Identity{Addr: addr}))
		}
	}
	fresh := f.processes() + ".new"
	defer os.RemoveAll(fresh)
	if err = errors.Join(err, os.RemoveAll(fresh)); err == nil {
		err = createProcesses(fresh, s, authority, Addrs(s), seed)
	}
	if err == nil {
		err = f.SaveRevoked(authority)
	}
	wasWhole := f.CheckMoved(s, Addrs(s)...) == nil
	if err == nil {
		err = f.markMoving(s, Addrs(s), true)
	}
	if err != nil {
		return "", err
	}
	if exists(f.processes()) {
		aside = f.processes() + time.Now().Format(".before-20060102-150405.000")
		var kept []string
		for _, addr := range Addrs(s) {
			if keepAgents && addr.Agent != 0 {
				kept = append(kept, Name(s, addr))
			}
		}
		err = moveProcesses(f.processes(), aside, kept...)
	}
	// A site file from the backup would not suit an authority that still knows of later edits.
	// Otherwise the authority waits, since its mark shuts the old data out.
	if _, missing := os.Stat(f.SiteFile()); err == nil && errors.Is(missing, fs.ErrNotExist) {
		err = f.saveAuthority(authority)
	}
	if err == nil {
		err = f.record(s, text, authority)
	}
	if err != nil {
		undone := moveProcesses(aside, f.processes())
		if undone == nil && wasWhole {
			undone = f.markMoving(s, Addrs(s), false)
		}
		return "", errors.Join(err, undone)
	}
	if err := errors.Join(keepPrograms(s, aside, fresh), moveProcesses(fresh, f.processes())); err != nil {
		return aside, err
	}
	return aside, f.markMoving(s, Addrs(s), false)
}

// keepPrograms gives new agents the records of the old ones' node programs, since their nodes are still owed those epilogs.
func keepPrograms(s *site.Site, old, fresh string) (all error) {
	if old == "" {
		return nil
	}
	for _, addr := range Addrs(s) {
		err := os.Rename(processIn(old, s, addr).Programs(), processIn(fresh, s, addr).Programs())
		if !errors.Is(err, fs.ErrNotExist) {
			all = errors.Join(all, err)
		}
	}
	return all
}
