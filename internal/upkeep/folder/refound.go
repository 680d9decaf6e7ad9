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
// caller has locked. It returns where the old ones now are, if there were any.
//
// A replica that came back with its old data might have the better log, and would undo its
// own group's restore but no other's. So the old credentials are revoked, and the new ones
// and the new data bear the mark, which must be above any that the site has had.
func (f Folder) Refound(s *site.Site, text []byte, authority *pki.Authority, mark Mark, seed Seed) (aside string, err error) {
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
	if err != nil {
		return "", err
	}
	// Between the two renames there are no processes, so a crash never leaves a mixture.
	aside = f.processes() + time.Now().Format(".before-20060102-150405.000")
	if err := os.Rename(f.processes(), aside); errors.Is(err, fs.ErrNotExist) {
		aside = ""
	} else if err != nil {
		return "", err
	}
	// A site file from the backup would not suit an authority that still knows of later edits.
	// Otherwise the authority waits, since its mark shuts the old data out.
	if _, missing := os.Stat(f.SiteFile()); errors.Is(missing, fs.ErrNotExist) {
		err = f.saveAuthority(authority)
	}
	if err == nil {
		err = f.record(s, text, authority)
	}
	if err != nil && aside != "" {
		err = errors.Join(err, os.Rename(aside, f.processes()))
	}
	if err != nil {
		return "", err
	}
	return aside, errors.Join(keepPrograms(s, aside, fresh), os.Rename(fresh, f.processes()), syncDir(string(f)))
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
