package parent

import (
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Every urgent job is the parent's, so its account's right is counted in one place. One that is cancelled
// once jobs have been preempted for it leaves a lien, which keeps its part of the right in use for its limit.

// lienPatience is how long a submission is worth repeating while clusters have yet to say whether a lien stands.
const lienPatience = 5 * time.Second

// rights has what counts against the accounts' urgent node-hours.
type rights struct {
	// urgent has the unfinished ones by account, and liens are by job.
	urgent map[string][]*workflow
	liens  map[uint64]*rows.ParentLien
}

func newRights() rights {
	return rights{urgent: map[string][]*workflow{}, liens: map[uint64]*rows.ParentLien{}}
}

func (r rights) admit(w *workflow) {
	if w.spec.Urgent {
		r.urgent[w.spec.Account] = append(r.urgent[w.spec.Account], w)
	}
}

func (r rights) forget(w *workflow) {
	if w.spec.Urgent {
		r.urgent[w.spec.Account] = slices.DeleteFunc(r.urgent[w.spec.Account], func(other *workflow) bool { return other == w })
	}
}

func (r rights) loadLien(job uint64, value []byte) error {
	r.liens[job] = &rows.ParentLien{}
	return proto.Unmarshal(value, r.liens[job])
}

// mayBeUrgent returns what keeps a checked urgent job from being submitted, or nil.
func (g *registry) mayBeUrgent(spec *tuttiv1.JobSpec) error {
	inUse, unsure := g.lobby.UnbornUrgent(spec.Account), 0.0
	for _, w := range g.rights.urgent[spec.Account] {
		inUse += jobspec.MostNodeSeconds(w.asked)
	}
	for _, job := range slices.Sorted(maps.Keys(g.rights.liens)) {
		switch lien, now := g.rights.liens[job], g.env.Now(); {
		case lien.Account != spec.Account:
		case len(lien.Groups) > 0 && now.Sub(core.Time(lien.Since)) < lienPatience:
			unsure += lien.NodeSeconds
		default:
			inUse += lien.NodeSeconds
		}
	}
	err := jobspec.MayBeUrgent(g.site, spec, inUse)
	if err == nil && jobspec.MayBeUrgent(g.site, spec, inUse+unsure) != nil {
		return connect.NewError(connect.CodeUnavailable, "it is not yet known whether an urgent job that was just cancelled gives its node-hours back")
	}
	return err
}

// evicted reports whether jobs are known to have been preempted for w.
func (w *workflow) evicted() bool {
	return w.row.Evicted || slices.ContainsFunc(w.parts, func(pt *part) bool { return pt.report.GetEmptied() > 0 })
}

// placeLien is called as a workflow finishes.
func (g *registry) placeLien(w *workflow, state tuttiv1.State) {
	if !w.spec.Urgent || state != tuttiv1.State_STATE_CANCELLED {
		return
	}
	now := g.env.Now()
	lien := &rows.ParentLien{
		Job: w.id, Attempt: w.row.Attempt, Account: w.spec.Account, NodeSeconds: jobspec.MostNodeSeconds(w.asked),
		Since: int64(now), Until: int64(now.Add(w.limit())),
	}
	for _, pt := range w.parts {
		if w.row.Acknowledged != 0 && !w.evicted() && !pt.ended() {
			lien.Groups = append(lien.Groups, int32(pt.link.cluster.Group))
		}
	}
	if w.evicted() || lien.Groups != nil {
		g.rights.liens[w.id] = lien
		g.env.Put(core.NumberKey(lienTable, w.id), lien)
		g.endLienInTime(lien)
	}
}

// startLiens begins a term.
func (g *registry) startLiens() {
	for _, job := range slices.Sorted(maps.Keys(g.rights.liens)) {
		g.endLienInTime(g.rights.liens[job])
	}
}

// endLienInTime allows for a clock that has been put back.
func (g *registry) endLienInTime(lien *rows.ParentLien) {
	g.timers.Set(&timers.Timer{}, min(core.Time(lien.Until), g.env.Now()+core.Time(lien.Until-lien.Since)), func() { g.dropLien(lien.Job) })
}

// noteEmptied takes a report of the end of an attempt that is not current.
func (g *registry) noteEmptied(l *link, report *wire.Report) {
	if w := g.live[report.Job]; w != nil && report.Emptied > 0 && !w.row.Evicted {
		w.row.Evicted = true
		g.save(w)
	}
	lien := g.rights.liens[report.Job]
	if len(lien.GetGroups()) == 0 || report.Emptied == 0 && report.Attempt != lien.Attempt {
		return
	}
	lien.Groups = slices.DeleteFunc(lien.Groups, func(group int32) bool { return report.Emptied > 0 || int(group) == l.cluster.Group })
	if report.Emptied == 0 && len(lien.Groups) == 0 {
		g.dropLien(lien.Job)
	} else {
		g.env.Put(core.NumberKey(lienTable, lien.Job), lien)
	}
}

func (g *registry) dropLien(job uint64) {
	delete(g.rights.liens, job)
	g.env.Delete(core.NumberKey(lienTable, job))
}
