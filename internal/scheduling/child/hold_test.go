package child

import (
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

func TestQuoteListsTheWindowsAtItsRank(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 12, 200, 200))
	r.submit(spec("u", 16, 100, 100))
	r.until(1)
	q := r.quote(r.partOf(1000, "u", 4, time.Minute))
	// The hole ends at 205, and a hold is 12 s longer than its limit.
	if want := []int64{at(1), at(135) + 1, at(314)}; !q.Turn || !slices.Equal(q.From[:3], want) || q.Room[0] != 4 || q.Room[1] != 0 {
		t.Errorf("quote = %v, want steps at %v", q, want)
	}
}

func TestAWaitingPartDrainsNodesAndNudgesAtItsTurn(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 8, 3000, 3000))
	r.submit(spec("u", 12, 3000, 3000))
	r.until(1)
	if q := r.quote(r.partOf(1000, "u", 16, time.Hour)); q.Turn || q.Estimate <= at(900) {
		t.Fatalf("quote = %v", q)
	}
	r.until(2)
	long := r.submit(spec("u", 4, 9000, 9000))
	r.want(long, "pending", 9624)
	r.until(2999)
	if r.nudged() {
		t.Fatal("nudged behind a job that fills the front of the queue")
	}
	r.until(3000.5)
	if !r.nudged() {
		t.Fatal("no nudge at the front of the queue")
	}
	// The parent does not ask, and the partners cannot start before the long job would end.
	r.tell(&wire.ToChild{Body: &wire.ToChild_Aims{Aims: &wire.Aims{Parts: []*wire.Aim{{Job: 1000, Start: at(13000)}}}}})
	r.until(3002)
	r.want(long, "running", 3001)
}

func TestAHeldWorkflowGetsFreedRoomBeforeLowerJobs(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 16, 1000, 100))
	p := r.partOf(1000, "w", 16, time.Minute)
	r.book(p, 1, 1007)
	lower := r.submit(spec("u", 16, 500, 500))
	r.until(100.1)
	if !r.nudged() || r.quote(p).From[0] != at(100.1) {
		t.Fatalf("heard %v", r.heard)
	}
	r.book(p, 2, 100.1)
	r.wantPhase(wire.Phase_PHASE_READY)
	r.tell(&wire.ToChild{Body: &wire.ToChild_Go{Go: &wire.Go{Job: 1000, Attempt: 1, Revision: 2, Meeting: &wire.Meeting{}}}})
	r.tell(&wire.ToChild{Body: &wire.ToChild_Extend{Extend: &wire.Extend{Job: 1000, Attempt: 1, Lease: int64(time.Hour)}}})
	r.until(200)
	r.wantPhase(wire.Phase_PHASE_ENDED)
	r.want(lower, "running", 160.1)
}

func TestAHoldYieldsOnlyToAdminPriority(t *testing.T) {
	r := newRig(t)
	r.submit(spec("w", 16, 100, 100))
	r.book(r.partOf(1000, "w", 16, time.Minute), 1, 107)
	if r.tryHold(r.partOf(2000, "other", 1, time.Minute), 1, 110) {
		t.Error("two holds were given the same node")
	}
	r.tell(&wire.ToChild{Body: &wire.ToChild_Withdraw{Withdraw: &wire.Withdraw{Job: 2000}}})
	r.want(r.submit(spec("new", 16, 100, 100)), "pending", 177)
	r.wantPhase(wire.Phase_PHASE_COMMITTED)

	urgent := spec("w", 1, 100, 100)
	urgent.Priority = 1
	r.want(r.submit(urgent), "pending", 105)
	r.wantPhase(wire.Phase_PHASE_ENDED)
}

func TestAbandonedHoldsEndWithTheLinksLease(t *testing.T) {
	r := newRig(t)
	r.book(r.partOf(1000, "w", 7, time.Hour), 1, 60)
	r.tryHold(r.partOf(2000, "w", 7, time.Hour), 1, 60)
	half, whole := r.submit(spec("u", 9, 100, 1)), r.submit(spec("u", 16, 100, 100))
	r.Disconnected(parent)
	r.until(30)
	r.want(half, "completed", 25)
	r.want(whole, "running", 26)
}

func TestASpareNodeIsKeptForAWideHold(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 16, 100, 50))
	p := r.partOf(1000, "w", 8, time.Minute)
	p.FixedStart = true
	r.book(p, 1, 107)
	for range 16 {
		r.submit(spec("u", 1, 1000, 1000))
	}
	r.until(90)
	r.agent.SetDown([]string{"a12"}, true)
	r.until(106)
	r.wantPhase(wire.Phase_PHASE_READY)
}

