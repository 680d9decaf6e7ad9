package daemon

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"tutti/internal/contract/pki"
	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/upkeep/folder"
)

// A porter finds the route of the agent that started it in the variable routeName, and the latest agent's in routeFile.
const routeName, routeFile = "TUTTI_ROUTE", "route.json"

// A route is what a porter needs in order to call boards in its agent's name.
type route struct {
	Folder    folder.Folder
	Home      folder.Process
	Group     int
	Addresses []string
}

// publishRoute tells the porters that are running, and returns the environment for new ones.
func (d *daemon) publishRoute(addresses []string) ([]string, error) {
	site, noSite := filepath.Abs(string(d.Folder))
	home, noHome := filepath.Abs(string(d.home))
	text, err := json.Marshal(route{folder.Folder(site), folder.Process(home), d.Addr.Group, addresses})
	if err := os.WriteFile(filepath.Join(home, routeFile), text, 0o600); err != nil {
		d.log.Warn("visits and tunnels that are open keep the replicas' addresses that they have", "cause", err)
	}
	return []string{routeName + "=" + string(text)}, errors.Join(noSite, noHome, err)
}

// boards looks everything up at each call, since a later agent may have another credential, or other replicas.
func (r route) boards(passage *wire.Passage) []tether.Dialer {
	return tether.Replicas(r.addresses, 0, func(address string) tether.Dialer {
		return func(ctx context.Context) (net.Conn, error) {
			credential, err := pki.Load(r.Home.Credential())
			if err == nil {
				err = r.Home.ReadRevoked(r.Folder, credential.Revoked)
			}
			if err != nil {
				return nil, err
			}
			return wayAt(address, credential, r.Group, passage)(ctx)
		}
	})
}

// addresses returns the latest that an agent has published.
func (r route) addresses() []string {
	var latest route
	text, _ := os.ReadFile(filepath.Join(string(r.Home), routeFile)) // A full disk may have none.
	if json.Unmarshal(text, &latest) != nil || len(latest.Addresses) == 0 {
		return r.Addresses
	}
	return latest.Addresses
}

// RunPorter is the whole of a porter's process. It ends early if its agent's folder is removed.
func RunPorter() error {
	var r route
	if err := json.Unmarshal([]byte(os.Getenv(routeName)), &r); err != nil {
		return errors.New("only an agent starts a porter")
	}
	done := make(chan error, 1)
	go func() { done <- watchdog.Carry(r.boards) }()
	for ticks := time.Tick(time.Second); ; {
		select {
		case err := <-done:
			return err
		case <-ticks:
		}
		if _, err := os.Stat(string(r.Home)); errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
}
