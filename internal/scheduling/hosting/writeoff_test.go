package hosting_test

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/coretest"
)

func (r *rig) wantHistory(states ...tuttiv1.State) []*tuttiv1.Summary {
	r.Helper()
	jobs := r.call(r.parent, &tuttiv1.HistoryRequest{}).(*tuttiv1.HistoryResponse).Jobs
	if len(jobs) != len(states) {
		r.Fatalf("the history has %v, want %v", jobs, states)
	}
	for i, job := range jobs {
		if job.State != states[i] || job.NodeSeconds == 0 {
			r.Fatalf("the history has %v, want %v", jobs, states)
		}
	}
	if left := r.call(r.parent, &tuttiv1.ListRequest{}).(*tuttiv1.ListResponse).Jobs; len(left) > 0 {
		r.Fatalf("the queue has %v", left)
	}
	return jobs
}

// part cuts the link for a while.
func (p *pair) part(length time.Duration) {
	for _, r := range []*rig{p.home, p.host} {
		r.parent.Disconnected(homePeer)
		r.wait(length)
	}
}

func TestAGuestIsBilledThoughItsHomeStaysAwayAndOnlyOnceIfThatReturns(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		p := newPair(t)
		id := p.submit(workflow(12, there(1)))
		p.part(time.Hour)
		first := p.host.wantHistory(completed)[0]
		if restarts {
			p.host.newLeader(siteFile)
		}
		p.reconnect()
		p.wait(time.Minute)
		job, last := p.home.want(id, completed), p.host.wantHistory(completed)[0]
		if job.Attempt != 1 || last.NodeSeconds != first.NodeSeconds || p.host.partner().Guests != 0 {
			t.Errorf("its home has %v, and its host %v after %v", job, last, first)
		}
	}
}

func TestAGuestThatWasWrittenOffRunsAgainAsAnotherInItsPlace(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		p := newPair(t)
		spec := workflow(900, here(1), there(1))
		spec.Limit = 1000
		id := p.submit(spec)
		p.part(time.Hour)
		p.host.wantHistory(cancelled)
		if restarts {
			p.host.newLeader(siteFile)
		}
		p.reconnect()
		p.wait(17 * time.Minute)
		p.home.want(id, completed)
		if both := p.host.wantHistory(cancelled, completed); both[0].Submitted != both[1].Submitted {
			t.Errorf("it lost its place: %v", both)
		}
	}
}

func TestANewOfferClosesTheRecordOfAHeldGuestThatItForbids(t *testing.T) {
	p, offer := newPair(t), offerOf(100)
	id := p.submit(workflow(30, there(1)))
	p.home.call(p.home.parent, &tuttiv1.UpdateRequest{Id: id, Requeue: true, Held: new(true)})
	p.wait(20 * time.Second)
	offer.Users[0].Ours = "guest2"
	p.host.offer(offer)
	p.host.wantHistory(cancelled)
	p.home.call(p.home.parent, &tuttiv1.UpdateRequest{Id: id, Held: new(false)})
	p.wait(time.Minute)
	if both := p.host.wantHistory(cancelled, completed); both[0].User != "guest1" || both[1].User != "guest2" {
		t.Errorf("the bills are %v", both)
	}
}

func TestAHostsCancelLeavesAGuestThatHasCompletedItsVerdict(t *testing.T) {
	p := newPair(t)
	p.host.runtime = 5 * time.Second
	id := p.submit(workflow(60, here(1), there(1)))
	p.wait(10 * time.Second)
	p.host.call(p.host.parent, &tuttiv1.CancelRequest{Id: firstGuest})
	p.wait(time.Minute)
	p.home.want(id, completed)
	p.host.wantHistory(completed)
}

func TestAHostDoesNotCallAGuestNotRunningWhenAskedToSignalIt(t *testing.T) {
	p := newPair(t)
	p.submit(workflow(60, there(1)))
	answer := coretest.Call(p.host.parent, "admin", &tuttiv1.SignalRequest{Id: firstGuest, Signal: &tuttiv1.Signal{Number: 10}})
	if p.wait(time.Second); answer.Err == nil || !strings.Contains(answer.Err.Error(), "can only cancel") {
		t.Errorf("the answer is %v", answer)
	}
}

func TestACompletedGuestThatItsHostHasCancelledDoesNotRunAgain(t *testing.T) {
	p := newPair(t)
	p.host.runtime = 5 * time.Second
	id := p.submit(workflow(60, here(1), there(1)))
	p.wait(10 * time.Second)
	p.host.call(p.host.parent, &tuttiv1.CancelRequest{Id: firstGuest})
	p.wait(2 * time.Second)
	p.home.call(p.home.parent, &tuttiv1.UpdateRequest{Id: id, Requeue: true})
	p.wait(2 * time.Minute)
	if p.host.partner().Guests != 0 {
		t.Error("the host still keeps it")
	}
	if len(p.host.call(p.host.parent, &tuttiv1.HistoryRequest{}).(*tuttiv1.HistoryResponse).Jobs) > 1 {
		t.Error("it ran again as another guest")
	}
}
