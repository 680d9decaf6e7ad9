package watchdog

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"syscall"

	"google.golang.org/protobuf/encoding/protodelim"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// The launcher of a script that waits does everything else at the start, and then goes back to its gate. So a
// launch that fails does so within its window. At the cue it takes up what has changed meanwhile.

// Cue leaves the parent's cues for the script's watchdog.
func (s *Scripts) Cue(order *wire.CueShare) {
	s.handles[order.Share].tell(&wire.ToAgent{Body: &wire.ToAgent_Cue{Cue: order}})
}

// findCues returns the latest that the agent has left.
func findCues(m *memory) *wire.CueShare {
	cues := &wire.CueShare{}
	for _, order := range m.orders() {
		if more := order.GetCue(); more.GetBegin() || len(more.GetCancelled()) > len(cues.Cancelled) {
			cues = more
		}
	}
	return cues
}

// A wait is the watchdog's side of that.
type wait struct {
	// asked holds a token when the agent may have left a cue, and cue is set once it has, to where the pieces then are.
	asked chan struct{}
	cue   *wire.Meeting
}

// tellNotBegun is the last word of a launcher that has waited. Its exit would otherwise pass for the script's.
func tellNotBegun() { _, _ = launchersEnd().Write([]byte{0}) } // The watchdog may be gone.

// wasToldNotBegun follows the launcher's exit.
func (w *watchdog) wasToldNotBegun() bool {
	if !w.order.Task.Waits {
		return false
	}
	n, _, _ := syscall.Recvfrom(int(w.gate.Fd()), make([]byte, 1), syscall.MSG_DONTWAIT) // An error is no word.
	return n == 1
}

// followCues looks for those that the script awaits, to begin and to stop.
func (w *watchdog) followCues() {
	isKill := func(order *wire.ToAgent) bool { return order.GetKill() != nil }
	for waits, needed := w.order.Task.Waits, w.order.Task.StopOrder > 0; waits || needed; <-w.wait.asked {
		if waits && findCues(w.memory).Begin {
			meeting := presentMeeting(w.order, w.memory.rosters())
			waits = false
			w.events <- func() {
				w.wait.cue = meeting
				w.rules.Cue()
			}
		}
		if needed && slices.ContainsFunc(w.memory.orders(), isKill) {
			needed = false
			w.events <- w.rules.Unneeded
		}
	}
}

// Begin implements watch.Processes.
func (w *watchdog) Begin() {
	go protodelim.MarshalTo(w.gate, w.wait.cue) //nolint:errcheck // A launcher that has died is about to be reaped.
}

// presentMeeting returns an order's, with the leads and ports of the pieces that have moved. A tunnel's end does not move.
func presentMeeting(order *wire.StartShare, rosters []*wire.Roster) *wire.Meeting {
	var places []*wire.Place
	for _, roster := range rosters {
		places = jobspec.MergePlaces(places, roster.Places...)
	}
	fixed := append(farPieces(order), order.Task.Piece)
	places = slices.DeleteFunc(places, func(place *wire.Place) bool { return place.Lead == "" || slices.Contains(fixed, place.Piece) })
	return jobspec.MeetingAt(cmp.Or(order.Setting.GetMeeting(), &wire.Meeting{}), places)
}

// awaitCue is the launcher's side. The pieces that it has waited for may have made its folder or its files afresh.
// One that has only been moved away is kept.
func awaitCue(order *wire.StartShare, dir string) error {
	order.Setting.Meeting = &wire.Meeting{}
	if err := awaitWatchdog(order.Setting.Meeting); err != nil {
		return err
	}
	if err := os.Chdir(dir); err != nil {
		if _, deleted := syscall.Getwd(); deleted != nil {
			return fmt.Errorf("%w: %w", errNoFolder, err)
		}
	}
	for _, s := range streamsOf(order, dir) {
		if err := reopen(order, s); err != nil && !hasName(s.fds[0]) {
			return fmt.Errorf("cannot open the %s file: %w", s.kind, err)
		}
	}
	return nil
}
