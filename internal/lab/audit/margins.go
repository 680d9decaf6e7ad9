package audit

import (
	"slices"

	"tutti/internal/lab/record"
	"tutti/internal/text/hostlist"
)

// Where nodes are prepared or tidied, a plan adds a margin to each job that only the scheduler knows. The
// checks of order then blame only what is wrong with any margins, up to those of h.margins.

// tenantsOf returns a job's runs, and the nodes that were prepared for it and did not go straight on to one.
func (h *history) tenantsOf(j *job) (tenants []*tenant) {
	ran := map[*record.Chore][]string{}
	for _, a := range j.attempts {
		for _, run := range a.runs {
			shortest, longest := j.limits(run)
			t := &tenant{Run: run, job: j, shortest: shortest - j.passed(run), longest: longest - j.passed(run)}
			if chores, atOnce := j.choresBefore(run); !atOnce {
				t.late = true
			} else if len(chores) > 0 {
				early := *run
				for _, c := range chores {
					early.Start, ran[c] = min(early.Start, c.Start), append(ran[c], expand(run.Nodes)...)
				}
				t.Run, t.longest = &early, t.longest+run.Start-early.Start
			}
			tenants = append(tenants, t)
		}
	}
	for _, c := range j.chores {
		slices.Sort(ran[c])
		rest := slices.DeleteFunc(expand(c.Nodes), func(node string) bool {
			_, found := slices.BinarySearch(ran[c], node)
			return found
		})
		if len(rest) > 0 {
			run := &record.Run{ID: j.id, Attempt: c.Attempt, Cluster: c.Cluster, Nodes: hostlist.Compress(rest), Start: c.Start, End: &c.Start}
			tenants = append(tenants, &tenant{Run: run, job: j, longest: j.longest(), late: true, keptUntil: c.Start + 2*h.margins[c.Cluster]})
		}
	}
	return tenants
}

// choresBefore returns those that a run waited for, and reports whether they show that it had all its nodes at once.
func (j *job) choresBefore(run *record.Run) (chores []*record.Chore, atOnce bool) {
	first := never
	for _, c := range j.chores {
		if c.Attempt == run.Attempt && c.Cluster == run.Cluster && c.Start <= run.Start {
			chores, first = append(chores, c), min(first, c.Start)
		}
	}
	// A stage-in follows the prologs.
	follows := func(c *record.Chore) bool {
		return c.Start <= first+blur || slices.ContainsFunc(chores, func(prolog *record.Chore) bool {
			return prolog.Start <= first+blur && prolog.Nodes == c.Nodes && or(prolog.End, never) <= c.Start+blur && c.Start <= or(prolog.End, never)+blur
		})
	}
	return chores, !slices.ContainsFunc(chores, func(c *record.Chore) bool { return !c.OK || !follows(c) })
}

// beingPrepared reports whether an ordinary job surely has its nodes for a first start.
func (j *job) beingPrepared(now float64) bool {
	if j.workflow || j.turn() > now || len(j.attempts) == 0 || len(j.attempts[0].runs) == 0 || j.attempts[0].firstStart <= now {
		return false
	}
	chores, atOnce := j.choresBefore(j.attempts[0].runs[0])
	return atOnce && len(chores) == len(j.chores)
}

// dueWithAnyMargins returns the first job that fits on the idle nodes beside each higher one that could start before it has ended.
func (h *history) dueWithAnyMargins(line *timeline, queue []*job, now float64) *job {
	if len(queue) == 0 {
		return nil
	}
	size := float64(h.size(line.cluster))
	idle := size - float64(h.standingBy(line, now))
	for _, s := range line.runs.at(now) {
		if t := s.item; max(endOf(t.Run), t.keptUntil) > now {
			idle -= float64(nodesOf(t.Run))
		}
	}
	for _, s := range line.tidying.at(now) {
		idle -= s.item
	}
	for i, j := range queue {
		left, end := size, now+j.longest()+h.margins[line.cluster]+padding
		for _, s := range line.runs.at(now) {
			if t := s.item; endOf(t.Run) > now && t.Start+t.shortest > end {
				left -= float64(nodesOf(t.Run))
			}
		}
		room := idle - float64(h.keptInDoubt(j, line.cluster, now)) - float64(h.keptFrom(j, line.cluster, now, now))
		for _, higher := range queue[:i] {
			if higher.nodesOn(line.cluster) <= left {
				room -= h.widest(line, higher, now)
			}
		}
		if or(j.submit.Begin, now) <= now && h.widest(line, j, now) <= room {
			return j
		}
	}
	return nil
}
