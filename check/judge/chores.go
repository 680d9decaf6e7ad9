package judge

import (
	"cmp"
	"slices"

	"tutti/check/record"
)

const prepared = "Prologs, health and stage-in"

var (
	afterProlog  = newRule(prepared, "a script starts after a prolog of its own has succeeded on each of its nodes")
	afterEpilog  = newRule(prepared, "an epilog follows each prolog, and ends before the node's next begins, unless it rejoins its job")
	afterScript  = newRule(prepared, "no prolog or epilog runs beside a script")
	choreLimit   = newRule(prepared, "a prolog or a prepare command is dead 5 s after its limit")
	sickIsOut    = newRule(prepared, "a sick node gets no prolog once a health check can have found it")
	afterStageIn = newRule(prepared, "no piece starts until each prepare command has succeeded on all of its piece's nodes")
	stageFails   = newRule(prepared, "a workflow whose prepare command cannot succeed fails")
)

// checkTime is how long a round of health checks may take, and its news.
const checkTime = 2

// A nodesChores has each node's chores, in order of start.
type nodesChores map[string][]record.Chore

func (t *trial) judgeChores(r *record.Record) {
	chores := nodesChores{}
	t.firstChore = map[uint64]float64{}
	for _, c := range r.Chores {
		t.firstChore[c.Job] = cmp.Or(t.firstChore[c.Job], c.Start)
		if r.Restored == nil || c.Start < r.Restored.Calls[0].Sent {
			chores[c.Node] = append(chores[c.Node], c)
		}
	}
	for _, all := range chores {
		t.judgeSequence(all)
	}
	for _, sick := range t.sicknesses {
		known := t.unheardUntil(sick.Node, sick.From)
		late := slices.IndexFunc(chores[sick.Node], func(c record.Chore) bool { return c.Kind == record.Prolog && known < c.Start && c.Start < sick.To })
		t.check(sickIsOut, late < 0, "%s was sick from %.2f to %.2f, and was given a job after %.2f", sick.Node, sick.From, sick.To, known)
	}
	for _, j := range t.jobs {
		if j.cannotStage() {
			t.check(stageFails, j.end.State == record.Failed, "%v is %s: %s", j, j.end.State, j.end.Reason)
		}
		for _, a := range j.attempts {
			for _, script := range a.scripts {
				t.judgePreparation(j, a, script, chores)
			}
		}
	}
}

// turn returns when a job that ran was first given nodes. Prologs differ in length, and some fail.
func (t *trial) turn(j *job) float64 {
	return min(j.attempts[0].launch, cmp.Or(t.firstChore[j.end.ID], never))
}

// unheardUntil returns by when a node's scheduler must know of a change in its health.
func (t *trial) unheardUntil(node string, change float64) float64 {
	cluster, agent, _ := t.Locate(node)
	return union(t.during(out, agent, cluster), t.during(frayed, agent), t.during(shaken, cluster)).deadline(change, record.HealthInterval+checkTime)
}

// wasSick reports whether a listing may have a node as drained for a sickness. A prolog that hung may take it out only at its limit.
func (t *trial) wasSick(node string, listing *record.Call) bool {
	return slices.ContainsFunc(t.sicknesses, func(sick record.Sickness) bool {
		return sick.Node == node && sick.From < listing.Back && listing.Sent < t.unheardUntil(node, sick.To+record.PrologLimit+record.HealthInterval)
	})
}

// judgeSequence takes one node's chores.
func (t *trial) judgeSequence(all []record.Chore) {
	for i, c := range all {
		if limit := map[string]float64{record.Prolog: record.PrologLimit, record.Stage: record.StageLimit}[c.Kind]; limit != 0 {
			t.check(choreLimit, c.Last <= c.Start+limit+grace, "the %s of job %d ran on %s from %.2f to %.2f", c.Kind, c.Job, c.Node, c.Start, c.Last)
		}
		if c.Kind != record.Prolog {
			continue
		}
		between, next := all[i+1:], never
		if k := slices.IndexFunc(between, func(later record.Chore) bool { return later.Kind == record.Prolog && !t.mayRejoin(c, later) }); k >= 0 {
			between, next = between[:k], between[k].Start
		}
		tidied := slices.ContainsFunc(between, func(e record.Chore) bool {
			return e.Kind == record.Epilog && e.Job == c.Job && e.Exit != nil && c.Last <= e.Start && e.Last <= next
		})
		t.check(afterEpilog, tidied, "job %d had its prolog on %s at %.2f, and no epilog by %.2f", c.Job, c.Node, c.Start, next)
	}
}

// mayRejoin reports whether a node may have left its job after one prolog, and come back to it for another.
func (t *trial) mayRejoin(first, second record.Chore) bool {
	cluster, agent, _ := t.Locate(first.Node)
	return first.Job == second.Job && (!first.OK() || union(t.during(shaken, cluster), t.during(out, agent)).touch(first.Start, second.Start))
}

// cannotStage reports whether one of a job's prepare commands is bound to fail.
func (o *order) cannotStage() bool {
	return slices.ContainsFunc(o.Pieces, func(p record.Piece) bool {
		return p.Prepare != nil && (p.Prepare.Exit != 0 || p.Prepare.Seconds > record.StageLimit)
	})
}

func (t *trial) judgePreparation(j *job, a *attempt, script *record.Note, chores nodesChores) {
	for _, node := range script.Nodes {
		all := chores[node]
		before := all[:len(all)-len(slices.DeleteFunc(slices.Clone(all), func(c record.Chore) bool { return c.Start < script.Start }))]
		if j.Pieces[script.Piece].Prepare != nil {
			last := lastOf(before)
			staged := last.Kind == record.Stage && last.Job == script.Job && last.OK() && last.Last <= a.from
			t.check(afterStageIn, staged, "%v started at %.2f, and the last on %s was %+v", j, a.from, node, last)
		}
		if cluster, _, _ := t.Locate(node); cluster != record.Prepared || t.Programs == "" {
			continue
		}
		last := lastOf(slices.DeleteFunc(slices.Clone(before), func(c record.Chore) bool { return c.Kind == record.Stage }))
		t.check(afterProlog, last.Kind == record.Prolog && last.Job == script.Job && last.OK() && last.Last <= script.Start,
			"%v started at %.2f, and the last on %s was %+v", j, script.Start, node, last)
		// A script is on its first node, and may have lost any other.
		if after := all[len(before):]; len(after) > 0 && node == script.Nodes[0] {
			t.check(afterScript, after[0].Start >= script.Last, "%v ran on %s until %.2f, beside %+v", j, node, script.Last, after[0])
		}
	}
	if j.cannotStage() {
		t.check(afterStageIn, false, "piece %d of %v started at %.2f", script.Piece, j, script.Start)
	}
}

func lastOf(chores []record.Chore) record.Chore {
	if len(chores) == 0 {
		return record.Chore{}
	}
	return chores[len(chores)-1]
}

func stageInsOf(r *record.Record) map[uint64][]record.Chore {
	byJob := map[uint64][]record.Chore{}
	for _, c := range r.Chores {
		if c.Kind == record.Stage {
			byJob[c.Job] = append(byJob[c.Job], c)
		}
	}
	return byJob
}

// troubled reports whether a fault of its agent or its cluster's replicas came near a chore.
func (t *trial) troubled(c record.Chore) bool {
	cluster, agent, _ := t.Locate(c.Node)
	return union(t.during(shaken, cluster), t.during(out, agent)).touch(c.Start, c.Last+recovery)
}
