package fleet

import (
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// A fence only waits for a silent machine to stop its jobs. The admin's power_off program can stop them now.
//  1. The machine's nodes are drained, and that is saved, before the program runs. So only a true leader runs
//     it, and a machine that is heard meanwhile gets no work that the program could then end.
//  2. Only its success lifts a fence, and only those that stood when it began. It says nothing of how any
//     job had ended, so every verdict is as it would have been at the fence.
//  3. Nothing else is saved. A new leader finds the same fences, and runs the program again.
//  4. The program starts within powerStart of the drain, or never. So it has ended before the nodes may return,
//     however long its leader is paused.
const (
	// switchedAtOnce is how many machines a leader runs the program for at a time.
	switchedAtOnce = 4
	// powerLook is the time between looks for machines to switch off, while any fence stands.
	powerLook = time.Second
	// powerPause follows a failure of the program, or a time when the leader may have been the one cut off.
	powerPause = 30 * time.Second
	// powerStart leaves enough of that to kill a program at its limit.
	powerStart = powerPause - 2*core.KillGrace
)

// A PowerSwitch runs the admin's power_off program for an agent's machines, which are a host list. It does not start
// that after startBy. It calls done as part of a later batch, with the program's last words if it has failed.
type PowerSwitch func(agent int, nodes string, startBy core.Time, done func(words string))

type power struct {
	// off is nil if no machine is ever switched off.
	off   PowerSwitch
	timer timers.Timer
	// due has when some agents may next be tried, which is never while they are being. Running counts those.
	due     map[*peer]core.Time
	running int
	// doubtedAt is when too many machines were last silent.
	doubtedAt core.Time
}

// UsePowerSwitch has machines switched off, if the cluster has a program for that. It comes before Start.
func (f *Fleet) UsePowerSwitch(off PowerSwitch) {
	if f.cluster.PowerOff.Set() {
		f.power.off, f.power.due = off, map[*peer]core.Time{}
	}
}

// switchOffSoon is called when a fence may have been set.
func (f *Fleet) switchOffSoon() {
	if f.power.off != nil && !f.power.timer.Pending() {
		f.timers.Set(&f.power.timer, f.env.Now().Add(powerLook), f.switchOffDue)
	}
}

func (f *Fleet) switchOffDue() {
	var fenced []*peer
	for i := range f.agents {
		if p := &f.agents[i]; len(p.lost) > 0 && f.fencedOn(p) != nil {
			fenced = append(fenced, p)
		}
	}
	if fenced == nil {
		return
	}
	f.switchOffSoon()
	if !f.Settled() || f.env.Now() < f.hearing.heardBy || f.mayBeCutOff() {
		return
	}
	for _, p := range fenced {
		if f.power.running < switchedAtOnce && f.env.Now() >= f.power.due[p] && f.maySwitchOff(p) {
			f.switchOff(p)
		}
	}
}

// fencedOn returns the shares that an agent's present silence has lost, and that may still be running. One
// that was lost before it may be on another machine, which this one has replaced.
func (f *Fleet) fencedOn(p *peer) []*share {
	var fenced []*share
	now := f.env.Now()
	for _, s := range lostOn(p) {
		if p.state == silent && core.Time(s.row.Fence) > now && core.Time(s.row.GivenUp) >= p.foundSilent {
			fenced = append(fenced, s)
		}
	}
	return fenced
}

// mayBeCutOff reports whether so many machines are, or lately were, silent that the fault may be on this side.
// Those that an admin has drained count only if they have work, and those that were switched off do.
func (f *Fleet) mayBeCutOff() bool {
	missing := 0
	for i := range f.agents {
		p := &f.agents[i]
		if p.state != present && (len(p.lost) > 0 || len(f.sharesOn(p)) > 0 || f.nodesOf(p, isInService) != nil) {
			missing++
		}
	}
	if missing > min(f.hearing.inReach, manyOf(len(f.agents))) {
		f.power.doubtedAt = f.env.Now()
	}
	return f.env.Now() < f.power.doubtedAt.Add(powerPause)
}

// maySwitchOff reports whether nothing on a silent machine could still come to good. That could work which has not
// been given up, work which will not run again, and a node which can show that a script's exit with 0 was sound.
// A node that has been removed is no longer this cluster's to switch off, and nothing says where it is.
func (f *Fleet) maySwitchOff(p *peer) bool {
	wanted := func(s *share) bool { return s.mayStart() && !s.row.Kept }
	removed := func(n int32) bool { return f.cluster.Nodes[n].Removed }
	spared := func(s *share) bool {
		return s.run.row.Task.NoRequeue || s.run.Status.ExitedWithZero || slices.ContainsFunc(s.row.Nodes, removed)
	}
	fenced := f.fencedOn(p)
	return fenced != nil && !p.misplaced && !slices.ContainsFunc(f.sharesOn(p), wanted) && !slices.ContainsFunc(fenced, spared)
}

func (f *Fleet) switchOff(p *peer) {
	f.power.running, f.power.due[p] = f.power.running+1, core.Never
	f.takeOut(f.nodesOf(p, func(reason string) bool { return reason == "" }), jobspec.FellSilent+"is being switched off")
	// If this leader falls, its program may still be running. So may an earlier leader's, whatever becomes of this one.
	var earlier core.Time
	for _, n := range f.nodesOf(p, isKeptOut) {
		earlier = max(earlier, core.Time(f.offencesOf(n).Switching))
	}
	now := f.env.Now()
	f.keepOut(p, "is being switched off", now.Add(f.cluster.PowerOff.Limit+powerPause))
	end := func(how string, pause time.Duration) {
		f.power.running, f.power.due[p] = f.power.running-1, f.env.Now().Add(pause)
		f.keepOut(p, how, earlier)
		f.sendCheck(p, nil)
	}
	fenced := f.fencedOn(p)
	f.saveShare(fenced[0]) // An admin may have drained every node, and something must be saved.
	f.env.WhenSaved(func() {
		if f.mayBeCutOff() || !f.maySwitchOff(p) {
			end("was not switched off after all", 0)
			return
		}
		nodes := f.nodesOf(p, func(reason string) bool { return reason != removedReason })
		f.power.off(p.number, hostlist.Compress(f.machinesOf(nodes)), now.Add(powerStart), func(words string) {
			if words != "" {
				end("power_off failed: "+words, powerPause)
				return
			}
			end("was switched off", 0)
			for _, s := range fenced {
				if p.lost[s.row.Id] == s {
					f.endFence(s)
					f.reviewSoon(s.run)
				}
			}
		})
	})
}

// keepOut says what is being done to a silent machine's drained nodes, none of which may return until a time.
func (f *Fleet) keepOut(p *peer, how string, until core.Time) {
	var reworded []int32
	for _, n := range f.nodesOf(p, isKeptOut) {
		record, reason := f.offencesOf(n), f.pool.nodes[n].drained
		record.Switching = int64(until)
		f.env.Put(offenceKey(n), record)
		if strings.HasPrefix(reason, jobspec.FellSilent) && !strings.Contains(reason, staysOut) {
			reworded = append(reworded, n)
		}
	}
	f.drain(reworded, jobspec.FellSilent+how)
}

func isKeptOut(reason string) bool { return reason != "" && reason != removedReason }

// BeingSwitchedOff names those of some nodes for which the program may still be running, and which so must not be resumed.
func (f *Fleet) BeingSwitchedOff(nodes []int32) string {
	now := f.env.Now()
	latest := now.Add(f.cluster.PowerOff.Limit + powerPause + core.LeastJump) // Site time may have been put back.
	return f.shortList(slices.DeleteFunc(slices.Clone(nodes), func(n int32) bool {
		if !f.cluster.PowerOff.Set() || !isKeptOut(f.pool.nodes[n].drained) {
			return true
		}
		until := core.Time(f.offencesOf(n).Switching)
		return until <= now || until > latest
	}))
}
