package judge

import (
	"cmp"
	"math"
	"slices"

	"tutti/check/record"
)

var (
	onceAbroad = newRule(exclusive, "a job that has completed at partners' sites runs again only after a restore")
	inFile     = newRule(ranked, "a home's like workflows start in their order at its partners' sites")
	avoids     = newRule(appointments, "an answer takes under 2 s, whatever befalls the sites that its job avoids")
)

func (h *hearing) judgeRuns(v *voyage) {
	for i, a := range v.attempts {
		ran := map[int]bool{}
		for _, script := range a.scripts {
			h.check(oneAttempt, !ran[script.Piece], "%v started piece %d twice", v, script.Piece)
			ran[script.Piece] = true
			if v.Workflow() {
				// A start that is due at once is agreed after its T, though before its first script.
				promised := v.end.Detail == nil || v.forgot(a.from, never) || v.forgot(a.launch-arming, never) ||
					slices.ContainsFunc(v.end.History, func(e record.Event) bool { return math.Abs(e.T-script.Launch) < slack })
				h.check(nearT, promised && math.Abs(script.Start-a.launch) <= window, "%v piece %d started at %.2f, told T=%.2f", v, script.Piece, script.Start, script.Launch)
			}
		}
		if !v.whole(a) {
			h.check(loneDies, a.to <= a.launch+cleanup, "%v was alone from %.2f to %.2f", v, a.launch, a.to)
		}
		if end := v.badNews(a); end != never {
			h.check(partners, a.to <= v.cut.passed(end)+cleanup, "%v had to stop from %.2f, and ran until %.2f", v, end, a.to)
		}
		if i > 0 {
			before := v.attempts[i-1]
			h.check(oneAttempt, before.to <= a.from, "%v ran until %.2f, and again from %.2f", v, before.to, a.from)
		}
		if v.completed(a) {
			h.check(onceAbroad, i == len(v.attempts)-1 || v.forgot(a.to, never) || h.restored(v.sites, a.from, v.cut.deadline(a.to, window)),
				"%v completed at %.2f, and ran again", v, a.to)
		}
	}
}

// badNews is when an attempt first had cause to stop.
func (v *voyage) badNews(a *attempt) float64 {
	at := never
	if cancelled := v.granted(record.Cancel); !v.forgot(cancelled, never) {
		at = cancelled
	}
	for _, script := range a.scripts {
		if script.Exit == nil || *script.Exit != 0 {
			at = min(at, script.Last)
		}
	}
	for _, f := range v.restores {
		if a.from < f.From {
			at = min(at, f.From)
		}
	}
	return at
}

func (h *hearing) judgeNodes() {
	tenants := map[string][]record.Note{}
	for _, r := range h.Homes {
		for _, note := range r.Notes {
			for _, node := range note.Nodes {
				tenants[node] = append(tenants[node], note)
			}
		}
	}
	for node, all := range tenants {
		slices.SortFunc(all, func(a, b record.Note) int { return cmp.Compare(a.Start, b.Start) })
		for i, next := range all[1:] {
			h.check(oneJob, all[i].Last <= next.Start, "%s had job %d until %.2f, and job %d from %.2f", node, all[i].Job, all[i].Last, next.Job, next.Start)
		}
	}
}

func (h *hearing) judgeEnd(v *voyage) {
	h.check(survives, v.end.Detail != nil || v.forgot(v.acked, never) || v.forgot(v.firstSent(record.Submit), never), "%v is gone", v)
	if v.end.Detail == nil {
		return
	}
	h.check(oneByKey, len(v.jobs) == 1, "%s made %d jobs", v.Name, len(v.jobs))
	h.check(finishes, record.Finished(v.end.State), "%v is still %s: %s", v, v.end.State, v.end.Reason)
	right := false
	switch v.end.State {
	case record.Completed:
		right = len(v.attempts) > 0 && v.completed(v.attempts[len(v.attempts)-1])
	case record.Cancelled:
		right = v.firstSent(record.Cancel) <= v.end.Ended+slack || h.unpartnered(v, v.end.Ended)
	case record.Failed:
		right = len(v.attempts) > 0 && v.end.Exit != 0 && v.end.Exit == v.Pieces[0].Act.Exit || h.overQuota(v) ||
			len(v.attempts) == 0 && h.unpartnered(v, v.end.Submitted)
	}
	h.check(endsRightly, right, "%v is %s: %s", v, v.end.State, v.end.Reason)
}

