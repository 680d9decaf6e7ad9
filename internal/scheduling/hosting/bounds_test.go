package hosting_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// holdAttempt is hold for any attempt and start.
func (r *rig) holdAttempt(p *wire.Part, attempt uint32, change func(*wire.Hold)) bool {
	order := r.holdFor(p, &wire.Task{Grace: new(p.Grace)})
	order.GetHold().Attempt = attempt
	if change != nil {
		change(order.GetHold())
	}
	for _, m := range r.order(order) {
		if m.GetHeld().GetOk() {
			return true
		}
	}
	return false
}

// commit asks, holds and commits a start in 5 s, and returns that.
func (r *rig) commit(p *wire.Part, attempt uint32) (start int64) {
	r.Helper()
	if !r.ask(p).Turn || !r.holdAttempt(p, attempt, func(m *wire.Hold) { start = m.Start }) {
		r.Fatalf("no hold: %v", r.toHome)
	}
	r.order(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: p.Job, Attempt: attempt, Revision: 1}}})
	return start
}

// start leaves an attempt running.
func (r *rig) start(p *wire.Part, attempt uint32) {
	r.Helper()
	r.commit(p, attempt)
	r.wait(4 * time.Second)
	r.order(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: p.Job, Attempt: attempt, Revision: 1, Meeting: &wire.Meeting{}}}})
	r.wait(2 * time.Second)
}

func (r *rig) release(m *wire.Release) {
	r.order(&wire.ToChild{Body: &wire.ToChild_Release{Release: m}})
}

func TestAGraceCountsAgainstTheQuota(t *testing.T) {
	r := newRig(t, 2)
	p := part(5000, 2)
	p.Limit, p.Grace = int64(time.Hour), int64(time.Minute)
	if q := r.ask(p); !strings.Contains(q.Reason, "quota of 2") {
		t.Errorf("two nodes for an hour and a minute: %v", q)
	}
	p = part(6000, 2)
	p.Grace = int64(time.Minute)
	r.start(p, 1)
	r.release(&wire.Release{Job: p.Job, Attempt: 1, Outcome: wire.Outcome_OUTCOME_CANCELLED})
	if r.ask(p); r.holdAttempt(p, 2, nil) {
		t.Error("a guest that is still in its grace has as many nodes again")
	}
	r.wait(time.Minute)
	r.commit(p, 2)
}

func TestAStageInCountsAgainstTheQuota(t *testing.T) {
	p := part(5000, 2)
	p.Pieces[0].PrepareLimit = 7200
	if q := newRig(t, 4).ask(p); !strings.Contains(q.Reason, "quota of 4") {
		t.Errorf("two nodes for two hours and a minute: %v", q)
	}
}

func TestUrgencyNeedsAGrantAndEvictingInVainUsesThatUp(t *testing.T) {
	r := newRig(t, 100)
	urgent := func(job uint64) *wire.Part {
		p := part(job, 4)
		p.Evicts, p.Priority, p.Limit = true, 2*core.UrgentPriority, int64(time.Hour)
		return p
	}
	if !r.ask(urgent(5000)).Refused {
		t.Fatal("it needs no grant")
	}
	offer := r.call(r.parent, &tuttiv1.PartnersRequest{}).(*tuttiv1.PartnersResponse).Partners[0].Offer
	offer.UrgentNodeHours = 4
	r.call(r.parent, &tuttiv1.PartnersRequest{Name: "home", Change: &tuttiv1.PartnersRequest_Offer{Offer: offer}})
	p := urgent(5000)
	for attempt := uint32(1); attempt <= 3; attempt++ {
		spec := &tuttiv1.JobSpec{User: "olga", Limit: 7200, Preemptible: true, Grace: new(0.0), Pieces: []*tuttiv1.Piece{{Cluster: "petrel", Nodes: 4}}}
		r.call(r.child, &tuttiv1.SubmitRequest{Spec: spec})
		r.wait(10 * time.Second)
		q := r.ask(p)
		if held := r.holdAttempt(p, attempt, func(m *wire.Hold) { m.Start, m.ClearBy = q.Estimate, q.ClearBy }); held != (attempt < 3) {
			t.Fatalf("for attempt %d, held is %v after %v", attempt, held, q)
		}
		for _, evict := range []bool{false, true} {
			r.order(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: p.Job, Attempt: attempt, Revision: 1, Evict: evict}}})
		}
		if !r.ask(urgent(6000)).Refused {
			t.Fatal("a second part fits in the grant")
		}
		r.release(&wire.Release{Job: p.Job, Attempt: attempt, Outcome: wire.Outcome_OUTCOME_CANCELLED})
	}
	for _, order := range r.toChild {
		if part := order.GetAsk().GetPart(); part != nil && part.Priority != core.UrgentPriority {
			t.Fatalf("the child was asked about %v", part)
		}
	}
}

func TestAQuoteAllowsNoLongerGrace(t *testing.T) {
	r := newRig(t, 100)
	r.ask(part(5000, 2))
	longer := part(5000, 2)
	longer.Grace = int64(time.Minute)
	if r.holdAttempt(longer, 1, nil) {
		t.Error("it is held")
	}
}

