package fleet

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// A script that completes on a silent machine leaves a receipt in its working folder. Other agents look for that
// just before the job could run again. They take turns, since any may lack the folder, or be slow.
const (
	firstLook    = 16 * time.Second
	leastLookGap = time.Second
	lookers      = 5
	// staleLooks is a lapse after which the looks so far count for nothing.
	staleLooks = firstLook / 2
	// lookPatience is how long the loss of a share which its agent lacks waits for the looks. Until
	// one is answered they are repeated, for up to mostLookPatience.
	lookPatience     = 3 * time.Second
	mostLookPatience = 15 * time.Second
)

// seekReceipt has a silent share's looked for, if its job could soon run again. It returns when to look again.
func (f *Fleet) seekReceipt(s *share, rerun core.Time) core.Time {
	now := f.env.Now()
	if !s.mayHaveReceipt() {
		return core.Never
	}
	if due := max(rerun.Add(-firstLook), s.nextLook); now < due {
		return due
	}
	if now.Sub(s.nextLook) > staleLooks {
		s.asks = 0
	}
	gap := staleLooks / 2
	if f.lookForReceipt(s) {
		s.asks, gap = s.asks+1, leastLookGap
	}
	s.nextLook = now.Add(max(gap, rerun.Sub(now)/2))
	return s.nextLook
}

// awaitsLooks reports whether a lost share must keep a fence that has passed, because its receipt
// has yet to be looked for. It never waits for a machine to do that.
func (f *Fleet) awaitsLooks(s *share) bool {
	r, late := s.run, f.env.Now().Sub(s.nextLook)
	if s != r.lostLead || !s.mayHaveReceipt() || r.pastCaring() || f.nobodyCanLook() {
		return false
	}
	return s.asks < lookers || late < 0 || late > staleLooks
}

// AwaitsReceipt reports whether a run keeps its fence for that.
func (f *Fleet) AwaitsReceipt(id RunID) bool {
	r := f.runs[id]
	return r != nil && r.lostLead != nil && r.lostLead.row.Fence != 0 && f.awaitsLooks(r.lostLead)
}

// mayBeUnfenced returns a time by which to have looked. A machine that is switched off loses its fence at once, and so may one with a short fence.
func (f *Fleet) mayBeUnfenced(s *share, fence core.Time) core.Time {
	if f.power.off != nil || f.hasShortFence(s) {
		return min(fence, f.env.Now().Add(2*leastLookGap))
	}
	return fence
}

// mayHaveReceipt reports whether the share may have left one that would spare its job another run.
func (s *share) mayHaveReceipt() bool {
	return s.leavesReceipt() && !s.run.row.Task.NoRequeue && (s.agent.state != present || s.leftBehind())
}

func (s *share) leavesReceipt() bool {
	r := s.run
	return s.runsScript() && s.mayStart() && cmp.Or(s.row.Folder, r.script) != nil && r.row.Own == nil
}

// lacked reports whether the share, or its true end, was missing from its agent's latest inventory, and awaits the looks.
func (s *share) lacked() bool { return s.lackedAt != 0 && s.lackedAt == s.agent.welcomedAt }

// untold reports whether only a receipt can tell of the share.
func (s *share) untold() bool {
	return s.agent.state == silent || s.lacked() || s.agent.state == present && s.leftBehind()
}

// lookForReceipt reports whether any agent could be asked.
func (f *Fleet) lookForReceipt(s *share) bool {
	if !s.untold() {
		return false
	}
	by := f.presentFrom(s.agent.number + s.looks*max(1, len(f.agents)/lookers))
	if by != nil {
		f.askForReceipt(by, s)
	}
	s.looks++
	return by != nil
}

func (f *Fleet) askForReceipt(by *peer, s *share) {
	blank := agent.BlankReceipt(s.row.Id, s.row.Job, s.run.row.Task, cmp.Or(s.row.Folder, s.run.script))
	blank.Agent = int32(s.agent.number)
	s.unanswered++
	f.send(by, &wire.ToAgent{Body: &wire.ToAgent_FindReceipt{FindReceipt: blank}})
}

// lookAtOnce is for when there is no time to take turns.
func (f *Fleet) lookAtOnce(s *share) {
	for range min(lookers, len(f.agents)) {
		f.lookForReceipt(s)
	}
}

// worthLooks reports whether a share may have left a receipt that has not been looked for.
func (s *share) worthLooks() bool {
	r := s.run
	sought := s.sought || s.row.GivenUp != 0 && s.row.Fence == 0 && !r.row.Task.NoRequeue
	return !sought && s.leavesReceipt() && (s == r.lead || s == r.lostLead) && !r.pastCaring()
}

