package daemon

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"tutti/internal/contract/pki"
	"tutti/internal/scripts/watchdog"
	"tutti/internal/upkeep/folder"
)

// No site file can show that a new node is a removed one under another name, but the machine can: the
// removed node's script is running there. So a new agent launches nothing until none is. By its first launch the
// cluster has the new node, and so the removal too, and starts no more of them.

// noteNewcomer must come before the agent's data is made.
func (d *daemon) noteNewcomer() error {
	if _, err := os.Stat(d.home.Data()); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, cluster := range d.Site.Clusters {
		if len(cluster.RemovedNodes()) > 0 {
			return folder.WritePrivate(d.newcomerFile(), nil)
		}
	}
	return nil
}

func (d *daemon) newcomerFile() string { return filepath.Join(string(d.home), "newcomer") }

// checkPredecessors says why a new agent may not launch yet.
func (d *daemon) checkPredecessors() error {
	if _, err := os.Stat(d.newcomerFile()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, dir := range watchdog.Homes() {
		if err := d.checkNeighbour(dir); err != nil {
			return err
		}
	}
	return os.RemoveAll(d.newcomerFile())
}

// checkNeighbour fails if the folder is of one of this site's agents, and has a script that runs on a removed node.
func (d *daemon) checkNeighbour(dir string) error {
	other, _ := pki.Load(folder.Process(filepath.Dir(dir)).Credential()) // A pilot or another user has none to read.
	if other == nil || other.Revoked.Fingerprint() != d.credential.Revoked.Fingerprint() || other.Addr.Group > len(d.Site.Clusters) {
		return nil
	}
	removed := d.Site.Group(other.Addr.Group).RemovedNodes()
	for _, order := range watchdog.Running(dir) {
		for _, n := range order.Nodes {
			if name := removed[int(n)]; name != "" {
				return fmt.Errorf("its machine is still running job %d as %s, which has been removed", order.Job, name)
			}
		}
	}
	return nil
}
