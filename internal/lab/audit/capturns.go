package audit

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// mostJudgedByUsage is how many jobs a record may have, for its capped users to be compared.
const mostJudgedByUsage = 400

// lighter reports whether fair-share and age put a job before another user's of its account, throughout some time.
func (h *history) lighter(j, other *job, cluster string, from, until float64) bool {
	ours, theirs := j.submit, other.submit
	if len(h.jobs) > mostJudgedByUsage || ours.ChargedTo == "" || ours.ChargedTo != theirs.ChargedTo ||
		h.faults.during(-never, until+lag, down|cut|silent|nodeLost, nil) {
		return false
	}
	var most, least float64
	for _, k := range h.jobs {
		switch {
		case !k.described():
			return false
		case k == j || k.submit.ChargedTo != ours.ChargedTo:
		case k.submit.User == theirs.User && !j.workflow && !other.workflow:
			least += h.surelyUsed(k, cluster, from, min(until, h.closed))
		case k.submit.User == ours.User && (k.workflow || k.sent() <= ours.Replied || k.turn() <= until+lag || slices.Max(k.priorities(-never, never)) > int64(ours.Priority)):
			for _, want := range k.wants() {
				most += k.nodesOn(want.cluster) * (k.longest() + k.extraGrace() + k.submit.LongestStageIn() + padding) * float64(max(1, len(k.attempts)))
			}
			if k.mayEvict() {
				return false // It pays for its victims too.
			}
		}
	}
	return most/ours.Shares < least/theirs.Shares || most == 0 && len(j.attempts) <= 1 && ours.Replied < other.sent()
}

// surelyUsed returns the least that a job counts against its owner on a cluster, throughout some time.
func (h *history) surelyUsed(j *job, cluster string, from, until float64) (nodeSeconds float64) {
	for _, a := range j.attempts {
		if a.lastStart < from-lag && !j.isPreemptible() && !j.isReserved() && h.Site.HalfLife > 0 {
			light, _ := h.portions(cluster, j, a)
			ran := min(min(a.firstEnd, h.closed)-a.lastStart, j.shortest(nil)) - lag
			nodeSeconds += light * float64(a.nodesOn(cluster)) * max(0, ran) * math.Exp2((a.lastStart-until-2*decayStep)/h.Site.HalfLife)
		}
	}
	return nodeSeconds
}

// checkTurnsUnderCaps looks for a job that started while one that had the turn waited for the same nodes, under the same caps.
// It returns how many pairs it judged.
func (h *history) checkTurnsUnderCaps(v *Verdict) (judged int) {
	if len(h.jobs) > mostJudgedByUsage || len(h.Upkeep) > 0 {
		return 0
	}
	capped := slices.DeleteFunc(slices.Clone(h.jobs), func(j *job) bool { return !j.mayBeCapped() || !j.described() })
	plain := slices.DeleteFunc(slices.Clone(capped), func(j *job) bool {
		return !j.acknowledged() || j.workflow || j.uncoupled || j.chooses() || j.isPreemptible() || len(j.updates) > 0 || j.submit.Begin != nil
	})
	for _, low := range plain {
		now := low.turn()
		// A job that begins later holds back only those that come after it.
		if now == never || slices.ContainsFunc(capped, func(j *job) bool { return j.sent() < now && or(j.submit.Begin, -never) > now }) {
			continue
		}
		for _, high := range plain {
			waits := h.ungated(high) < now-lag && min(high.turn(), high.cancelSent(), high.mayFail, high.lastStart(), h.closed) > now+lag
			if !waits || !maps.Equal(high.submit.Caps, low.submit.Caps) || high.longest()+high.extraGrace() > low.longest()+low.extraGrace() ||
				fmt.Sprint(high.submit.Pieces) != fmt.Sprint(low.submit.Pieces) || h.maybeSent(high, now) {
				continue
			}
			judged++
			ours, theirs := high.submit, low.submit
			if ours.Priority > theirs.Priority || ours.Priority == theirs.Priority && ours.User != theirs.User && h.lighter(high, low, ours.Pieces[0].Cluster, now, now) {
				v.blame(low, "started at %v, though %q had the turn under their cap", moment(now), high.id)
				break
			}
		}
	}
	return judged
}