// hearInventory puts off each loss that the agent has only inferred, since the script may have completed and its record not say so.
func (f *Fleet) hearInventory(p *peer, states []*wire.ShareState) {
	f.hearAll(p, slices.DeleteFunc(slices.Clone(states), func(end *wire.ShareState) bool {
		s := f.shareNamed(int32(p.number), end.Share)
		if s == nil || !end.Inferred || !jobspec.Lost(end.Outcome) || s.row.Kept || s.row.Stopped || s.leftBehind() || !s.worthLooks() {
			return false
		}
		f.lookFirst(s, func() { f.hearAll(p, []*wire.ShareState{end}) })
		return true
	}))
}

// afterLooks writes off a share that its agent's inventory lacks, once any receipt has been looked for.
func (f *Fleet) afterLooks(s *share, writeOff func(*share)) {
	switch givenUp := s.row.GivenUp != 0; {
	case s.lacked(): // Its inferred loss awaits them.
	case !s.worthLooks():
		writeOff(s)
	default:
		f.lookFirst(s, func() {
			if givenUp == (s.row.GivenUp != 0) {
				writeOff(s)
			}
		})
	}
}

// lookFirst has a share's receipt looked for, and then goes on. No answer is no proof that there is none, so
// if the agent falls silent or sends another inventory, that takes the place of this one.
func (f *Fleet) lookFirst(s *share, then func()) {
	inventory := s.agent.welcomedAt
	s.lackedAt, s.unanswered, s.answered = inventory, 0, false
	s.row.InTouch = proto.Int64(int64(s.lastedInTouch()))
	f.saveShare(s)
	s.stalled = s.vouchedFor() // It must not be shown as running meanwhile.
	awaited := func() bool {
		return s.lacked() && s.lackedAt == inventory && !s.sought && f.shareNamed(int32(s.agent.number), s.row.Id) == s
	}
	s.looked = func() {
		if awaited() {
			s.sought = true
			then()
			f.reviewSoon(s.run)
		}
	}
	var look func(waited time.Duration)
	look = func(waited time.Duration) {
		switch {
		case !awaited():
		case s.answered && waited >= lookPatience || waited >= mostLookPatience && s.agent.state == present:
			s.looked()
		case s.answered || s.agent.state == present:
			f.timers.Set(&timers.Timer{}, f.env.Now().Add(leastLookGap), func() { look(waited + leastLookGap) })
			if !s.answered {
				f.lookAtOnce(s)
			}
		}
	}
	f.askForReceipt(s.agent, s)
	look(0)
}

// SeekReceipts has those of some nodes looked for, before they are declared dead. It reports whether there may be any.
func (f *Fleet) SeekReceipts(nodes []int32) (sought bool) {
	seen := map[*peer]bool{}
	for _, n := range nodes {
		p := &f.agents[f.cluster.Nodes[n].Agent-1]
		if seen[p] {
			continue
		}
		seen[p] = true
		for _, s := range append(f.sharesOn(p), fencedOn(p)...) {
			if s.mayHaveReceipt() {
				f.lookAtOnce(s)
				sought = true
			}
		}
	}
	return sought
}

// noteFolder comes before a share is given up, after which its run may drop the script.
func (s *share) noteFolder() {
	if s.runsScript() {
		s.row.Folder = agent.FolderOf(s.run.script)
	}
}

// seekLostReceipt is seekReceipt for a script that has been given up.
func (f *Fleet) seekLostReceipt(r *Run) core.Time {
	if s := r.lostLead; s != nil && s.row.Fence != 0 {
		return f.seekReceipt(s, core.Time(s.row.Fence))
	}
	return core.Never
}

// hearReceipt takes the answer to a look, which has no exit if nothing was found.
func (f *Fleet) hearReceipt(receipt *wire.Receipt) {
	s := f.shareNamed(receipt.Agent, receipt.Share)
	if s == nil || s.looks == 0 || !s.untold() {
		return
	}
	if receipt.Exit.GetShare() == s.row.Id {
		f.takeReceipt(s, receipt)
	}
	s.unanswered, s.answered = s.unanswered-1, true
	if s.lacked() && s.unanswered == 0 {
		s.looked()
	}
}

// takeReceipt takes one for its agent's own word, with its times kept to what can have been.
func (f *Fleet) takeReceipt(s *share, receipt *wire.Receipt) {
	exit, window := agent.Receipted(receipt.Exit), s.row.Window
	exit.Started = min(max(exit.Started, window.GetOpens()), window.GetCloses())
	exit.Stopped = max(exit.Stopped, exit.Started)
	f.hearAll(s.agent, []*wire.ShareState{exit})
}

// dateReceipt converts a time in one, with no reading of its machine's clock.
func (f *Fleet) dateReceipt(s *share, at core.Time) core.Time {
	start := core.Time(s.run.row.Start)
	since := min(at-core.Time(s.row.Window.GetOpens()), f.env.Now()-start)
	return min(max(start+since+drift(since), s.vouchedFor()), f.env.Now())
}
