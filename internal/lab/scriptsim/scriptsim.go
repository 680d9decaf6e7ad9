// Package scriptsim is a model of the machines on which agents run scripts, stage-ins, prologs and epilogs. Each
// script has a watchdog with the real one's rules. Only its kernel, its disk and its processes are made up.
//
// A script's text is a [Program]. The machines say what really ran, as witnesses and as the record's processes.
package scriptsim

import (
	"encoding/json"
	"math/rand/v2"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/scheduling/agent"
)

// A Program is what a script does. Its times are seconds for which it is neither frozen nor paused.
type Program struct {
	// It exits with Exit after its Work, unless it Serves, and so works for ever.
	Work   float64 `json:"work,omitempty"`
	Exit   int32   `json:"exit,omitempty"`
	Serves bool    `json:"serves,omitempty"`
	// ReadyAfter is from when its ready command passes.
	ReadyAfter float64 `json:"ready_after,omitempty"`
	// Services are the pieces to which it sends a checkpoint as it exits.
	Services []int `json:"services,omitempty"`
	// SIGTERM ends it, unless it Ignores that or has a Trap.
	Ignores bool  `json:"ignores,omitempty"`
	Trap    *Trap `json:"trap,omitempty"`
	// OnLoss is how it exits if it loses its tasks on another machine. Otherwise it works on.
	OnLoss *int32 `json:"on_loss,omitempty"`
	// Requeues has its first attempt end its work by asking for another.
	Requeues bool `json:"requeues,omitempty"`
	// Daemon is for how long something that it has started outlives its exit, whatever it is told.
	Daemon float64 `json:"daemon,omitempty"`
}

// A Trap drops a script's work, takes some time to save it, and exits. In a first attempt it may ask for another.
type Trap struct {
	Takes    float64 `json:"takes"`
	Exit     int32   `json:"exit,omitempty"`
	Requeues bool    `json:"requeues,omitempty"`
}

// Text returns the script.
func (p Program) Text() string {
	text, _ := json.Marshal(p) //nolint:errchkjson // It has only plain fields.
	return string(text)
}

// A Host is the simulator, as one machine sees it.
type Host interface {
	// Now is the true time, and Seconds that on the record's clock.
	Now() core.Time
	Seconds() float64
	// Mono reads the machine's own clock, and When returns the true time at which that reaches a reading.
	Mono() core.Time
	When(mono core.Time) core.Time
	// Set has a timer fire at a true time, in place of any other.
	Set(timer *timers.Timer, at core.Time, fire func())
	// Reaches reports whether what the machine sends now comes to another.
	Reaches(other Host) bool
	Ails(node string, how agent.Ailment) bool
	// JobID returns the record's number for one of the machine's jobs.
	JobID(job uint64) uint64
	Witness(w *wire.Witness)
	// Record is shown each process as it starts, with the time that its work will take.
	Record(p *record.Process, work float64)
	Logf(format string, args ...any)
}

// A World is what all machines share.
type World struct {
	random *rand.Rand
	// receipts is the folder in which every script works, by share.
	receipts map[uint64]*wire.ShareState
	// endpoints has the shares that have stood by, by address, and leads the latest that each piece's script was given to.
	endpoints map[string]*share
	leads     map[pieceID]*share
	// started has all the scripts and tasks that each piece has had.
	started map[pieceID][]*share
}

type pieceID struct {
	job     uint64
	attempt uint32
	piece   int
}

// NewWorld returns one with no machine.
func NewWorld(seed uint64) *World {
	return &World{
		random:   rand.New(rand.NewPCG(seed, 44)),
		receipts: map[uint64]*wire.ShareState{}, endpoints: map[string]*share{}, leads: map[pieceID]*share{}, started: map[pieceID][]*share{},
	}
}

// draw returns a duration in [least, most].
func (w *World) draw(least, most time.Duration) time.Duration {
	return least + time.Duration(w.random.Int64N(int64(most-least)+1))
}

// moment is how long the kernel, a pipe or a sound network takes.
func (w *World) moment() time.Duration { return w.draw(50*time.Microsecond, 2*time.Millisecond) }

func (w *World) chance(p float64) bool { return w.random.Float64() < p }
