package fleet

import (
	"maps"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// An epilog is told its job's id, and may remove what any of the job's nodes use. So a job and its epilogs take turns:
//  1. An agent begins an epilog only on an order, which lapses. Until then a node that has left the job waits, and may only rejoin it.
//  2. That order is given only while the job has no berth and nothing that may be running, here or anywhere.
//  3. The job is given no nodes while an order may be in effect. See Lingers.
const (
	epilogOrderLife = 10 * time.Second
	// epilogSilence is how long an epilog that has no order is waited for once its agent is silent. That outlasts a restart of the agent.
	epilogSilence = 30 * time.Second
	// epilogPoll is how often epilogs that are due are looked at, while their job may be running only on silent machines or elsewhere.
	epilogPoll = time.Second
)

// An EpilogHost knows what the fleet cannot of the jobs that are owed epilogs.
type EpilogHost interface {
	// MayRunEpilogs reports whether nothing of a job can be running outside the fleet's ledger. The exit code is zero unless another run's counts.
	MayRunEpilogs(job uint64) (exitCode int32, may bool)
	// OwesEpilogs says whether any epilog of a job is now awaited. It may repeat itself.
	OwesEpilogs(job uint64, owes bool)
}

// SetEpilogHost comes before Start.
func (f *Fleet) SetEpilogHost(host EpilogHost) { f.epilogHost = host }

// ReviewEpilogs follows a change in the host's answer for a job.
func (f *Fleet) ReviewEpilogs(job uint64) {
	if t := f.traces[job]; t != nil {
		f.reviewTraceSoon(t)
	}
}

// OwesEpilogs reports whether any epilog of a job is awaited.
func (f *Fleet) OwesEpilogs(job uint64) bool {
	t := f.traces[job]
	return t != nil && len(t.epilogs) > 0
}

// RunsEpilogs reports whether one may have begun, and not ended.
func (f *Fleet) RunsEpilogs(job uint64) bool {
	if t := f.traces[job]; t != nil {
		for n := range t.epilogs { //nolint:gocritic // any will do
			if node := &f.pool.nodes[n]; node.mayTidyFor != nil || node.orderedAt != 0 || node.step == tidying && !node.epilogDue && !node.inProlog {
				return true
			}
		}
	}
	return false
}

// underWay reports whether a job has a berth, or a run that has not ended. One that waits only for the word of machines on which it has surely stopped does not count.
func (f *Fleet) underWay(job uint64) bool {
	t := f.traces[job]
	return t != nil && len(t.berths) > 0 || slices.ContainsFunc(f.runsByJob[job], func(r *Run) bool {
		return r.Status.Ended == 0 && (!r.stopsUnheard() || slices.ContainsFunc(r.shares, f.mayBeRunning))
	})
}

func (r *Run) stopsUnheard() bool { return r.decided() && r.Status.Silence != nil }

func (f *Fleet) mayBeRunning(s *share) bool {
	return !s.row.Kept && (s.agent.state == present || f.env.Now() < f.surelyStopped(s))
}

// mayRunUnseen reports whether code of a job may be running outside its berths and runs.
func (f *Fleet) mayRunUnseen(job uint64) bool {
	fenced := func(r *Run) bool { return core.Time(r.Status.Fence) > f.env.Now() }
	stray := func(p *peer) bool {
		return p.state == present && slices.ContainsFunc(p.straysOf(job), func(id uint64) bool { return p.strays[id].going })
	}
	return !f.Settled() || f.StagesAstray(job) || slices.ContainsFunc(f.runsByJob[job], fenced) || slices.ContainsFunc(f.strayOn[job], stray)
}

// epilogsDue lists the nodes that wait for an order to run a job's, and can be given one.
func (f *Fleet) epilogsDue(job uint64) (nodes []int32) {
	if t := f.traces[job]; t != nil {
		for n := range t.epilogs { //nolint:gocritic // sorted below
			if f.pool.nodes[n].epilogDue && f.agents[f.agentOf(n)-1].state == present {
				nodes = append(nodes, n)
			}
		}
	}
	slices.Sort(nodes)
	return nodes
}

// orderEpilogs has those of a job's that are due begin, if they may. It returns when to look again, though nothing has changed.
func (f *Fleet) orderEpilogs(t *trace) core.Time {
	f.offerBack(t)
	job, due := t.job, f.epilogsDue(t.job)
	if due == nil || f.underWay(job) && !slices.ContainsFunc(f.runsByJob[job], (*Run).stopsUnheard) {
		return core.Never
	}
	exitCode, may := f.epilogHost.MayRunEpilogs(job)
	if !may || f.underWay(job) || f.mayRunUnseen(job) {
		return f.env.Now().Add(epilogPoll)
	}
	now := f.env.Now()
	for _, n := range due {
		node := &f.pool.nodes[n]
		node.epilogDue, node.since, node.orderedAt, f.tidyChanged = false, now, now, true
	}
	f.byAgent(due, func(p *peer, own []int32) { f.sendEpilogOrders(p, job, own, exitCode, now) })
	return core.Never
}

// offerBack has a job's berths and runs look at the nodes that wait for it, once, in case they lack any.
func (f *Fleet) offerBack(t *trace) {
	waiting := f.waitingFor(t.job, "")
	if slices.Equal(waiting, t.offered) {
		return
	}
	t.offered = waiting
	for _, b := range t.berths {
		b.changed()
	}
	for _, r := range f.runsByJob[t.job] {
		if r.mending() {
			f.reviewSoon(r)
		}
	}
}

// sendEpilogOrders gives an agent one for each exit code of the scripts that last used some of its nodes.
func (f *Fleet) sendEpilogOrders(p *peer, job uint64, nodes []int32, otherwise int32, at core.Time) {
	byCode := map[int32][]int32{}
	for _, n := range nodes {
		node, code := &f.pool.nodes[n], otherwise
		if node.share != nil {
			node.lastRun = node.share.run
		}
		if r := node.lastRun; r != nil && r.ID.Job == job && r.Status.ExitCode != 0 {
			code = r.Status.ExitCode
		}
		byCode[code] = append(byCode[code], n)
	}
	for _, code := range slices.Sorted(maps.Keys(byCode)) {
		order := &wire.RunEpilogs{Job: job, Nodes: byCode[code], ExitCode: code}
		if !f.env.Faultless() {
			order.StartBy = int64(f.clockOf(p, at).Add(epilogOrderLife))
		}
		f.send(p, &wire.ToAgent{Body: &wire.ToAgent_RunEpilogs{RunEpilogs: order}})
	}
}

// epilogAwaited returns until when a node's is, as things stand.
func (f *Fleet) epilogAwaited(n int32) core.Time {
	longest := f.cluster.Epilog.Limit + epilogSilence
	switch node, p := &f.pool.nodes[n], &f.agents[f.agentOf(n)-1]; {
	case node.mayTidyFor != nil:
		return f.ledSince.Add(longest)
	case node.epilogDue && p.state == present:
	case node.orderedAt != 0:
		return node.orderedAt.Add(longest)
	case node.step == tidying && node.inProlog && p.state == present:
		return node.since.Add(node.patience)
	case node.step == tidying && !node.inProlog && !node.epilogDue && (p.state == present || node.since < p.silentSince):
		return node.since.Add(longest) // An earlier leader may have ordered it.
	case p.state != present:
		return p.silentSince.Add(epilogSilence)
	}
	return core.Never
}

// waitingFor lists the nodes that wait to run a job's epilog, and could serve that job again. Each has one epilog, at the end.
func (f *Fleet) waitingFor(job uint64, exclude string) []int32 {
	return slices.DeleteFunc(f.epilogsDue(job), func(n int32) bool {
		return !f.isSound(n) || exclude != "" && slices.Contains(f.excluded(exclude), n)
	})
}

// takeBack ends such a node's wait.
func (f *Fleet) takeBack(n int32) {
	f.setStep(n, used)
	f.pool.nodes[n].epilogDue = false
}

// Rejoin gives a berth up to so many of the nodes that wait for its job, if they suit a piece and the piece that they left can do without.
// It reports whether there were any.
func (f *Fleet) Rejoin(b *Berth, most int32, piece *tuttiv1.Piece) bool {
	nodes := slices.DeleteFunc(f.waitingFor(b.run.Job, piece.Exclude), func(n int32) bool {
		wantedBack := func(other *Berth) bool { return other != b && other.short && slices.Contains(other.left, n) }
		return !slices.Contains(f.cluster.Matching(piece), int32(f.cluster.Nodes[n].Class)) || !b.usable(f.pool.nodes[n].bin.lot) ||
			!slices.Contains(b.left, n) && slices.ContainsFunc(f.traces[b.run.Job].berths, wantedBack)
	})
	if nodes = nodes[:min(len(nodes), int(most))]; len(nodes) == 0 {
		return false
	}
	for _, n := range nodes {
		f.takeBack(n)
	}
	f.enlist(b, nodes)
	return true
}

// rejoinRun fills a run's vacancies with the nodes that wait for its job, and are like the lost ones.
func (f *Fleet) rejoinRun(r *Run) {
	waiting := f.waitingFor(r.ID.Job, r.row.Task.Exclude)
	if len(waiting) == 0 || f.StagesAstray(r.ID.Job) {
		return
	}
	for _, v := range r.openVacancies() {
		i := slices.IndexFunc(waiting, func(n int32) bool {
			lot := f.pool.nodes[n].bin.lot
			return r.Take[lot] > 0 || v.Node >= 0 && f.pool.nodes[v.Node].bin.lot == lot
		})
		if i >= 0 {
			f.takeBack(waiting[i])
			f.noteStagedOver(r)
			f.recruit(r, []int32{waiting[i]}, &v.Node)
			f.notify(r)
			waiting = slices.Delete(waiting, i, i+1)
		}
	}
}
