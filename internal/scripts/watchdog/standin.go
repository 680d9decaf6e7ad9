package watchdog

import (
	"errors"
	"io/fs"
	"os"
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/tunnel"
)

var errOnlyOnItsNode = errors.New("a Slurm node answers only while the piece runs, and the bridge's machine does not share the file")

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// Lacks implements bridge.Machine.
func (*Host) Lacks(visit *wire.Visit) bool { return slices.ContainsFunc(visit.Files, isMissing) }

// FindReceipt implements bridge.Machine.
func (*Host) FindReceipt(blank *wire.Receipt) *wire.ShareState {
	end := &wire.ShareState{}
	if askClerk(findWord, blank, end) != nil {
		return nil
	}
	return end
}

// StandIn implements bridge.Machine.
func (h *Host) StandIn(visit *wire.Visit) {
	go func() {
		switch {
		case visit.Hail != nil:
			tunnel.Answer(nil, visit, h.Boards)
		case slices.ContainsFunc(visit.Files, func(path string) bool { return !isMissing(path) }):
			h.ServeFiles(visit)
		default:
			h.refuse(visit, errOnlyOnItsNode)
		}
	}()
}

// Refuse tells a visitor why it cannot be served, and returns once it has heard that or has not come.
func (h *Host) Refuse(visit *wire.Visit, why error) { h.refuse(visit, why) }
