package watchdog

import (
	"bufio"
	"errors"
	"os"
	"sync"
	"syscall"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
)

// A launcher begins as soon as there is an order, and takes the steps that leave no trace in the owner's files. It then
// waits at its gate, a socket on which the watchdog sends the job's nodes as the window opens, and later any cue.

// handedGate is the descriptor of a launcher's end of that socket.
const handedGate = handedWitness + 1

var errNoWatchdog = errors.New("the script's watchdog is gone")

// makeGate returns the launcher's end.
func (w *watchdog) makeGate() (*os.File, error) {
	ends, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	w.gate = os.NewFile(uintptr(ends[0]), "gate")
	return os.NewFile(uintptr(ends[1]), "gate"), nil
}

// OpenGate implements watch.Processes. A slow disk must not delay a kill.
func (w *watchdog) OpenGate() {
	go func() {
		nodes := &wire.Roster{}
		if w.order.Task.Script != nil {
			nodes = presentNodes(w.folder, w.memory)
		}
		_, _ = protodelim.MarshalTo(w.gate, nodes) // A launcher that has died is about to be reaped.
	}()
}

// launchersEnd is never collected, which would close it.
var launchersEnd = sync.OnceValue(func() *os.File { return os.NewFile(handedGate, "gate") })

var fromWatchdog = sync.OnceValue(func() *bufio.Reader { return bufio.NewReader(launchersEnd()) })

// awaitWatchdog returns with the next message at a launcher's gate.
func awaitWatchdog(m proto.Message) error {
	if (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(fromWatchdog(), m) != nil {
		return errNoWatchdog
	}
	return nil
}

// passGate returns once the window has opened, with the order's nodes brought up to date.
func passGate(order *wire.StartShare) error {
	launcher.finish()
	nodes := &wire.Roster{}
	if err := awaitWatchdog(nodes); err != nil {
		return err
	}
	takeNodes(order, nodes)
	return nil
}

// presentNodes returns the agent's latest word of a script's nodes, without their endpoints. It is empty if there has been none.
func presentNodes(f folder, m *memory) *wire.Roster {
	latest := &wire.Roster{}
	_ = f.read(swapFile, latest) // There is seldom one.
	if roster := findRoster(f, m); roster != nil && roster.Version >= latest.Version {
		latest = roster
	}
	return &wire.Roster{Nodes: latest.Nodes, Cpus: latest.Cpus, Groups: latest.Groups, Swaps: latest.Swaps}
}

func takeNodes(order *wire.StartShare, nodes *wire.Roster) {
	if nodes.Nodes != "" {
		order.Setting.Nodes, order.Setting.Cpus, order.Setting.Swaps = nodes.Nodes, nodes.Cpus, nodes.Swaps
	}
	if nodes.Groups != nil {
		order.Setting.Meeting.Groups = nodes.Groups
	}
}
