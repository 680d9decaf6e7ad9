package child

import (
	"slices"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

// A starvedEnv puts off its background work while it is starved.
type starvedEnv struct {
	*coretest.Env
	starved bool
	later   []func()
	begun   int
}

func (e *starvedEnv) Background(work, done func()) {
	if e.begun++; e.starved {
		e.later = append(e.later, func() { e.Env.Background(work, done) })
	} else {
		e.Env.Background(work, done)
	}
}

func (e *starvedEnv) feed() {
	for _, begin := range e.later {
		begin()
	}
	e.starved, e.later = false, nil
}

// starvedRig has a queue behind a full cluster.
func starvedRig(t *testing.T) (*rig, *starvedEnv) {
	t.Helper()
	r := rigOf(t, crowdedSite)
	env := &starvedEnv{Env: r.host}
	r.leadIn(env)
	for range 3 {
		r.submit(spec("ann", 2000, 3600, 3600))
	}
	r.until(1)
	env.starved, env.begun = true, 0
	return r, env
}

func (r *rig) askWhatIf(n int) {
	part := r.partOf(0, "ann", int32(2000-n), time.Duration(n+1)*time.Hour)
	r.Receive(parent, &wire.Message{Body: &wire.Message_ToChild{ToChild: &wire.ToChild{
		Body: &wire.ToChild_Ask{Ask: &wire.Ask{Id: uint64(n + 1), Part: part, Dry: true, Precise: true}},
	}}})
	r.settle()
}

func (r *rig) estimatesHeard() (starts []int64) {
	for _, m := range r.heard {
		if q := m.GetQuote(); q != nil {
			starts = append(starts, q.Estimate)
		}
	}
	return starts
}

func TestQuestionsThatComeDuringAPlanShareTheNext(t *testing.T) {
	t.Parallel()
	const questions = 200
	r, env := starvedRig(t)
	for n := range questions {
		r.askWhatIf(n)
	}
	if env.begun != 1 {
		t.Errorf("%d plans compete with the leader's loop", env.begun)
	}
	env.feed()
	r.until(2)
	together := r.estimatesHeard()
	if env.begun > 2 || len(together) != questions {
		t.Fatalf("%d plans have answered %d questions", env.begun, len(together))
	}
	r.heard = nil
	for n := range questions {
		r.askWhatIf(n)
	}
	r.until(3)
	if alone := r.estimatesHeard(); !slices.Equal(alone, together) {
		t.Errorf("asked one at a time, the answers are %v, and together %v", alone, together)
	}
}

func TestAQuestionWhoseAskerHasGoneGetsNoPlan(t *testing.T) {
	t.Parallel()
	r, env := starvedRig(t)
	r.askWhatIf(0)
	r.askWhatIf(1)
	r.until(2 + core.PlanPatience.Seconds())
	env.feed()
	r.until(10)
	if heard := r.estimatesHeard(); len(heard) != 1 {
		t.Errorf("%d questions were answered", len(heard))
	}
}

func TestAListingGoesWithoutAPlanThatTakesTooLong(t *testing.T) {
	t.Parallel()
	r, env := starvedRig(t)
	answer := coretest.Call(r.Child, "ann", &tuttiv1.ListRequest{})
	r.until(1.1 + planPatience.Seconds())
	if listing, _ := answer.Response.(*tuttiv1.ListResponse); len(listing.GetJobs()) != 3 {
		t.Fatalf("the answer is %+v", answer)
	}
	answer.Done = false
	env.feed()
	if r.settle(); answer.Done {
		t.Error("it was answered twice")
	}
}
