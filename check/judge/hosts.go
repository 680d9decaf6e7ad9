package judge

import (
	"slices"
	"strings"

	"tutti/check/record"
)

const hosted = "Partners"

var (
	inQuota     = newRule(hosted, "a home's promised and running parts, and what a host counts, stay within the quota")
	quotaBack   = newRule(hosted, "a host counts only parts that were unfinished within 30 s")
	endsRightly = newRule(hosted, "a job ends as its scripts did, or by its cancel, or for a quota that it would have passed")
	noStrangers = newRule(hosted, "a user who is in no offer is refused")
	private     = newRule(hosted, "no site can read of a partner's job that does not name it")
	isolated    = newRule(hosted, "a site that has been cut off for 30 s holds nothing")
	onlyAway    = newRule(hosted, "a job is unknown only while one of its sites is away, or has lost a leader")
	visited     = newRule(hosted, "exec and output reach the right job from home, and never as root")
)

func nodesAt(host string, ask *record.Ask) (nodes int) {
	for _, piece := range ask.Pieces {
		if record.HostOf(piece.Cluster) == host {
			nodes += piece.Nodes
		}
	}
	return nodes
}

// mayCount is the most that a home's parts can count for at a host, at some time.
func (h *hearing) mayCount(home, host string, at float64) (nodes int) {
	for _, o := range h.byName {
		if o.owner != home || o.firstSent(record.Submit) > at {
			continue
		}
		// One that is gone was unfinished until the next restore.
		counts := len(o.jobs) == 0 && !h.restored([]string{home}, o.firstSent(record.Submit), at-cleanup) || len(o.jobs) == 0 && o.cut.touch(at-cleanup, at)
		if counts || len(o.jobs) > 0 && (!record.Finished(o.jobs[0].end.State) || at <= o.cut.passed(o.jobs[0].end.Ended)+cleanup) {
			nodes += nodesAt(host, o.Ask)
		}
	}
	return nodes
}

func (h *hearing) overQuota(v *voyage) bool {
	return strings.Contains(v.end.Reason, "quota") && slices.ContainsFunc(v.sites, func(host string) bool {
		return host != v.home && h.mayCount(v.home, host, v.end.Ended+slack) > record.PartnerQuota
	})
}

// leftHost reports whether all of a running workflow's scripts and tasks at a host had ended by a call's answer. Its part there then counts for nothing.
func leftHost(v *voyage, host string, call *record.Call) bool {
	if v == nil {
		return false
	}
	// An attempt is shown as running a moment before its first note.
	var latest *attempt
	for _, a := range v.attempts {
		if a.from <= call.Back+1 && (latest == nil || a.from > latest.from) {
			latest = a
		}
	}
	for i, piece := range v.Pieces {
		ended := func(script *record.Note) bool { return script.Piece == i && (script.Exit != nil || script.Term != 0) }
		lives := func(note *record.Note) bool { return note.Piece == i && note.Last > call.Back }
		if record.HostOf(piece.Cluster) == host && (latest == nil || !slices.ContainsFunc(latest.scripts, ended) || slices.ContainsFunc(latest.notes(), lives)) {
			return false
		}
	}
	return true
}

func (h *hearing) judgeHost(site string, call *record.Call) {
	switch {
	case call.Op == record.Intrude:
		h.check(noStrangers, call.Outcome != record.OK, "%s took a stranger's job at %.2f", site, call.Sent)
	case call.Op == record.Exec || call.Op == record.Output:
		h.judgeVisit(h.byID[homeID{site, call.ID}], call)
	case call.Op == record.Pry:
		h.check(private, !slices.ContainsFunc(strings.Fields(call.Said), func(name string) bool { return h.byName[name] == nil || nodesAt(site, h.byName[name].Ask) == 0 }),
			"%s read of %s at %.2f", site, call.Said, call.Sent)
	case call.Outcome != record.OK:
	case call.Op == record.Partners:
		counted := int(call.NodeSeconds / 3600)
		h.check(inQuota, counted <= record.PartnerQuota, "%s counted %d for %s at %.2f", site, counted, call.Name, call.Sent)
		most := max(h.mayCount(call.Name, site, call.Sent), h.mayCount(call.Name, site, call.Back))
		h.check(quotaBack, counted <= most, "%s counted %d for %s at %.2f, which had %d", site, counted, call.Name, call.Sent, most)
	case call.Op == record.Queue:
		for _, host := range record.PartnersOf(site) {
			nodes := 0
			for _, seen := range call.Jobs {
				if o := h.byName[seen.Name]; o != nil && (seen.State == record.Promised || seen.State == record.Running && !leftHost(h.byID[homeID{site, seen.ID}], host, call)) {
					nodes += nodesAt(host, o.Ask)
				}
			}
			h.check(inQuota, nodes <= record.PartnerQuota, "%s had %d at %s at %.2f", site, nodes, host, call.Sent)
		}
	case call.Op == record.Status:
		for _, f := range h.Faults {
			if len(f.Others) == 2 && f.Procs[0] == site && f.From+cleanup < call.Sent && call.Back < f.To {
				h.check(isolated, call.Held == 0, "%s had %d holds at %.2f", site, call.Held, call.Sent)
			}
		}
	}
}

func (h *hearing) judgeVisit(v *voyage, call *record.Call) {
	word, account, _ := strings.Cut(call.Said, " ")
	right := account != "root" && slices.ContainsFunc(v.attempts, func(a *attempt) bool { return a.scripts[0].Rendezvous == word })
	due := !v.cut.touch(call.Sent, call.Back) && slices.ContainsFunc(v.attempts, func(a *attempt) bool { return a.from < call.Sent && call.Sent+failover+1 < a.to })
	h.check(visited, right || call.Said == "" && !due, "%s of %v at %.2f gave %q: %s", call.Op, v, call.Sent, call.Said, call.Error)
}
