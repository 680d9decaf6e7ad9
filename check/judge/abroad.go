package judge

import (
	"cmp"
	"fmt"
	"path"
	"slices"

	"tutti/check/record"
)

// A hearing is the record of three partner sites, arranged for the rules.
type hearing struct {
	*Verdict
	*record.Partnership
	byID   map[homeID]*voyage
	byName map[string]*order
	// ending runs from the first call to end a partnership until its answer.
	ending span
}

type homeID struct {
	home string
	id   uint64
}

// A voyage is a job, with the sites that it needs. Its end has no Detail if its home no longer knows it.
type voyage struct {
	*job
	home  string
	sites []string
	// restores are its home's that may have taken it back.
	restores []record.Fault
}

// Partnership applies the rules that hold across sites.
func Partnership(p *record.Partnership) *Verdict {
	h := &hearing{Partnership: p, byID: map[homeID]*voyage{}, byName: map[string]*order{}, Verdict: &Verdict{
		checks: map[*rule]int{}, failures: map[*rule][]string{}, promises: []string{together, exclusive, durable, ranked, truthful, appointments, hosted},
	}}
	calls, notes := 0, 0
	for home, r := range p.Homes {
		h.arrange(home, r)
		calls, notes = calls+len(r.Calls), notes+len(r.Notes)
	}
	h.findEnding()
	for _, v := range h.byID {
		h.judgeRuns(v)
		h.judgeTalks(v)
		h.judgeBills(v)
		h.judgeParting(v)
		h.judgeEnd(v)
		h.judgePromises(v)
		h.judgeConvoy(v)
	}
	for home, r := range p.Homes {
		for i := range r.Calls {
			h.judgeAnswer(home, &r.Calls[i])
			h.judgeHost(home, &r.Calls[i])
		}
		h.check(idle, slices.ContainsFunc(r.Calls, func(call record.Call) bool {
			return call.Op == record.Rest && call.Outcome == record.OK && call.Held+call.Unfree == 0
		}), "%s was not found idle", home)
	}
	h.judgeNodes()
	h.summary = fmt.Sprintf("%d calls, %d jobs, %d scripts, %d faults", calls, len(h.byID), notes, len(p.Faults))
	return h.Verdict
}

func sitesOf(home string, ask *record.Ask) []string {
	sites := []string{home}
	for _, piece := range ask.Pieces {
		sites = append(sites, record.HostOf(piece.Cluster))
	}
	return sites
}

// parted gives the times at which any of some sites was out, or cut from the first. The loss of one replica is neither.
func (h *hearing) parted(sites ...string) (all spans) {
	for _, fault := range h.Faults {
		if fault.Kind != record.Cut && strikes(fault, sites) || slices.ContainsFunc(sites, func(host string) bool { return severs(fault, sites[0], host) }) {
			all = append(all, span{fault.From, fault.To + recovery})
		}
	}
	return union(all)
}

// leaderless gives the times at which any of some sites had just lost its parent's leader. Only such a fault has a note.
func (h *hearing) leaderless(sites []string) (all spans) {
	for _, fault := range h.Faults {
		if slices.Contains(sites, path.Dir(fault.Note)) {
			all = append(all, span{fault.From, min(fault.To, fault.From+failover+recovery)})
		}
	}
	return all
}

// restored reports whether any of some sites was being restored at some time.
func (h *hearing) restored(sites []string, from, to float64) bool {
	return slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return f.Kind == record.Restored && slices.Contains(sites, f.Procs[0]) && f.From <= to && from <= f.To+recovery
	})
}

func (h *hearing) arrange(home string, r *record.Record) {
	slices.SortStableFunc(r.Calls, func(a, b record.Call) int { return cmp.Compare(a.Sent, b.Sent) })
	for i := range r.Calls {
		call := &r.Calls[i]
		if call.Op == record.Submit && h.byName[call.Name] == nil {
			h.byName[call.Name] = &order{Ask: call.Ask, owner: home, calls: map[string][]*record.Call{}, cut: h.parted(sitesOf(home, call.Ask)...)}
		}
		if o := h.byName[call.Name]; o != nil {
			o.calls[call.Op] = append(o.calls[call.Op], call)
			o.acked = o.granted(record.Submit)
		}
	}
	for i := range r.Calls {
		for _, seen := range r.Calls[i].Jobs {
			key, o := homeID{home, seen.ID}, h.byName[seen.Name]
			if o == nil { // It is a guest.
				continue
			} else if h.byID[key] == nil {
				h.byID[key] = &voyage{job: &job{order: o, end: record.Seen{ID: seen.ID}, seenFinished: never}, home: home, sites: sitesOf(home, o.Ask)}
			}
			v := h.byID[key]
			v.noteSeen(&r.Calls[i], seen)
			if seen.Detail != nil {
				v.end, o.jobs = seen, append(o.jobs, v.job)
			}
		}
	}
	// A restored home counts attempts again, so they are told apart by their rendezvous.
	slices.SortFunc(r.Notes, func(a, b record.Note) int { return cmp.Compare(a.Start, b.Start) })
	numbers := map[string]int{}
	for _, note := range r.Notes {
		numbers[note.Rendezvous] = cmp.Or(numbers[note.Rendezvous], len(numbers)+1)
		v := h.byID[homeID{home, note.Job}]
		h.check(known, v != nil || h.restored([]string{home}, note.Start-window, note.Start+cleanup), "a script of %s's job %d ran on %v", home, note.Job, note.Nodes)
		if v != nil {
			note.Attempt, note.Launch = numbers[note.Rendezvous], note.Launch+record.Ahead[home]-record.Ahead[v.sites[1+note.Piece]]
			v.add(&note)
		}
	}
	for _, v := range h.byID {
		for _, f := range h.Faults {
			if v.home == home && f.Kind == record.Restored && f.Procs[0] == home && v.firstSent(record.Submit) < f.From+slack && v.seenFinished > f.From-f.Seconds {
				v.restores = append(v.restores, f)
			}
		}
	}
}

// forgot reports whether what happened to a job at one time may have been undone by another.
func (v *voyage) forgot(at, by float64) bool {
	return slices.ContainsFunc(v.restores, func(f record.Fault) bool { return f.From-f.Seconds <= at && at <= f.To && f.From <= by })
}
