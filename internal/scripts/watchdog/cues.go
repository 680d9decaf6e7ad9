package watchdog

import (
	"errors"
	"os"

	"tutti/internal/contract/wire"
)

// The launcher of a script that waits does everything else at the start, and then blocks on a pipe. So a
// launch that fails does so within its window, and a cue costs only an exec.

const (
	// cuesFile is written by the agent, with the latest cues.
	cuesFile = "cues"
	// handedCue is the descriptor of a launcher's end of that pipe.
	handedCue = handedWitness + 1
)

// Cue leaves the parent's cues for the script's watchdog.
func (s *Scripts) Cue(order *wire.CueShare) {
	s.handles[order.Share].leave(cuesFile, order, &wire.ToAgent{Body: &wire.ToAgent_Cue{Cue: order}})
}

// findCues returns the latest that the agent has left.
func findCues(f folder, m *memory) *wire.CueShare {
	cues := &wire.CueShare{}
	_ = f.read(cuesFile, cues) // There may be none yet.
	for _, order := range m.orders() {
		if more := order.GetCue(); more.GetBegin() || len(more.GetCancelled()) > len(cues.Cancelled) {
			cues = more
		}
	}
	return cues
}

// A wait is the watchdog's side of that.
type wait struct {
	// asked holds a token when the agent may have left a cue, and cued is set once it has.
	asked chan struct{}
	cued  bool
	pipe  *os.File
}

// openWait returns the launcher's end of the pipe, or nil if the script does not wait.
func (w *watchdog) openWait() (end *os.File, err error) {
	if !w.order.Task.Waits {
		return nil, nil //nolint:nilnil // A nil file is passed on as a closed descriptor.
	}
	end, w.wait.pipe, err = os.Pipe()
	go func() { // A slow disk must not delay a kill.
		for !findCues(w.folder, w.memory).Begin {
			<-w.wait.asked
		}
		w.events <- func() { w.wait.cued = true }
	}()
	return end, err
}

// letGo reports whether the script has begun, and has it begin if that is due.
func (w *watchdog) letGo() bool {
	if w.wait.cued && !w.state.Begun {
		_, _ = w.wait.pipe.Write([]byte{0}) // A launcher that has died is about to be reaped.
		w.state.Begun, w.state.BegunAt = true, int64(Now())
		w.recorder.publish(w.report)
	}
	return w.state.Begun || !w.order.Task.Waits
}

// awaitCue is the launcher's side.
func awaitCue() error {
	if _, err := os.NewFile(handedCue, "cue").Read([]byte{0}); err != nil {
		return errors.New("the script's watchdog is gone")
	}
	return nil
}