func (h *hearing) judgePromises(v *voyage) {
	if v.end.Detail == nil {
		return
	}
	events := append(slices.Clone(v.end.History), record.Event{At: never})
	for i, promise := range events {
		if promise.T == 0 || events[i+1].T != 0 && events[i+1].T <= promise.T {
			continue
		}
		lostAt := min(promise.T, events[i+1].At)
		met := slices.ContainsFunc(v.attempts, func(a *attempt) bool { return v.whole(a) && math.Abs(a.launch-promise.T) < slack })
		excused := v.withdrawn(promise, lostAt) || h.unpartnered(v, lostAt) || h.restored(v.sites, promise.At, max(lostAt, min(events[i+1].At, promise.T+cleanup))) ||
			lostAt >= promise.T-arming-slack && v.cut.touch(promise.T-arming, promise.T+window) || v.cut.longer(linkLease).touch(lostAt, lostAt)
		h.check(kept, met || excused || v.wentBack(promise, events[i+1:]),
			"%v was promised T=%.2f at %.2f, and then at %.2f: %s", v, promise.T, promise.At, events[i+1].At, events[i+1].Text)
	}
}

func (h *hearing) judgeConvoy(v *voyage) {
	if v.Round == 0 || len(v.attempts) == 0 {
		return
	}
	for _, next := range h.byID {
		if next.home == v.home && next.Round == v.Round && next.Place == v.Place+1 && len(next.attempts) > 0 && !v.cut.touch(v.firstSent(record.Submit), v.attempts[0].from) {
			h.check(inFile, v.attempts[0].from < next.attempts[0].from, "%v started before %v", next, v)
		}
	}
}

func (h *hearing) judgeAnswer(home string, call *record.Call) {
	if o := h.byName[call.Name]; o != nil && call.Via == record.Go && call.Patience > failover {
		h.check(avoids, call.Back-call.Sent < failover || o.cut.touch(call.Sent, call.Back), "%s of %s at %.2f took %.2f s: %s", call.Op, o.Name, call.Sent, call.Back-call.Sent, call.Error)
	}
	if v := h.byID[homeID{home, call.ID}]; v != nil {
		h.check(found, call.Code != "not_found" || v.end.Detail == nil && len(v.restores) > 0 && v.restores[0].From < call.Back, "%v at %.2f: %s", v, call.Sent, call.Error)
	}
	listed := map[uint64]bool{}
	for _, seen := range call.Jobs {
		listed[seen.ID] = true
		if v := h.byID[homeID{home, seen.ID}]; v != nil {
			h.judgeSeen(call, seen, v)
		}
	}
	if call.Op != record.Queue || call.Outcome != record.OK {
		return
	}
	for _, v := range h.byID {
		if v.home == home && v.end.Detail != nil && v.acked < call.Sent && !v.overBy(call.Back) && !v.forgot(call.Back, never) {
			h.check(wholeQueue, listed[v.end.ID], "the listing at %.2f lacks %v", call.Sent, v)
		}
	}
}

func (h *hearing) judgeSeen(call *record.Call, seen record.Seen, v *voyage) {
	says := func(r *rule, ok bool) {
		h.check(r, ok, "%v was %s from %.2f to %.2f, by %s", v, seen.State, call.Sent, call.Back, call.Op)
	}
	says(oneByID, seen.Name == v.Name)
	if v.seenFinished < call.Sent && !v.forgot(v.seenFinished, never) {
		says(staysOver, seen.State == v.end.State)
	}
	if cancelled := v.granted(record.Cancel); cancelled < call.Sent && !v.forgot(cancelled, call.Back) {
		says(sticks, record.Finished(seen.State))
	}
	some := func(test func(*attempt) bool) bool { return slices.ContainsFunc(v.attempts, test) }
	switch seen.State {
	case record.Completed:
		says(notEarly, some(func(a *attempt) bool { return v.completed(a) && a.scriptsOverBy(call.Back) }))
	case record.Running:
		// A cancel or a fault may meet a start before it has left a note.
		says(reallyRuns, some(func(a *attempt) bool { return a.launch-slack <= call.Back && call.Sent <= a.to+window }) ||
			math.Abs(v.firstSent(record.Cancel)-call.Back) < 1 || v.cut.onsets(window).touch(call.Sent, call.Back+1))
	case record.Unsure:
		says(onlyAway, union(v.cut, h.leaderless(v.sites)).touch(call.Sent-window, call.Back))
	case record.Promised:
		says(realT, call.Sent <= seen.T+doubt+slack && (v.end.Detail == nil || v.forgot(call.Back, never) ||
			slices.ContainsFunc(v.end.History, func(e record.Event) bool { return sameT(e.T, seen.T) })))
		fallthrough
	case record.Pending, record.Waiting:
		says(reallyQueued, !some(func(a *attempt) bool {
			return a.launch+doubt+slack < call.Sent && call.Back < a.to-blur && !h.restored(v.sites[:1], a.launch-arming, call.Back)
		}))
	}
}
