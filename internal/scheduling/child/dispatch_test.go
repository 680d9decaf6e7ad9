package child

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
)

func TestLargeScriptsAreLaunchedAFewAtATimeAndInOrder(t *testing.T) {
	r, s := newRig(t), spec("ann", 1, 100, 100)
	s.Array = &tuttiv1.Array{Indices: "1-15"}
	s.Pieces[0].Script = &tuttiv1.Script{Text: strings.Repeat("#", jobspec.MaxScript)}
	coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: s})
	coretest.Call(r.Child, "admin", &tuttiv1.SubmitRequest{Spec: spec("ann", 1, 100, 100)})
	// The agent hears none of this, so no start is confirmed.
	next := jobspec.TaskID(1001, 0)
	wantOrdered := func(seconds float64, want int) {
		t.Helper()
		r.host.Time = core.Time(at(seconds))
		r.host.Settle(r.Child)
		sent := withoutMarks(r.host.Drain())
		for _, order := range sent {
			if job := order.Message.GetToAgent().GetStart().GetJob(); job != next {
				t.Fatalf("job %d was started when it was the turn of %d", job, next)
			}
			next += core.MaxGroups
		}
		if len(sent) != want {
			t.Fatalf("at %g s, %d starts were ordered, want %d", seconds, len(sent), want)
		}
	}
	r.dispatcher.leeway, r.dispatcher.carried = mostInFlight-firstInFlight, mostInFlight
	wantOrdered(0, mostInFlight/jobspec.MaxScript)
	wantOrdered(1, 0)
	wantOrdered(core.StartDeadline.Seconds(), 16-mostInFlight/jobspec.MaxScript)
}

func TestNoMoreScriptsAreOnTheirWayThanTheLinkCarriesInTime(t *testing.T) {
	const size = 1_000_000
	for _, bandwidth := range []float64{600e3, 2.5e6, 1e9} {
		var d dispatcher
		var arrivals timers.Queue
		var freeAt core.Time
		for now := zero; now < zero.Add(time.Minute); now = now.Add(dispatchPause) {
			for arrivals.Run(now); d.inFlight(now) < d.limit(); {
				run := &fleet.Run{}
				d.sent, freeAt = append(d.sent, sentScript{run, size, now, 0}), max(now, freeAt).Add(core.DurationOf(size/bandwidth))
				arrivals.Set(&timers.Timer{}, freeAt, func() { run.Status = &wire.RunStatus{Started: 1} })
			}
			if late := freeAt.Sub(now); late >= core.StartDeadline {
				t.Fatalf("at %g bytes a second, a script takes %v", bandwidth, late)
			}
		}
		if bandwidth == 1e9 && d.limit() != mostInFlight {
			t.Errorf("a wide link is given only %d bytes", d.limit())
		}
	}
}
