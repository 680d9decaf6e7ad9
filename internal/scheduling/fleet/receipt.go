package fleet

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// A script that completes on a silent machine leaves a receipt in its working folder. Other agents look for it
// shortly before the script is given up, which spares its job the loss. Only a search can show that there is none.
const (
	firstLook    = 16 * time.Second
	leastLookGap = time.Second
	// receiptLag is how long after a script has surely stopped it may still leave a receipt.
	receiptLag = 500 * time.Millisecond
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
	f.lookForReceipt(s)
	s.nextLook = now.Add(max(leastLookGap, rerun.Sub(now)/2))
	return s.nextLook
}

// owesSearch reports whether a lost share's job could run again but for a receipt that nobody has ruled out.
func (s *share) owesSearch() bool {
	r := s.run
	return s == r.lostLead && s.mayHaveReceipt() && !r.pastCaring() && (s.row.Fence != 0 || r.row.ReceiptUnknown)
}

// awaitsSearch reports whether a lost share keeps a fence that has passed. A job that is held for want of an answer needs none.
func (s *share) awaitsSearch() bool {
	held := s.run.row.ReceiptUnknown && s.run.over()
	return !held && (s.owesSearch() || s.search != nil)
}

// AwaitsReceipt reports whether a run keeps its fence for that.
func (f *Fleet) AwaitsReceipt(id RunID) bool {
	r := f.runs[id]
	return r != nil && r.lostLead != nil && r.lostLead.row.Fence != 0 && r.lostLead.awaitsSearch()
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

// lacked reports whether the share, or its true end, was missing from what its agent has said in this session.
func (s *share) lacked() bool { return s.lackedAt != 0 && s.lackedAt == s.agent.welcomedAt }

// untold reports whether only a receipt can tell of the share.
func (s *share) untold() bool {
	return s.agent.state == silent || s.lacked() || s.agent.state == present && s.leftBehind()
}

// lookForReceipt asks one agent, and another each time.
func (f *Fleet) lookForReceipt(s *share) {
	if by := f.presentFrom(s.agent.number + s.looks*max(1, len(f.agents)/lookers)); by != nil && s.untold() {
		f.askForReceipt(by, s)
	}
}

func (f *Fleet) askForReceipt(by *peer, s *share) {
	blank := agent.BlankReceipt(s.row.Id, s.row.Job, s.run.row.Task, cmp.Or(s.row.Folder, s.run.script))
	blank.Agent, blank.Folder, blank.Asked = int32(s.agent.number), s.run.row.Folder, int64(f.env.Now())
	s.looks++
	f.send(by, &wire.ToAgent{Body: &wire.ToAgent_FindReceipt{FindReceipt: blank}})
}

// worthLooks reports whether a share may have left a receipt that has not been looked for.
func (s *share) worthLooks() bool {
	r := s.run
	sought := s.sought || s.row.GivenUp != 0 && s.row.Fence == 0 && !r.row.Task.NoRequeue && !r.row.ReceiptUnknown
	return !sought && s.leavesReceipt() && (s == r.lead || s == r.lostLead) && !r.pastCaring()
}

// hearReport puts off each loss that the agent has only inferred, since the script may have completed and its record not say so.
func (f *Fleet) hearReport(p *peer, states []*wire.ShareState) {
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
			} else if s.agent.lost[s.row.Id] == s {
				f.dropVanished(s)
			}
		})
	}
}

// lookFirst searches for a share's receipt, and then goes on. If its agent falls silent or sends another
// inventory meanwhile, that takes the place of what it has said.
func (f *Fleet) lookFirst(s *share, then func()) {
	session := s.agent.welcomedAt
	s.lackedAt = session
	s.row.InTouch = proto.Int64(int64(s.lastedInTouch()))
	f.saveShare(s)
	s.stalled = s.vouchedFor() // It must not be shown as running meanwhile.
	wanted := func() bool { return s.agent.welcomedAt == session && s.agent.state == present && !s.sought }
	f.beginSearch(s, wanted, func() {
		if s.sought = s.search == nil; s.sought {
			then()
		} else if s.row.GivenUp == 0 { // Nobody can tell yet. The run ends, and the share is remembered until somebody can.
			f.giveUp(s, 0, s.failure("the agent of "+f.hostList(s.row.Nodes)+" restarted"))
		}
	})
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
		for _, s := range append(f.sharesOn(p), f.fencedOn(p)...) {
			if s.mayHaveReceipt() {
				for range min(lookers, len(f.agents)) {
					f.lookForReceipt(s)
				}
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

// seekLostReceipt is seekReceipt for a script that has been given up, until it is time for the search.
func (f *Fleet) seekLostReceipt(r *Run) core.Time {
	s, now := r.lostLead, f.env.Now()
	if s == nil || s.search != nil || !s.owesSearch() {
		return core.Never
	}
	if fence := core.Time(s.row.Fence); now < fence.Add(receiptLag) {
		return min(fence.Add(receiptLag), f.seekReceipt(s, fence))
	}
	// A jump of site time puts the fence off again.
	f.beginSearch(s, func() bool { return s.owesSearch() && core.Time(s.row.Fence) <= now }, func() {
		if !r.row.ReceiptUnknown {
			f.liftFence(s)
		}
	})
	return core.Never
}

// hearLook takes an agent's answer to one.
func (f *Fleet) hearLook(from *peer, answer *wire.Receipt) {
	s := f.shareNamed(answer.Agent, answer.Share)
	if s == nil || s.looks == 0 {
		return
	}
	if answer.Exit.GetShare() == s.row.Id && s.untold() {
		f.takeReceipt(s, answer)
	}
	if q := s.search; q != nil && (core.Time(answer.Asked) >= q.began || answer.Exit != nil) {
		f.weighLook(s, from, answer.Finding)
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