func TestASpareNodeGivesWayToAdminPriority(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 12, 100, 100))
	r.submit(spec("u", 4, 9000, 9000))
	r.book(r.partOf(2000, "w", 8, time.Hour), 1, 107)
	r.book(r.partOf(3000, "w", 4, time.Hour), 1, 212)
	// It just fits between the two, but for the first one's spare node.
	urgent := spec("u", 4, 100, 100)
	urgent.Priority = 1
	id := r.submit(urgent)
	r.want(id, "pending", 105)
	if q := r.quote(r.partOf(1000, "w", 4, time.Minute)); q.Estimate < at(3717) || len(r.planner.Placed()) != 2 {
		t.Errorf("quote = %v, beside %d holds", q, len(r.planner.Placed()))
	}
}

func TestAHoldsOwnSpareDoesNotStopItMoving(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 16, 1000, 100))
	p := r.partOf(1000, "w", 16, time.Hour)
	r.book(p, 1, 1007)
	r.until(100.1)
	if !r.nudged() || r.quote(p).From[0] != at(100.1) {
		t.Fatalf("the cluster is idle, and the parent heard %v", r.heard)
	}
	r.book(p, 2, 100.1)
	r.wantPhase(wire.Phase_PHASE_READY)
}

func TestAPartsEstimateIsNotBeforeItsBegin(t *testing.T) {
	r := newRig(t)
	p := r.partOf(1000, "w", 4, time.Minute)
	p.Begin = at(9000)
	r.quote(p)
	shown := r.tell(&wire.ToChild{Body: &wire.ToChild_Ask{Ask: &wire.Ask{Part: p, Dry: true, Precise: true}}})[0].GetQuote()
	if shown.Estimate != p.Begin {
		t.Errorf("quote = %v, want an estimate of %d", shown, p.Begin)
	}
}

// A new leader of the parent numbers its asks afresh, and would take the quote for the answer to one of them.
func TestAQuoteThatOutlastsItsSessionIsNotSent(t *testing.T) {
	for name, job := range map[string]uint64{"a waiting workflow": 1000, "a plan": 0} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			for range 3 {
				r.submit(spec("u", 16, 9000, 9000))
			}
			r.until(1)
			r.quote(r.partOf(1000, "u", 4, time.Minute))
			dry := &wire.ToChild{Body: &wire.ToChild_Ask{Ask: &wire.Ask{Id: 1, Part: r.partOf(job, "u", 4, time.Minute), Dry: true, Precise: true}}}
			isQuote := func(m *wire.ToParent) bool { return m.GetQuote() != nil }

			r.link.Receive(dry)
			r.Advance()
			r.host.Drain()
			r.Disconnected(parent)
			r.Connected(parent)
			r.heard = nil
			if r.settle(); slices.ContainsFunc(r.heard, isQuote) {
				t.Errorf("the next session heard %v", r.heard)
			}
			if heard := r.tell(dry); !slices.ContainsFunc(heard, isQuote) {
				t.Errorf("its own ask got %v", heard)
			}
		})
	}
}

func TestAHoldBehindALargeOneMovesOnAnIdleCluster(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 16, 1000, 100))
	r.book(r.partOf(2000, "b", 4, time.Hour), 1, 1007)
	r.book(r.partOf(1000, "a", 16, 10*time.Hour), 1, 4619)
	r.until(500)
	if !r.nudged() {
		t.Fatal("the cluster has been idle for 400 s, and neither hold has nudged")
	}
}

func TestAnArmedHoldEndsWithTheLinksLease(t *testing.T) {
	r := newRig(t)
	r.book(r.partOf(1000, "w", 16, time.Hour), 1, 26)
	next := r.submit(spec("u", 16, 100, 100))
	r.Disconnected(parent)
	r.until(31)
	r.want(next, "running", 25)
}

func TestADoubtOutlastsTheParent(t *testing.T) {
	for until, phase := range map[int64]wire.Phase{0: wire.Phase_PHASE_COMMITTED, at(25): wire.Phase_PHASE_ENDED} {
		r := newRig(t)
		r.book(r.partOf(1000, "w", 16, time.Hour), 1, 600)
		for _, until := range []int64{at(25), until} {
			r.tell(&wire.ToChild{Body: &wire.ToChild_Doubt{Doubt: &wire.Doubt{Job: 1000, Attempt: 1, Until: until}}})
		}
		r.until(20)
		r.Disconnected(parent)
		r.until(26)
		r.wantPhase(phase)
	}
}

func TestAHoldIsNotGivenUpIfThatHelpsNobody(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 16, 100, 100))
	r.book(r.partOf(1000, "w", 12, time.Hour), 1, 107)
	// It would choose the held class, but starts as soon on the other.
	urgent := spec("u", 3, 100, 100)
	urgent.Priority = 1
	r.want(r.submit(urgent), "pending", 105)
	r.wantPhase(wire.Phase_PHASE_COMMITTED)
}

