package explore

import (
	"fmt"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/replication/replica/consensus"
)

// memberSeeds is a bit of the seed. With it, one replica is away for long enough to be demoted, and the others then fail in turn.
const memberSeeds = 1 << 31

// groupReturns is how many seconds a group may lack a leader once both survivors are running again.
const groupReturns = 5

var (
	absences     = []string{trace.Kill, trace.Pause, trace.Isolate, sim.PowerCut}
	secondFaults = []string{trace.Kill, trace.Wipe, trace.Rollback, trace.Rollback, trace.Isolate, trace.Pause, sim.PowerCut, sim.ShutDown}
)

// planAbsence lays that in wait. A survivor's fault may also come as the demotion or the promotion is made.
func (r *run) planAbsence(d dice) {
	group, from := d.IntN(r.site.Groups()), d.seconds(0, r.trace.Stop/4)
	demoted, back := from+consensus.DemoteAfter.Seconds(), from+d.seconds(26, 34)
	if len(r.site.Replicas(group)) == 1 {
		return
	}
	r.sim.At(d.seconds(0, demoted), r.sim.CopyDisks)
	r.sim.At(from, func() {
		away := r.sim.Pick(group, pick(d, trace.Leader, trace.Follower))[0]
		r.strikeOne(&trace.Line{Fault: pick(d, absences...), For: back - from}, away)
		if d.chance(0.3) {
			r.sim.At(demoted+d.seconds(0, 0.2), func() { r.strikeSurvivor(d, away) })
		} else {
			for _, after := range []float64{2, 10} {
				r.sim.At(demoted+after, func() { r.awaitReturn(group, r.strikeSurvivor(d, away)) })
			}
		}
		if d.chance(0.6) {
			r.sim.At(back+d.scale(0.01, 1), func() { r.strikeSurvivor(d, away) })
		}
	})
}

// strikeSurvivor returns when its fault ends. It spoils a disk only if no other survivor's is in doubt.
func (r *run) strikeSurvivor(d dice, away core.Addr) (end float64) {
	survivors := slices.DeleteFunc(r.sim.Pick(away.Group, trace.AllReplicas), func(a core.Addr) bool { return a == away })
	line := &trace.Line{Fault: pick(d, secondFaults...), For: d.scale(0.01, 2)}
	if !r.sim.Recovered(survivors...) {
		line.Fault = trace.Kill
	}
	r.strikeOne(line, pick(d, survivors...))
	return r.sim.Now() + line.For
}

func (r *run) awaitReturn(group int, from float64) {
	r.sim.At(from+groupReturns, func() {
		if _, ok := r.sim.Leader(group); !ok && r.failure == nil {
			r.failure = fmt.Errorf("%s had no leader %d s after its second replica returned, at %.3f", r.site.GroupName(group), groupReturns, from)
		}
	})
}
