package parent

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A countingEnv counts the reads of the archive.
type countingEnv struct {
	*coretest.Env
	gets int
}

func (e *countingEnv) Get(key core.Key, row proto.Message) bool {
	e.gets++
	return e.Env.Get(key, row)
}

func (r *rig) failOverCounting() *countingEnv {
	env := &countingEnv{Env: r.env}
	r.Parent = New(env, r.site)
	r.env.Restart(r, r.Parent)
	r.env.Settle(r.Parent)
	env.gets = 0
	return env
}

func TestADyingNamesakeIsFoundWithoutReadingTheArchive(t *testing.T) {
	r := started(t)
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	env := r.failOverCounting()
	if got := (host{r.Parent}).Namesake("ann", "", 2*first); got != first || env.gets > 0 {
		t.Errorf("it found %d, after %d reads", got, env.gets)
	}
}

// This takes a millisecond, and would take a minute if each search went through the queue.
func TestANamesakeIsFoundWithoutWalkingItsOwnersQueue(t *testing.T) {
	r, s := newRig(t), spec("a", "b")
	s.Held, s.Array = true, &tuttiv1.Array{Indices: "1-10000"}
	r.submit(s)
	r.until(1)
	for i, began := 0, time.Now(); i < 100_000; i++ {
		if got := (host{r.Parent}).Namesake("ann", "other", r.lastID()); got != 0 || len(r.live) != 10_000 || time.Since(began) > 3*time.Second {
			t.Fatalf("search %d among %d jobs found %d, after %v", i, len(r.live), got, time.Since(began))
		}
	}
}

func TestANewLeaderKnowsEveryNamesake(t *testing.T) {
	for _, oldFormat := range []bool{false, true} {
		r := started(t)
		r.call("ann", &tuttiv1.CancelRequest{Id: first})
		want := map[string]uint64{"": first, "none": 0}
		for i := range 200 {
			s := spec("a", "b")
			s.Name, s.Held = fmt.Sprint("chain", i%70), true
			if i%3 == 0 {
				s.Array = &tuttiv1.Array{Indices: "1-2"}
			}
			want[s.Name] = response[*tuttiv1.SubmitResponse](r, r.submit(s)).Job.Id
		}
		for _, row := range r.env.Rows {
			if array, ok := row.(*rows.LobbyArray); ok && oldFormat {
				array.Name = nil
			} else if dying, ok := row.(*rows.ParentDying); ok && oldFormat {
				dying.Name = nil
			}
		}
		env := r.failOverCounting()
		for name, id := range want {
			if got := (host{r.Parent}).Namesake("ann", name, r.lastID()+first); got != id || env.gets > 0 {
				t.Fatalf("the last %q is %d, not %d, after %d reads", name, got, id, env.gets)
			}
		}
	}
}

func TestSubmissionsThatAwaitAProbeComeBackInSlices(t *testing.T) {
	const arrays, tasks = 20, 250
	r := newRig(t)
	var answers []*coretest.Answer
	for range arrays {
		s := spec("a", "b")
		s.Array, s.After = &tuttiv1.Array{Indices: fmt.Sprint("1-", tasks)}, []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: first + a}}
		answers = append(answers, r.submit(s))
	}
	for _, sent := range r.env.Drain() {
		if probe := proto.CloneOf(sent.Message.GetToChild().GetJobNews().GetProbe()); probe != nil {
			probe.Answered, probe.Last = true, first+a
			r.receive(a, &wire.ToParent{Body: &wire.ToParent_JobNews{JobNews: &wire.JobNews{Probe: probe}}})
		}
	}
	r.Advance()
	if len(r.live) > 3*tasks {
		t.Errorf("one batch made %d workflows", len(r.live))
	}
	r.until(0.1)
	if len(r.live) != arrays*tasks || slices.ContainsFunc(answers, func(a *coretest.Answer) bool { return !a.Done || a.Err != nil }) {
		t.Errorf("%d workflows were made in all, or a call was not answered", len(r.live))
	}
}

func TestANewLeaderSaysWhatItsArraysNameWithoutReadingThemInItsLoop(t *testing.T) {
	r := newRig(t)
	s := spec("a", "b")
	s.Held = true
	r.submit(s)
	for range 50 {
		s = spec("a", "b")
		s.Array, s.After = &tuttiv1.Array{Indices: "1-2"}, []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: first}}
		for _, piece := range s.Pieces {
			piece.Script = &tuttiv1.Script{Text: strings.Repeat("true\n", 100)}
		}
		response[*tuttiv1.SubmitResponse](r, r.submit(s))
	}
	env := r.failOverCounting()
	r.open(a)
	r.env.Drain()
	env.gets = 0
	r.hear(a, &wire.ToParent{Body: &wire.ToParent_JobNews{JobNews: &wire.JobNews{Naming: &wire.JobNews_Naming{From: a, Token: 7}}}})
	if sent := r.env.Drain(); env.gets > 0 || len(sent) != 1 || !sent[0].Message.GetToChild().GetJobNews().GetNaming().GetAnswered() {
		t.Errorf("after %d reads, it sent %v", env.gets, sent)
	}
}
