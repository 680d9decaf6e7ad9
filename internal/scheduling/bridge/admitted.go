package bridge

import (
	"cmp"
	"hash/fnv"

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

// admissionKey tells a workflow's choices apart. It leaves the time limit out, so that an owner can take back a change to that.
func admissionKey(spec *wire.Part) core.Key {
	sum := fnv.New64a()
	for _, p := range spec.Pieces {
		sum.Write([]byte(digest(p.Nodes, p.Cpus, p.Gpus, p.GpuType, p.Memory, p.Storage, p.Features, p.Account, p.Partition, p.Qos)))
	}
	return core.NumberKey(tableAdmitted, spec.Job, sum.Sum64())
}

func (all *admitted) load(key core.Key, job uint64) {
	a := &admission{key: key, job: job, saved: true}
	all.byID[key], all.turns = a, append(all.turns, a)
}

// add notes that Slurm would run a part.
func (all *admitted) add(spec *wire.Part) {
	key := admissionKey(spec)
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
func (all *admitted) refuse(spec *wire.Part) bool {
	a, now := all.byID[admissionKey(spec)], all.env.Now()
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
	held := map[uint64]bool{}
	for _, h := range l.book.inOrder() {
		held[h.id.Job] = true
	}
	l.admitted.sweep(func(job uint64) bool { return !l.link.Up() || l.parts[job] != nil || held[job] })
}
