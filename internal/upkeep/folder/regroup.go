package folder

import (
	"errors"
	"os"
	"time"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
)

// RefoundGroup is Refound for the stopped replicas of one group. Every other process keeps its folder, and may be running.
//
// The authority is saved before any folder is swapped. So after a crash the old replicas are shut out, and another restore passes this one's mark.
func (f Folder) RefoundGroup(s *site.Site, group int, authority *pki.Authority, mark Mark, seed Seed) (aside string, err error) {
	replicas := Replicas(s, group)
	authority.Schedulers[group].Restore = mark.Last
	for _, addr := range replicas {
		err = errors.Join(err, authority.Revoke(pki.Identity{Addr: addr}))
	}
	fresh, aside := f.processes()+".new", f.processes()+time.Now().Format(".before-20060102-150405.000")
	defer os.RemoveAll(fresh)
	if err = errors.Join(err, os.RemoveAll(fresh)); err == nil {
		err = createProcesses(fresh, s, authority, replicas, seed)
	}
	if err == nil {
		err = errors.Join(os.MkdirAll(f.processes(), 0o700), os.Mkdir(aside, 0o700))
	}
	if err == nil {
		err = errors.Join(f.saveAuthority(authority), f.SaveRevoked(authority))
	}
	if err == nil {
		err = f.markMoving(s, replicas, true)
	}
	for _, addr := range replicas {
		if err == nil {
			err = moveProcess(f.Process(s, addr), processIn(aside, s, addr))
		}
		if err == nil {
			err = moveProcess(processIn(fresh, s, addr), f.Process(s, addr))
		}
	}
	if err = errors.Join(err, syncDir(f.processes())); err != nil {
		return aside, err
	}
	return aside, f.markMoving(s, replicas, false)
}
