package parent

import (
	"fmt"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func TestEnsembleAsksInTurnsAndDelaysNoOtherWorkflow(t *testing.T) {
	r := newRig(t)
	wantAsked := func(when string, want int) {
		t.Helper()
		asked := 0
		for _, sent := range r.env.Drain() {
			if sent.To.Group == a && sent.Message.GetToChild().GetAsk() != nil {
				asked++
			}
		}
		if asked != want {
			t.Fatalf("%s, %d workflows were asked about, want %d", when, asked, want)
		}
	}
	ensemble := spec("a", "b")
	ensemble.Array = &tuttiv1.Array{Indices: fmt.Sprint("1-", 2*maxAsking)}
	r.call("admin", &tuttiv1.SubmitRequest{Spec: ensemble})
	wantAsked("at first", maxAsking)
	r.submit(spec("a", "b"))
	wantAsked("after another submission", 1)
	r.call("admin", &tuttiv1.UpdateRequest{Id: jobspec.TaskID(first, 0), Held: new(true)})
	r.call("admin", &tuttiv1.CancelRequest{Id: jobspec.TaskID(first, 1)})
	wantAsked("after a hold and a cancel", 2)
	r.failOver()
	r.open(a)
	r.open(b)
	wantAsked("under a new leader", maxAsking+1)
}

// throng has an end let in twice as many workflows on a and b as may ask, and then one on a and c. It returns their ids.
func throng(t *testing.T) (r *rig, ids []uint64) {
	r = newRig(t)
	r.submit(spec("a", "b"))
	for i := range 2*maxAsking + 1 {
		s := spec("a", "b")
		if i == 2*maxAsking {
			s = spec("a", "c")
		}
		s.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: first}}
		ids = append(ids, response[*tuttiv1.SubmitResponse](t, r.submit(s)).Job.Id)
	}
	r.transcript()
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	r.until(0.1)
	return r, ids
}

// wantSent checks how many of some messages there have been since the last check.
func (r *rig) wantSent(want map[string]int) {
	r.Helper()
	sent := r.transcript()
	for message, count := range want {
		if got := strings.Count(sent, message); got != count {
			r.Errorf("%q was sent %d times, want %d", message, got, count)
		}
	}
}

// More rounds would outlast the time for which a child keeps a quoted start.
func TestSeparateWorkflowsThatAreLetInTogetherAskInTurns(t *testing.T) {
	r, ids := throng(t)
	if sent := r.transcript(); strings.Count(sent, "b ask") != maxAsking || strings.Count(sent, "b watch") < maxAsking {
		t.Errorf("%d ask, and %d are only queued", strings.Count(sent, "b ask"), strings.Count(sent, "b watch"))
	}
	for _, id := range ids[:2*maxAsking] {
		r.transcript()
		r.quote(a, id, &wire.Quote{})
		r.quote(b, id, &wire.Quote{})
		if phase := r.live[id].phase; phase != idle {
			t.Fatalf("workflow %d is in phase %d", id, phase)
		}
	}
	r.cut(c)
	if len(r.agreeing.pacer.separate) != 0 || r.agreeing.pacer.asking != 0 {
		t.Errorf("the pacer is left with %+v", r.agreeing.pacer)
	}
}

func TestACrowdWithASilentClusterKeepsNoOtherWorkflowFromAsking(t *testing.T) {
	r, ids := throng(t)
	r.wantSent(map[string]int{"c ask": 1})
	r.submit(spec("a", "b"))
	r.expect("a ask, b ask")
	last := ids[2*maxAsking-1]
	r.call("ann", &tuttiv1.UpdateRequest{Id: last, Held: new(true)})
	r.call("ann", &tuttiv1.UpdateRequest{Id: last, Held: new(false)})
	r.expect("a withdraw, b withdraw, a watch, b watch")
}

func TestACrowdAsksInTurnsAgainAfterACutAndUnderANewLeader(t *testing.T) {
	r, _ := throng(t)
	r.cut(b)
	r.until(1)
	r.transcript()
	r.open(b)
	r.until(2)
	r.wantSent(map[string]int{"b ask": maxAsking - 1}) // The one on c has a slot.
	r.failOver()
	r.open(a)
	r.open(b)
	r.open(c)
	r.until(3)
	r.wantSent(map[string]int{"b ask": maxAsking, "c ask": 1})
}

// Three of these take all the slots. Starts that are promised faster than the nodes can take their scripts are missed, and promised again.
func TestALargeScriptThatStartsAtOnceKeepsItsSlotUntilItHasStartedOrIsOverdue(t *testing.T) {
	for name, next := range map[string]func(*rig){
		"started": func(r *rig) {
			r.report(a, running(a, core.LeaseStep))
			r.report(b, running(b, core.LeaseStep))
		},
		"overdue": func(r *rig) { r.until(core.StartWindow.Seconds()) },
	} {
		t.Run(name, func(t *testing.T) {
			r, s := newRig(t), spec("a", "b")
			s.Held = true
			for _, piece := range s.Pieces {
				piece.Script = &tuttiv1.Script{Text: "#!/bin/sh\n#" + strings.Repeat("x", 1_000_000), Dir: "/"}
			}
			for job := uint64(first); job <= 4*first; job += first {
				r.submit(s)
				r.call("ann", &tuttiv1.UpdateRequest{Id: job, Held: new(false)})
			}
			r.wantSent(map[string]int{"a ask": 3})
			r.quote(a, first, room(0, 10))
			r.quote(b, first, room(0, 10))
			r.answerHold(a, 1, true)
			r.answerHold(b, 1, true)
			r.report(a, ready(a))
			r.report(b, ready(b))
			r.wantSent(map[string]int{"a go": 1, "a ask": 0})
			next(r)
			if sent := r.transcript(); !strings.Contains(sent, "a ask") {
				t.Errorf("only this was sent: %s", sent)
			}
		})
	}
}

func TestAnArraysListOfIndicesCountsAsItsScriptDoes(t *testing.T) {
	r, s := newRig(t), spec("a", "b")
	var indices []string
	for i := range 8000 {
		indices = append(indices, fmt.Sprint(10000+2*i))
	}
	s.Array = &tuttiv1.Array{Indices: strings.Join(indices, ","), Throttle: 600}
	for _, piece := range s.Pieces {
		piece.Script = &tuttiv1.Script{Text: "#!/bin/sh", Dir: "/"}
	}
	response[*tuttiv1.SubmitResponse](t, r.submit(s))
	r.until(0.1)
	if asked := strings.Count(r.transcript(), "a ask"); asked == 0 || asked > maxAsking/4 {
		t.Errorf("%d tasks ask at once", asked)
	}
}

func TestSeparateWorkflowsWithAlternativesAskInTurnsToo(t *testing.T) {
	r := newRig(t)
	r.submit(spec("a", "b"))
	for range 2 * maxAsking {
		s := spec("a", "b")
		s.Pieces[1].Or = []*tuttiv1.Piece{{Cluster: "c", Nodes: 10}}
		s.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: first}}
		response[*tuttiv1.SubmitResponse](t, r.submit(s))
	}
	r.transcript()
	r.call("ann", &tuttiv1.CancelRequest{Id: first})
	r.until(0.1)
	if sent := r.transcript(); strings.Count(sent, "c ask") > maxAsking || strings.Count(sent, "b watch") < maxAsking {
		t.Errorf("%d ask at once, and %d have a place", strings.Count(sent, "c ask"), strings.Count(sent, "b watch"))
	}
}
