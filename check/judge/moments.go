package judge

import (
	"iter"
	"slices"

	"tutti/check/record"
)

// A moment is the faults that are in force at one time.
type moment struct {
	down map[string]bool
	cuts []record.Fault
}

var restarts = []string{record.Kill, record.Stop, record.Power, record.Die, record.Wipe, record.Rollback, record.Destroy}

// moments goes through the stretches in which no fault begins or ends.
// With waits, a replica that has restarted is down until it has had a second to hear from both of the others.
func moments(faults []record.Fault, waits bool) iter.Seq2[span, moment] {
	var edges []float64
	for _, fault := range faults {
		edges = append(edges, fault.From, fault.To, fault.To+1)
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	return func(yield func(span, moment) bool) {
		recovered := map[string]float64{}
		for i := 1; i < len(edges); i++ {
			s, m := span{edges[i-1], edges[i]}, moment{down: map[string]bool{}}
			for _, fault := range faults {
				if fault.From <= s.from && s.to <= fault.To {
					m.add(fault, recovered)
				}
			}
			if waits {
				m.addWaiting(s, recovered)
			}
			if !yield(s, m) {
				return
			}
		}
	}
}

func (m *moment) add(fault record.Fault, recovered map[string]float64) {
	if fault.Kind == record.Cut {
		m.cuts = append(m.cuts, fault)
	}
	for _, proc := range fault.Procs {
		if slices.Contains(restarts, fault.Kind) {
			m.down[proc], recovered[proc] = true, fault.To+1
		} else if fault.Kind == record.Pause || fault.Kind == record.Freeze {
			m.down[proc] = true
		}
	}
}

func (m *moment) addWaiting(s span, recovered map[string]float64) {
	for _, group := range (record.Layout{Mixed: true}).Schedulers() {
		running := m.running(group)
		for _, replica := range running {
			if s.from < recovered[replica] && m.hearers(running, []string{replica}, 1) < 3 {
				m.down[replica], recovered[replica] = true, s.to+1
			}
		}
	}
}

// strikes reports whether a fault can have stopped or hindered any of some processes.
func strikes(fault record.Fault, procs []string) bool {
	return fault.Kind != record.Clock && fault.Kind != record.Delay &&
		slices.ContainsFunc(slices.Concat(fault.Procs, fault.Others), func(proc string) bool { return slices.Contains(procs, proc) })
}

// severs reports whether a fault cuts two processes apart, in either direction.
func severs(fault record.Fault, a, b string) bool {
	has := slices.Contains[[]string]
	return fault.Kind == record.Cut && (has(fault.Procs, a) && has(fault.Others, b) || has(fault.Procs, b) && has(fault.Others, a))
}

// hearers counts those of some processes that can talk with at least n of others.
func (m *moment) hearers(some, others []string, n int) (count int) {
	for _, a := range some {
		heard := 0
		for _, b := range others {
			if a == b || !m.down[b] && !slices.ContainsFunc(m.cuts, func(cut record.Fault) bool { return severs(cut, a, b) }) {
				heard++
			}
		}
		if heard >= n {
			count++
		}
	}
	return count
}

func (m *moment) running(group string) []string {
	return slices.DeleteFunc(record.Replicas(group), func(replica string) bool { return m.down[replica] })
}

// working lists the replicas that are part of a majority.
func (m *moment) working(group string) []string {
	running := m.running(group)
	return slices.DeleteFunc(m.running(group), func(replica string) bool { return m.hearers([]string{replica}, running, 2) == 0 })
}
