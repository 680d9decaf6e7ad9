package parent

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// receive is hear, with no end to the batch.
func (r *rig) receive(group int, msg *wire.ToParent) {
	r.Receive(core.Peer{Group: group}, &wire.Message{Body: &wire.Message_ToParent{ToParent: msg}})
}

// quoteAll gives room from 100 s on to count workflows from an id on, in one batch that it does not end.
func (r *rig) quoteAll(from uint64, count int) {
	r.transcript()
	for n := range uint64(count) {
		for _, group := range []int{a, b} {
			q := room(100, 1<<20)
			q.Job = from + n*first
			q.Id = r.asks[[2]uint64{uint64(group), q.Job}]
			r.receive(group, &wire.ToParent{Body: &wire.ToParent_Quote{Quote: q}})
		}
	}
}

func TestAGoDoesNotWaitForAFloodOfQuotes(t *testing.T) {
	const flood = 3 * stepSlice
	r := promised(t)
	r.until(98.5)
	for range flood {
		r.submit(spec("a", "b"))
	}
	r.until(99)
	r.quoteAll(2*first, flood)
	for _, group := range []int{a, b} {
		r.receive(group, &wire.ToParent{Body: &wire.ToParent_Report{Report: ready(group)}})
	}
	next := r.Advance()
	sent := r.transcript()
	if holds := strings.Count(sent, "a hold"); holds != stepSlice || !strings.HasSuffix(sent, "a go 1.1, b go 1.1") || next != r.env.Time {
		t.Fatalf("the first batch sent %d holds, ended with %q, and wants the next in %s", holds, sent[len(sent)-40:], next.Sub(r.env.Time))
	}
	r.env.Settle(r.Parent)
	if holds := strings.Count(r.transcript(), "a hold"); holds != flood-stepSlice {
		t.Errorf("the later batches sent %d holds", holds)
	}
}

func TestALongSurveyIsReadInSlices(t *testing.T) {
	const parts = 2*surveySlice + 1
	r := newRig(t)
	survey := &wire.Survey{}
	for n := range uint64(parts) {
		survey.Parts = append(survey.Parts, &wire.Openings{Job: (n + 1) * first})
	}
	r.receive(a, &wire.ToParent{Body: &wire.ToParent_Survey{Survey: survey}})
	r.Advance()
	if got := strings.Count(r.transcript(), "a withdraw"); got != surveySlice {
		t.Errorf("the first batch withdrew %d unknown parts", got)
	}
	r.env.Settle(r.Parent)
	if got := strings.Count(r.transcript(), "a withdraw"); got != parts-surveySlice {
		t.Errorf("the later batches withdrew %d", got)
	}
}

// BenchmarkNewLeader times the batches of a leader that takes over 10,000 promised workflows, and
// ensembles of 200,000 waiting ones.
func BenchmarkNewLeader(bench *testing.B) {
	const promises = 10_000
	r := newRig(bench)
	for range promises {
		r.submit(spec("a", "b"))
	}
	r.quoteAll(first, promises)
	r.env.Settle(r.Parent)
	inventory := &wire.Inventory{}
	for job := uint64(first); job <= promises*first; job += first {
		report := &wire.Report{Job: job, Attempt: 1, Revision: 1, Phase: wire.Phase_PHASE_COMMITTED}
		inventory.Reports = append(inventory.Reports, report)
		for _, group := range []int{a, b} {
			r.hear(group, &wire.ToParent{Body: &wire.ToParent_Held{Held: &wire.Held{Job: job, Attempt: 1, Revision: 1, Ok: true}}})
		}
		r.report(a, report)
		r.report(b, report)
	}
	for n := range 10 {
		s := spec("a", "b")
		s.Array = &tuttiv1.Array{Indices: "1-20000"}
		r.call([]string{"ann", "bea"}[n%2], &tuttiv1.SubmitRequest{Spec: s})
	}
	if got := r.status(); got.Held != promises || got.Queued != 200_000 {
		bench.Fatal(got)
	}
	var longest [2]time.Duration
	batch := func(kind int, work func()) core.Time {
		began := time.Now()
		work()
		next := r.Advance()
		longest[kind], r.env.Sent = max(longest[kind], time.Since(began)), nil
		return next
	}
	for bench.Loop() {
		r.Parent = New(r.env, r.site)
		r.env.Restart(r, unstarted{r.Parent})
		batch(0, r.Start)
		for _, group := range []int{a, b} {
			next := batch(1, func() { r.receive(group, &wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: inventory}}) })
			for len(r.walks.line) > 0 {
				r.env.Time = next
				next = batch(1, func() {})
			}
		}
	}
	bench.ReportMetric(longest[0].Seconds()*1000, "start-ms")
	bench.ReportMetric(longest[1].Seconds()*1000, "longest-ms")
}

// unstarted lets Restart load a parent, and no more.
type unstarted struct{ *Parent }

func (unstarted) Start() {}
