package watchdog

import (
	"cmp"
	"encoding/binary"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
)

// A watchdog that is killed, or dies with its machine, records no end. So it keeps writing the
// time in a file, and its script is charged until the last that was written. A disk may fill or hang under
// a watchdog that is well, so its agent goes by another copy of that time, in memory.
const (
	heartbeatFile = "pulse"
	// heartbeatEvery is the longest between two, with time to spare. A watchdog beats after each nap.
	heartbeatEvery = time.Second
)

// A heartbeat is the watchdog's side. If its file cannot be written, the script is only charged less exactly.
type heartbeat struct{ file *os.File }

func newHeartbeat(f folder) *heartbeat {
	file, _ := os.OpenFile(f.path(heartbeatFile), os.O_WRONLY|os.O_CREATE, 0o600)
	return &heartbeat{file: file}
}

func (p *heartbeat) beat() {
	_, _ = p.file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(Now())), 0)
}

// lastHeartbeat returns when the folder's watchdog was last alive, or zero if that is not known.
func (f folder) lastHeartbeat() core.Time {
	data, err := os.ReadFile(f.path(heartbeatFile))
	if err != nil || len(data) != 8 {
		return 0
	}
	return core.Time(binary.NativeEndian.Uint64(data))
}

// showLife keeps the watchdog's sign of life in its memory fresh, until it exits.
func (m *memory) showLife() {
	for ; ; time.Sleep(longestNap) {
		m.vitals.set(lastAlive, Now())
	}
}

// lastSign returns when the watchdog was last alive, or zero if that is not known.
func (w *handle) lastSign() core.Time {
	if sign := w.vitals().get(lastAlive); sign != 0 {
		return sign
	}
	return w.folder.lastHeartbeat()
}

// diedAt returns when a watchdog of this boot died. Unless its heartbeat has long stopped, that is now.
func (w *handle) diedAt() core.Time {
	if last := w.lastSign(); last != 0 && Now().Sub(last) > heartbeatEvery+2*longestNap {
		return last
	}
	return Now()
}

// noteLife takes in a watchdog's heartbeat, and its state unless that is nil. It returns how soon to look again.
func (w *handle) noteLife(state *wire.ShareState) time.Duration {
	sign, s := w.lastSign(), w.scripts
	s.mu.Lock()
	defer s.mu.Unlock()
	if w.spec.Boot == s.boot {
		w.sign = max(w.sign, sign)
	}
	w.restate(state)
	if left := w.stallsAt().Sub(Now()); left >= 0 {
		return min(left, longestNap)
	}
	return longestNap
}

// stallsAt returns when the watchdog is said to have stalled. One with a record of version 1 beats seldom.
func (w *handle) stallsAt() core.Time {
	if w.spec.Version == 1 {
		return w.sign.Add(watch.StalledFor)
	}
	return watch.StallsAt(w.spec.Order, w.sign)
}

// restate posts a new state, or else the last again if the watchdog has stalled or woken since.
// It reads no file, and the scripts must be locked.
func (w *handle) restate(state *wire.ShareState) {
	var stalled int64
	if w.sign != 0 && Now() > w.stallsAt() {
		stalled = int64(w.sign)
	}
	if state == nil && (w.posted == nil || w.posted.Stalled == stalled) {
		return
	}
	state = proto.CloneOf(cmp.Or(state, w.posted))
	if state.Stalled, state.FixedLimit = stalled, w.spec.Version == 1; proto.Equal(state, w.posted) {
		return
	}
	w.posted = state
	w.scripts.news = append(w.scripts.news, w.posted)
	nudge(w.scripts.posted)
}
