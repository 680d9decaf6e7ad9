package bridge

import (
	"cmp"
	"errors"
	"hash/fnv"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// mostSwept bounds the admissions that are looked at after one scan.
const mostSwept = 512

// admitted has the parts that Slurm would have run at some time. Any other fails as soon as it is refused, however
// late the bridge first hears of it. These wait, as Slurm's own jobs do when a partition is narrowed for a while.
type admitted struct {
	env  core.SchedulerEnv
	byID map[core.Key]*admission
	// turns has them all, in the order in which they are swept.
	turns []*admission
}

type admission struct {
	key core.Key
	job uint64
	// saved is set while it has a row, which is while its workflow is here.
	saved bool
	// seen is when its workflow was last known to be here, and refused since when Slurm would not have it, or zero.
	seen, refused core.Time
}

// A hurdle is what a part is admitted by. The partitions are known at once, and the rest only with some probe.
type hurdle uint8

const (
	byPartitions hurdle = iota
	byAccounting
)

// vet says why Slurm would not start a part, and whether that fails it.
func (l *line) vet(spec *wire.Part) (final bool, _ error) {
	inLine := l.parts[spec.Job] != nil
	if err := l.view.admitPieces(spec); err != nil {
		if errors.Is(err, errQOSUnknown) {
			err = cmp.Or(l.probeFailure(spec), err)
		}
		return isRefusal(err) && l.admitted.refuse(spec, byPartitions), err
	} else if inLine {
		l.admitted.add(spec, byPartitions)
	}
	if err := cmp.Or(l.view.admit(spec), l.probeFailure(spec)); err != nil {
		return isRefusal(err) && l.admitted.refuse(spec, byAccounting), err
	}
	// Another of its owner's probes may have shown its limits.
	unchecked := func(piece *tuttiv1.Piece) bool { return l.view.limitsOf(spec, piece) == nil }
	if inLine && (l.probeJob(spec) != nil || !slices.ContainsFunc(spec.Pieces, unchecked)) {
		l.admitted.add(spec, byAccounting)
	}
	return false, nil
}

// admissionKey tells a workflow's choices apart. It leaves the time limit out, so that an owner can take back a change to that.
func admissionKey(spec *wire.Part, by hurdle) core.Key {
	sum := fnv.New64a()
	for _, p := range spec.Pieces {
		sum.Write([]byte(digest(p.Nodes, p.Cpus, p.Gpus, p.GpuType, p.Memory, p.Storage, p.Features, p.Account, p.Partition, p.Qos)))
	}
	return core.NumberKey(tableAdmitted, spec.Job, sum.Sum64(), uint64(by))
}

func (all *admitted) load(key core.Key, job uint64) {
	a := &admission{key: key, job: job, saved: true}
	all.byID[key], all.turns = a, append(all.turns, a)
}

// add notes that Slurm would run a part.
func (all *admitted) add(spec *wire.Part, by hurdle) {
	key := admissionKey(spec, by)
	if all.byID[key] == nil {
		all.load(key, spec.Job)
		all.keep(all.byID[key], true)
	}
	all.byID[key].refused = 0
}

func (all *admitted) keep(a *admission, saved bool) {
	if a.saved = saved; saved {
		all.env.Put(a.key, &wire.Part{Job: a.job})
	} else {
		all.env.Delete(a.key)
	}
}

// refuse notes that it would not, and reports whether that fails the part.
func (all *admitted) refuse(spec *wire.Part, by hurdle) bool {
	a, now := all.byID[admissionKey(spec, by)], all.env.Now()
	if a == nil {
		return true
	}
	a.refused = cmp.Or(a.refused, now)
	return now.Sub(a.refused) >= refusalPatience
}

// sweep forgets some of those whose workflows have long been gone. One that is only held, or to run again, comes back sooner.
func (all *admitted) sweep(here func(job uint64) bool) {
	now := all.env.Now()
	for range min(len(all.turns), mostSwept) {
		a := all.turns[0]
		all.turns = all.turns[1:]
		if here(a.job) != a.saved {
			all.keep(a, !a.saved)
		}
		if a.seen == 0 || a.saved {
			a.seen = now
		}
		if now.Sub(a.seen) < refusalPatience {
			all.turns = append(all.turns, a)
		} else {
			delete(all.byID, a.key)
		}
	}
}

func (l *line) sweepAdmitted() {
	l.sweepDue = false
	held := map[uint64]bool{}
	for _, h := range l.book.inOrder() {
		held[h.id.Job] = true
	}
	l.admitted.sweep(func(job uint64) bool { return !l.link.Up() || l.parts[job] != nil || held[job] })
}
