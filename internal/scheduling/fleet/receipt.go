package fleet

import (
	"cmp"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A script that completes on a silent machine leaves a receipt in its working folder. Other agents look for that
// just before the job could run again. They take turns, since any may lack the folder, or be slow.
const (
	firstLook    = 16 * time.Second
	leastLookGap = time.Second
	lookers      = 5
	// staleLooks is a lapse after which the looks so far count for nothing.
	staleLooks = firstLook / 2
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

// awaitsLooks reports whether a lost share must keep a fence that has passed, because there was no leader to
// ask in time, or nobody to be asked. Only a run that another cluster could repeat does not wait for somebody.
func (f *Fleet) awaitsLooks(s *share) bool {
	r, late := s.run, f.env.Now().Sub(s.nextLook)
	switch {
	case s != r.lostLead || !s.mayHaveReceipt() || r.pastCaring() || len(f.agents) == 1:
		return false
	case r.leased() && f.Settled() && f.hearing.inReach == 0:
		return false
	}
	return s.asks < lookers || late < 0 || late > staleLooks
}

// AwaitsReceipt reports whether a run keeps its fence for that.
func (f *Fleet) AwaitsReceipt(id RunID) bool {
	r := f.runs[id]
	return r != nil && r.lostLead != nil && r.lostLead.row.Fence != 0 && f.awaitsLooks(r.lostLead)
}

// mayBeUnfenced returns a time by which to have looked. A machine that is switched off loses its fence at once.
func (f *Fleet) mayBeUnfenced(fence core.Time) core.Time {
	if f.power.off != nil {
		return min(fence, f.env.Now().Add(2*leastLookGap))
	}
	return fence
}

// mayHaveReceipt reports whether the share may have left one that would spare its job another run.
func (s *share) mayHaveReceipt() bool {
	r := s.run
	return s.runsScript() && s.mayStart() && cmp.Or(s.row.Folder, r.script) != nil && r.row.Own == nil && !r.row.Task.NoRequeue && s.agent.state != present
}

// lookForReceipt reports whether any agent could be asked.
func (f *Fleet) lookForReceipt(s *share) bool {
	if s.agent.state != silent {
		return false
	}
	by := f.presentFrom(s.agent.number + s.looks*max(1, len(f.agents)/lookers))
	if by != nil {
		blank := agent.BlankReceipt(s.row.Id, s.row.Job, s.run.row.Task, cmp.Or(s.row.Folder, s.run.script))
		blank.Agent = int32(s.agent.number)
		f.send(by, &wire.ToAgent{Body: &wire.ToAgent_FindReceipt{FindReceipt: blank}})
	}
	s.looks++
	return by != nil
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
				f.lookForReceipt(s)
				sought = true
			}
		}
	}
	return sought
}

// noteFolder comes before a silent share is given up, after which its run may drop the script.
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

// hearReceipt takes one for the silent agent's own word, with its times kept to what can have been.
func (f *Fleet) hearReceipt(receipt *wire.Receipt) {
	s := f.shareNamed(receipt.Agent, receipt.Share)
	if s == nil || s.looks == 0 || s.agent.state != silent || receipt.Exit.GetShare() != s.row.Id {
		return
	}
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
