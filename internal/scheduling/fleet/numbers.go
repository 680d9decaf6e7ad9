package fleet

import (
	"slices"

	"tutti/internal/contract/rows"
)

// A node keeps the number under which it has staged in, through replacements.

// numberOldRun gives one of formats 1 to 6 the numbers that its script sees.
func (f *Fleet) numberOldRun(r *Run) {
	if r.row.Numbered != nil || !r.row.Scripted || !r.stagesRecruits() || r.Status.Started == 0 || r.over() {
		return
	}
	r.row.Numbered = f.nodesIn(r)
	for _, v := range r.openVacancies() {
		r.row.Numbered = append(r.row.Numbered, v.Node)
	}
	for _, s := range r.shares {
		if s.waitsToReplace() && !s.hasLeft() {
			r.row.Numbered = append(r.row.Numbered, *s.row.Recruit.Replaces)
		}
	}
	r.row.Numbered = slices.DeleteFunc(r.row.Numbered, func(n int32) bool { return n < 0 })
	f.save(r)
}

// keepNumbers saves those that recruits have inherited, once they have started.
func (f *Fleet) keepNumbers(r *Run) {
	for _, s := range r.shares {
		if r.row.Numbered != nil && s.row.Recruit != nil && !s.joining() && !s.hasLeft() && !slices.Contains(r.row.Numbered, s.row.Nodes[0]) {
			s.inheritNumber(r.row.Numbered)
			f.save(r)
		}
	}
}

// vacancyFor returns the lost node that a free one is to replace. It takes the place of the first of some open vacancies, and may reorder them.
// One that is itself among the lost replaces itself, or it would have two numbers. Any other recruit for it keeps its number under the first's name.
func (f *Fleet) vacancyFor(r *Run, node int32, open []*rows.FleetVacancy) int32 {
	first := open[0].Node
	own, other := slices.Index(r.row.Numbered, node), slices.Index(r.row.Numbered, first)
	if own < 0 || other < 0 {
		return first
	}
	if i := slices.IndexFunc(open, func(v *rows.FleetVacancy) bool { return v.Node == node }); i >= 0 {
		open[0], open[i] = open[i], open[0]
		return node
	}
	for _, s := range r.shares {
		if s.joining() && s.row.Leave != leftLost && s.row.Recruit.Replaces != nil && *s.row.Recruit.Replaces == node {
			s.row.Recruit.Replaces, r.row.Numbered[own], r.row.Numbered[other] = &first, first, node
			if own == 0 || other == 0 {
				r.row.LeadNode = r.row.Numbered[0]
			}
			f.saveShare(s)
			f.save(r)
			return node
		}
	}
	return first
}
