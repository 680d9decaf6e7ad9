package daemon

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/upkeep/folder"
)

// routeName is the variable in which a porter finds its route.
const routeName = "TUTTI_ROUTE"

// A route is what a porter needs in order to call boards in its agent's name.
type route struct {
	Folder    folder.Folder
	Home      folder.Process
	Addr      core.Addr
	Directory pki.Directory
}

func (d *daemon) porterEnv() ([]string, error) {
	site, noSite := filepath.Abs(string(d.Folder))
	home, noHome := filepath.Abs(string(d.home))
	own := pki.Directory{Schedulers: make([]pki.Scheduler, d.Addr.Group+1)}
	own.Schedulers[d.Addr.Group] = d.credential.Schedulers[d.Addr.Group]
	text, err := json.Marshal(route{folder.Folder(site), folder.Process(home), d.Addr, own})
	return []string{routeName + "=" + string(text)}, errors.Join(noSite, noHome, err)
}

// RunPorter is the whole of a porter's process. It ends early if its agent's folder is removed.
func RunPorter() (err error) {
	var r route
	if err := json.Unmarshal([]byte(os.Getenv(routeName)), &r); err != nil {
		return errors.New("only an agent starts a porter")
	}
	d := &daemon{Config: Config{Addr: r.Addr}}
	if d.credential, err = pki.Load(r.Home.Credential()); err != nil {
		return err
	}
	d.credential.Directory = r.Directory
	if err := r.Home.ReadRevoked(r.Folder, d.credential.Revoked); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- watchdog.Carry(d.boards) }()
	for ticks := time.Tick(time.Second); ; {
		select {
		case err := <-done:
			return err
		case <-ticks:
		}
		if _, err := os.Stat(string(r.Home)); errors.Is(err, fs.ErrNotExist) {
			return err
		}
		_ = r.Home.ReadRevoked(r.Folder, d.credential.Revoked) // What was read before still holds.
	}
}
