package judge

import (
	"fmt"
	"slices"

	"tutti/check/record"
)

var (
	faithful  = newRule(hosted, "a tunnel gives a piece only what its own partner sent, in order")
	unbroken  = newRule(hosted, "it gives all of that, and only stalls in an outage, unless an agent restarts or a piece is stopped")
	homeBill  = newRule(hosted, "a home charges what a job's scripts used at every site")
	hostBill  = newRule(hosted, "a host charges what a guest's scripts used there")
	dissolved = newRule(hosted, "the end of a partnership ends its workflows within 30 s, and none starts after it")
)

func (h *hearing) judgeTalks(v *voyage) {
	for _, a := range v.attempts {
		reset := !v.completed(a) || slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
			return (f.Kind == record.Kill && strikes(f, v.sites[1:]) || f.Kind == record.Restored && strikes(f, v.sites)) && f.From <= a.to && a.launch <= f.To
		})
		// One that was stalled for most of its time gives up.
		stalled := a.to >= a.from+record.TalkLimit && v.cut.within(a.span) > record.TalkLimit/2
		for _, script := range a.scripts {
			if talk := script.Talk; talk != nil {
				h.check(faithful, talk.Wrong == "", "%v piece %d heard %q after %d lines", v, script.Piece, talk.Wrong, talk.Lines)
				h.check(unbroken, talk.Lines == record.TalkLines || reset || stalled,
					"%v piece %d heard %d lines from %.2f to %.2f: %s", v, script.Piece, talk.Lines, script.Start, script.Last, talk.Error)
			}
		}
	}
}

// judgeBills has no lower bound for a job that a restore met, since that forgets what came after its backup.
func (h *hearing) judgeBills(v *voyage) {
	if v.end.Detail == nil || !record.Finished(v.end.State) {
		return
	}
	forgotten := slices.ContainsFunc(h.Faults, func(f record.Fault) bool {
		return f.Kind == record.Restored && strikes(f, v.sites) &&
			slices.ContainsFunc(v.attempts, func(a *attempt) bool {
				return a.launch <= f.To && f.From-f.Seconds <= v.cut.deadline(max(a.to, v.end.Ended), window)
			})
	})
	judge := func(r *rule, site string, charged float64, hosts []string) {
		least, most := h.used(v, hosts)
		h.check(r, (forgotten || least <= charged) && charged <= most, "%s charged %v %.1f, for %.1f to %.1f", site, v, charged, least, most)
	}
	judge(homeBill, v.home, v.end.NodeSeconds, v.sites)
	for _, host := range record.PartnersOf(v.home) {
		if slices.Contains(v.sites, host) {
			judge(hostBill, host, h.chargedAt(host, fmt.Sprint(v.home, "/", v.end.ID)), []string{host})
		}
	}
}

func (h *hearing) chargedAt(host, name string) (sum float64) {
	for _, call := range h.Homes[host].Calls {
		if call.Op == record.Final && len(call.Jobs) > 0 && call.Jobs[0].Name == name {
			sum += call.Jobs[0].NodeSeconds
		}
	}
	return sum
}

// used bounds a job's node-seconds at some sites. A script's other nodes count until their site can tell them of its end.
func (h *hearing) used(v *voyage, hosts []string) (least, most float64) {
	for i, piece := range v.Pieces {
		host, nodes := v.sites[1+i], float64(piece.Nodes)
		if !slices.Contains(hosts, host) {
			continue
		}
		// A start that left no note was stopped at once.
		most += nodes * 2 * leeway
		for _, a := range v.attempts {
			most += nodes * (h.parted(host).deadline(lastUse(v.job, a, i), leeway) - a.launch + leeway)
			for _, script := range a.scripts {
				if script.Piece == i {
					least += nodes * max(0, script.Last-script.Start-leeway)
				}
			}
		}
	}
	return least, most
}

func (h *hearing) findEnding() {
	h.ending = span{never, never}
	for _, call := range h.Homes[record.Sites[0]].Calls {
		if call.Op == record.End {
			h.ending = span{min(h.ending.from, call.Sent), call.Back}
		}
	}
}

// unpartnered reports whether a job needs the partnership that was ended, and that may have been done by some time.
func (h *hearing) unpartnered(v *voyage, at float64) bool {
	pair := record.Sites[:2]
	return h.ending.from <= at+slack && slices.Contains(pair, v.home) && slices.Contains(v.sites, pair[0]) && slices.Contains(v.sites, pair[1])
}

func (h *hearing) judgeParting(v *voyage) {
	if v.end.Detail == nil || !h.unpartnered(v, min(v.seenFinished, record.Forever)) {
		return
	}
	due := h.ending.to + cleanup
	h.check(dissolved, v.overBy(due) && !slices.ContainsFunc(v.attempts, func(a *attempt) bool { return a.to > due || a.launch > h.ending.to+window }),
		"%v lost its partner at %.2f, and was %s at %.2f", v, h.ending.to, v.end.State, v.end.Ended)
}
