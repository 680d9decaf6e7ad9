package audit

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/internal/text/hostlist"
)

// A use is a run, an armed hold or a chore on named nodes.
type use struct {
	id, cluster, nodes string
	attempt            uint32
	kind               useKind
	// ok is set for a chore that succeeded.
	ok          bool
	from, until float64
}

type useKind int

const (
	prologUse useKind = iota
	stageUse
	holdUse
	runUse
	epilogUse
)

func (u *use) String() string {
	verb := [...]string{"prepared", "staged", "held", "run", "tidied"}[u.kind]
	return fmt.Sprintf("%s by %q from %v until %v", verb, u.id, moment(u.from), moment(u.until))
}

// checkNodes checks promise 2: no node is held or run by two jobs at once. Nor
// does one job run twice over, or on nodes that an admin has taken away.
func (h *history) checkNodes(v *Verdict) {
	uses := make([]use, 0, len(h.Runs))
	for i := range h.Runs {
		run := &h.Runs[i]
		uses = append(uses, use{run.ID, run.Cluster, run.Nodes, run.Attempt, runUse, false, run.Start, or(run.Cleared, endOf(run))})
	}
	for _, hold := range h.Holds {
		if hold.Armed != nil {
			uses = append(uses, use{hold.ID, hold.Cluster, hold.Nodes, hold.Attempt, holdUse, false, *hold.Armed, or(hold.Released, never)})
		}
	}
	v.Checked = len(uses)
	v.Detail = fmt.Sprintf("%d runs, %d armed holds", len(h.Runs), len(uses)-len(h.Runs))
	if chores := h.choreUses(); chores != nil {
		v.Detail += fmt.Sprintf(", %d prologs, stage-ins and epilogs", len(chores))
		uses, v.Checked = append(uses, chores...), v.Checked+len(chores)
	}
	slices.SortStableFunc(uses, func(a, b use) int {
		return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.until, b.until), cmp.Compare(a.kind, b.kind))
	})
	h.checkPreparations(v, uses)
	sweep := sweep{homes: h.homes, nodes: map[[2]string]*[]*use{}}
	for i := range uses {
		sweep.add(v, &uses[i])
	}
	h.checkUpkeep(v)
	h.checkSlices(v)
	h.checkExclusions(v, uses)
	for _, j := range h.jobs {
		if !j.uncoupled {
			h.checkRunsOnce(v, j)
		}
	}
}

// A sweep takes uses in order of time, and keeps each node's current ones.
type sweep struct {
	homes map[string]string
	nodes map[[2]string]*[]*use
}

// add reports at most one violation for a use, however many nodes it names.
func (s *sweep) add(v *Verdict, u *use) {
	reported := false
	report := func(format string, args ...any) {
		if !reported {
			v.violate(format, args...)
		}
		reported = true
	}
	names, err := hostlist.Expand(u.nodes)
	if err != nil || len(names) == 0 {
		report("the nodes %v are not a host list: %.60q", u, u.nodes)
	}
	for _, name := range names {
		current := s.nodes[[2]string{u.cluster, name}]
		if current == nil {
			if len(s.homes) > 0 && s.homes[name] != u.cluster {
				report("%q is not a node of %q, but was %v", name, u.cluster, u)
			}
			current = new([]*use)
			s.nodes[[2]string{u.cluster, name}] = current
		}
		kept := (*current)[:0]
		for _, other := range *current {
			if other.until <= u.from+blur {
				continue
			}
			ownHold := other.id == u.id && other.attempt == u.attempt && (other.kind == holdUse || u.kind == holdUse)
			if !ownHold && u.from < u.until {
				report("node %q was %v, and %v", name, other, u)
			}
			if len(kept) < maxExamples { // a broken record must not make this quadratic
				kept = append(kept, other)
			}
		}
		kept = append(kept, u)
		*current = kept
	}
}

func (h *history) checkRunsOnce(v *Verdict, j *job) {
	if !j.workflow { // a workflow's attempts are part of promise 1
		h.checkAttemptsApart(v, j)
	}
	for i, a := range j.attempts {
		h.checkReplacements(v, j, a)
		if a.excess {
			v.blame(j, "started more nodes than it asked for in attempt %d, at %v", a.number, moment(a.firstStart))
		}
		if i+1 < len(j.attempts) && a.completed() && !j.unclearEnd && !h.resultLost(j, a) && !h.releasedUnawares(j, a, j.attempts[i+1].firstStart) {
			v.blame(j, "completed at %v, and ran again at %v", moment(a.lastEnd), moment(j.attempts[i+1].firstStart))
		}
	}
}