func TestAParentsReturnAloneRenewsNoHold(t *testing.T) {
	for partnerLost, want := range map[bool]wire.Phase{false: wire.Phase_PHASE_COMMITTED, true: wire.Phase_PHASE_ENDED} {
		r := newRig(t)
		r.book(r.partOf(1000, "ann", 4, time.Minute), 1, 100)
		r.Disconnected(parent)
		r.until(15)
		r.partnerLost = partnerLost
		r.Connected(parent)
		r.until(24.9)
		r.wantPhase(wire.Phase_PHASE_COMMITTED)
		r.until(25)
		r.wantPhase(want)
	}
}

func TestAGuessedClockArmsNothingUntilTheParentAgrees(t *testing.T) {
	r := newRig(t)
	r.book(r.partOf(1000, "w", 16, time.Hour), 1, 20)
	r.host.Guessed, r.host.OutOfStep = true, map[int]bool{core.ParentGroup: true}
	r.lead(r.site)
	r.until(19)
	r.wantPhase(wire.Phase_PHASE_COMMITTED)
	r.host.OutOfStep = nil
	r.until(19.3)
	r.wantPhase(wire.Phase_PHASE_READY)
}

func TestAHoldIsAnsweredAtOnceAndCalledLastingAfterTheDisk(t *testing.T) {
	r := newRig(t)
	p := r.partOf(1000, "w", 16, time.Minute)
	for i, start := range []float64{500, 100} {
		revision := uint32(i + 1)
		hold := &wire.Hold{Part: p, Attempt: 1, Revision: revision, Start: at(start), Tasks: []*wire.Task{{}}}
		r.Receive(parent, &wire.Message{Body: &wire.Message_ToChild{ToChild: &wire.ToChild{Body: &wire.ToChild_Hold{Hold: hold}}}})
		r.host.Settle(r.Child)
		sent := r.host.Drain()
		saved := slices.ContainsFunc(sent, func(s coretest.Sent) bool {
			report := s.Message.GetToParent().GetReport()
			return report.GetLasting() && report.Tentative == revision && !s.Advice
		})
		if !sent[0].Message.GetToParent().GetHeld().GetOk() || !sent[0].Advice || !saved {
			t.Errorf("hold %d was answered with %v", revision, sent)
		}
		r.tell(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: &wire.Commit{Job: p.Job, Attempt: 1, Revision: revision}}})
	}
}

func TestAPartThatWasNeverSavedGivesWayToTheNextWithItsNumber(t *testing.T) {
	r := newRig(t)
	r.submit(spec("u", 12, 100, 100))
	r.quote(r.partOf(1000, "w", 16, time.Minute))
	r.until(1)
	next := r.partOf(1000, "v", 4, time.Minute)
	next.Submitted++
	if q := r.quote(next); q.Estimate != at(1) {
		t.Errorf("it was quoted %v", q)
	}
}

// It may have been promised, and its commit may be held up by an outage.
func TestALastingHoldHasItsSpareNodeToo(t *testing.T) {
	r := newRig(t)
	r.tryHold(r.partOf(1000, "w", 8, time.Minute), 1, 20)
	r.want(r.submit(spec("u", 8, 100, 100)), "pending", 25)
}

// The higher job's start is a second late, as it is behind a job that takes all of its grace.
func TestAHoldLeavesAHigherJobsStartRoomToSlip(t *testing.T) {
	r := newRig(t)
	r.submit(spec("zed", 16, 6, 6))
	high := r.submit(spec("ann", 16, 200, 200))
	r.until(1)
	lower := r.partOf(1000, "bob", 16, time.Hour)
	r.book(lower, 1, core.Time(r.quote(lower).Estimate).Sub(zero).Seconds())
	r.Disconnected(agentPeer)
	r.until(12)
	r.Connected(agentPeer)
	r.agent.Connected(core.Peer{Group: 1})
	r.until(13)
	if r.jobs.get(high).queued() {
		t.Error("the hold has shut it out")
	}
}

// The higher part could start at once, and is asked for a second after the lower one has been promised.
func TestAHoldLeavesAHigherWorkflowsStartRoomToSlip(t *testing.T) {
	r := newRig(t)
	r.until(1)
	high := r.partOf(1000, "ann", 16, time.Minute)
	r.quote(high)
	lower := r.partOf(2000, "bob", 16, time.Hour)
	r.book(lower, 1, core.Time(r.quote(lower).Estimate).Sub(zero).Seconds())
	r.until(2.1)
	if q := r.quote(high); q.Estimate > at(3) {
		t.Errorf("the hold has shut it out: %v", q)
	}
}
