package report

import (
	"slices"

	"tutti/internal/lab/trace"
)

// failoverSeconds is how long after a fault a submission counts against it.
const failoverSeconds = 8

// A Failover is a fault that struck a leader, as the submissions which need that
// scheduler saw it.
type Failover struct {
	At          Seconds `json:"at"`
	Fault       string  `json:"fault"`
	Target      string  `json:"target"`
	Submissions int     `json:"submissions"`
	Slowest     Seconds `json:"slowest"`
}

func (r *run) failovers() (all []Failover) {
	for _, fault := range r.Faults {
		if fault.Who != trace.Leader {
			continue
		}
		f := Failover{At: Seconds(fault.At), Fault: fault.Fault, Target: fault.Target}
		for _, s := range r.Submits {
			if s.Due < 0 || s.Replied < fault.At || s.Due > fault.At+failoverSeconds {
				continue
			}
			onTarget := func(p trace.Piece) bool { return p.Cluster == f.Target }
			if (f.Target == trace.Parent || f.Target == s.Home) && trace.ForParent(s.Pieces) || slices.ContainsFunc(s.Pieces, onTarget) {
				f.Submissions, f.Slowest = f.Submissions+1, max(f.Slowest, Seconds(took(s.Due, s.Replied, s.Answer)))
			}
		}
		all = append(all, f)
	}
	return all
}

func (s *Summary) failoverTable() *table {
	t := &table{Title: "Faults that struck a leader"}
	t.add("scheduler", "fault", "at", "submissions that needed it", "slowest")
	for _, f := range s.Failovers {
		t.add(f.Target, f.Fault, f.At, f.Submissions, f.Slowest)
	}
	return t
}