func TestAFallbackIsOnlyForThePartThatHadIt(t *testing.T) {
	for nodes, want := range map[int32]bool{1: false, 2: true, 3: false} {
		r := newRig(t, 100)
		start := r.commit(part(5000, 2), 1)
		r.release(&wire.Release{Job: 5000, Attempt: 1, Fallback: &wire.Fallback{Start: start, Until: start + int64(time.Minute)}})
		p := part(5000, nodes)
		r.order(&wire.ToChild{Body: &wire.ToChild_Watch{Watch: &wire.Watch{Part: p}}})
		if held := r.holdAttempt(p, 2, func(m *wire.Hold) { m.Start, m.FallsBack = start, true }); held != want {
			t.Errorf("with %d nodes in the room of 2, held is %v", nodes, held)
		}
	}
}

func TestHoldsThatAreGivenUpInTheirPrologsTakeNoMoreThanTheQuota(t *testing.T) {
	r := newRig(t, 1)
	r.overhead = time.Minute
	p := part(5000, 1)
	for attempt := range uint32(2) {
		r.commit(p, attempt+1)
		r.wait(4 * time.Second)
		r.release(&wire.Release{Job: p.Job, Attempt: attempt + 1})
	}
	if r.ask(p); r.holdAttempt(p, 3, nil) {
		t.Error("a third node is held, while two may be busy")
	}
	r.wait(time.Minute)
	r.commit(p, 3)
}

// A home that was restored from a backup asks for attempts that it has had.
func TestAHoldForAnAttemptThatHasRunIsAnsweredWithItsEnd(t *testing.T) {
	r := newRig(t, 100)
	p := part(5000, 2)
	r.start(p, 1)
	r.release(&wire.Release{Job: p.Job, Attempt: 1})
	r.wait(10 * time.Second)
	r.order(&wire.ToChild{Body: &wire.ToChild_Forget{Forget: &wire.Forget{Job: p.Job, Attempt: 1}}})
	r.ask(p)
	if news := r.order(r.holdFor(p, &wire.Task{})); news[0].GetReport().GetPhase() != wire.Phase_PHASE_ENDED {
		t.Errorf("the home will ask for it for ever: %v", news)
	}
}

func TestAHomeIsNotToldWhatTookItsNodes(t *testing.T) {
	r := newRig(t, 100)
	r.commit(part(5000, 4), 1)
	r.call(r.child, &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{User: "olga", Priority: 9, Limit: 3600, Pieces: []*tuttiv1.Piece{{Cluster: "petrel", Nodes: 4}}}})
	r.wait(time.Second)
	r.parent.Disconnected(homePeer)
	r.parent.Connected(homePeer)
	r.send(&wire.ToPartner{Body: &wire.ToPartner_AskTime{AskTime: &wire.AskTime{Asked: 1}}})
	r.wait(time.Second)
	if told := fmt.Sprint(r.toHome); strings.Contains(told, "priority") || strings.Count(told, "could not keep") < 2 {
		t.Errorf("it was told %s", told)
	}
}

func TestAPartnerThatFloodsWithTermsOrInventoriesLosesItsSession(t *testing.T) {
	inventory := &wire.News{Cluster: "petrel", Opening: 1, Body: &wire.News_News{News: &wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: &wire.Inventory{}}}}}
	for _, m := range []*wire.ToPartner{{Body: &wire.ToPartner_Terms{Terms: &tuttiv1.Terms{}}}, {Body: &wire.ToPartner_News{News: inventory}}} {
		r := newRig(t, 100)
		sessions := func() []core.Partner { return r.machines[0].env.Partners }
		for range 600 {
			r.send(m)
			r.wait(100 * time.Millisecond)
		}
		if len(sessions()) != 1 {
			t.Fatal("ten a second were too many")
		}
		for range 1000 {
			r.send(m)
		}
		if len(sessions()) != 0 {
			t.Errorf("it may send %v without end", m)
		}
		if r.wait(10 * time.Second); len(sessions()) != 1 {
			t.Error("it may not come back")
		}
	}
}

func TestAQuoteAllowsItsGrowthAndAnySmallerPart(t *testing.T) {
	const gpus = "[[cluster.nodes]]\nnames = 'petrel[5-6]'\ncpus = 4\nmemory = '8G'\ngpus = 1\n"
	for _, sizes := range []struct{ least, most, held int32 }{{1, 5, 5}, {5, 0, 1}} {
		r, p := rigOf(t, strings.Replace(siteFile, "agent = 4", "agent = 6", 1)+gpus, 100), part(5000, 1)
		p.Pieces = []*tuttiv1.Piece{{Nodes: 1, Gpus: 1}, {Nodes: sizes.least, MaxNodes: sizes.most}}
		quote := r.ask(p)
		p.Pieces[1] = &tuttiv1.Piece{Nodes: sizes.held}
		if !r.holdAttempt(p, 1, func(m *wire.Hold) { m.Tasks = append(m.Tasks, &wire.Task{Piece: 1, Limit: p.Limit}) }) {
			t.Errorf("%v is not held after %v", sizes, quote)
		}
	}
}
