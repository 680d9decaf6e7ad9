package folder

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
)

// RestoredFile returns the path of the record of the last restore.
func (f Folder) RestoredFile() string { return f.join("restored.json") }

// Refound gives every process of a stopped site a new folder, in a folder that the
// caller has locked. It returns where the old ones now are, if there were any.
//
// The replicas' old credentials are revoked. One that came back with its old data
// would have the better log, and would undo its own group's restore but no other's.
func (f Folder) Refound(s *site.Site, text []byte, authority *pki.Authority, seed Seed) (aside string, err error) {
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
	for group := 0; group <= len(s.Clusters) && err == nil; group++ {
		// A replica's folder may be all that its machine is given.
		for _, addr := range Replicas(s, group) {
			err = errors.Join(err, processIn(fresh, s, addr).SaveRevoked(authority.Revoked))
		}
	}
	if err == nil {
		err = errors.Join(f.SaveRevoked(authority), f.record(s, text, authority))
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
	return aside, errors.Join(os.Rename(fresh, f.processes()), syncDir(string(f)))
}
