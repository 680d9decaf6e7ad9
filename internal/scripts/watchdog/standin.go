package watchdog

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/tunnel"
)

var errOnlyOnItsNode = errors.New("a Slurm node answers only while the piece runs, and the bridge's machine does not have the file that it wrote")

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

// isAnother reports whether this machine has a file with that name which the visit's run did not write.
func isAnother(visit *wire.Visit, path string) bool {
	is, found := jobenv.IsAmong(path, visit.Identities)
	return found && !is && visit.Identities != nil && path != os.DevNull
}

var errNotRoot = errors.New("the bridge is not root, so it has no right to read another user's files once the piece has ended: read the file on the cluster")

// mayBecome reports whether this process can start one with a user's rights.
func mayBecome(name string) bool {
	if os.Geteuid() == 0 {
		return true
	}
	owner, err := findOwner(name)
	return err == nil && owner.Uid == strconv.Itoa(os.Geteuid())
}

// Lacks implements bridge.Machine.
func (*Host) Lacks(visit *wire.Visit) bool {
	return !mayBecome(visit.Owner) || slices.ContainsFunc(visit.Files, func(path string) bool { return isMissing(path) || isAnother(visit, path) })
}

// FindReceipt implements bridge.Machine.
func (*Host) FindReceipt(blank *wire.Receipt) *wire.Receipt { return lookForReceipt(blank) }

// StandIn implements bridge.Machine.
func (h *Host) StandIn(visit *wire.Visit) {
	visit = proto.CloneOf(visit)
	go func() {
		visit.Files = slices.DeleteFunc(visit.Files, func(path string) bool { return isAnother(visit, path) })
		switch {
		case visit.Hail != nil:
			tunnel.Answer(nil, visit, h.Boards)
		case !mayBecome(visit.Owner):
			h.refuse(visit, errNotRoot)
		case slices.ContainsFunc(visit.Files, func(path string) bool { return !isMissing(path) }):
			h.ServeFiles(visit)
		default:
			h.refuse(visit, errOnlyOnItsNode)
		}
	}()
}

// Refuse tells a visitor why it cannot be served, and returns once it has heard that or has not come.
func (h *Host) Refuse(visit *wire.Visit, why error) { h.refuse(visit, why) }
