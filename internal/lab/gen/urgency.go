package gen

import (
	"errors"
	"slices"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

// graces are those that preemptible jobs ask for. Zero stands for the usual one.
var graces = []float64{0, 10, 30, 30, 60, 60}

// makePreemptible draws nothing for a share of zero, so that a seed keeps its trace.
func (g *generator) makePreemptible() {
	for _, l := range g.jobs {
		if l.Preemptible = g.Preemptible > 0 && !l.Book && g.chance(g.Preemptible); l.Preemptible {
			if grace := graces[g.IntN(len(graces))]; grace > 0 {
				l.Grace = new(milli(min(grace/g.Compress, g.site.Policy.MaxGrace.Seconds())))
			}
		}
	}
}

// addUrgent has the accounts that may do so submit urgent workflows of up to an hour, of which one in five is wide.
// It returns the faults that strike them on their way.
func (g *generator) addUrgent() (faults []*trace.Line, _ error) {
	if g.UrgentStarts == 0 {
		return nil, nil
	}
	accounts := slices.DeleteFunc(slices.Clone(g.site.Accounts), func(a site.Account) bool { return a.UrgentNodeHours == 0 })
	if len(accounts) == 0 {
		return nil, errors.New("urgent starts need a site with an account that has urgent_node_hours")
	}
	const outage, rest = 10, 60
	for at := range g.arrivals(g.UrgentStarts, g.stop) {
		s := g.ordinary(g.largest)
		if len(g.pools) > 1 && g.chance(0.2) {
			s = g.wide(512, 64)
		} else if len(g.pools) > 1 {
			s = g.workflow()
		}
		s.limit = min(s.limit, 3600)
		l := g.add(s, at, g.pick(g.arriving))
		l.Urgent = true
		g.giveTo(accounts[g.IntN(len(accounts))], l)
		if g.UrgentKills && (faults == nil || at > faults[len(faults)-1].At+outage+rest) {
			targets := []string{g.site.ParentNames()[0], s.pieces[0].Cluster, s.pieces[len(s.pieces)-1].Cluster}
			faults = append(faults, &trace.Line{At: milli(at + g.spread(0.001, 60)), Fault: trace.Kill, Target: targets[g.IntN(3)], Who: trace.Leader, For: outage})
		}
	}
	return faults, nil
}
