package audit

import (
	"cmp"
	"slices"

	"tutti/internal/lab/record"
)

// mostPreemptions is how often a job may be preempted. It is less once the runs that it has lost add up to its limit.
const mostPreemptions = 10

func (j *job) isUrgent() bool { return j.submit != nil && j.submit.Urgent }

func (j *job) isPreemptible() bool { return j.submit != nil && j.submit.Preemptible }

// mayEvict reports whether others may be preempted for the job.
func (j *job) mayEvict() bool { return j.isUrgent() || j.isReserved() }

// preemptedAt returns when the first of an attempt's runs was told so, or never.
func (a *attempt) preemptedAt() float64 {
	told := never
	for _, run := range a.runs {
		if run.Outcome == record.Preempted {
			told = min(told, or(run.Told, endOf(run)))
		}
	}
	return told
}

// yieldsBy reports whether a preemptible job's attempt may have been told to stop by some time. A plan then counts it only for its grace.
func (j *job) yieldsBy(a *attempt, at float64) bool {
	return j.isPreemptible() && slices.ContainsFunc(a.runs, func(run *record.Run) bool { return or(run.Told, endOf(run)) <= at })
}

// stillYields is yieldsBy for an attempt whose grace outlasts the record, which therefore lacks its outcome.
func (j *job) stillYields(a *attempt, at float64) bool {
	return j.isPreemptible() && slices.ContainsFunc(a.runs, func(run *record.Run) bool { return run.End == nil && or(run.Told, never) <= at })
}

// leastRate is the least share of a job's node-seconds that fair-share counts.
func (h *history) leastRate(j *job) float64 {
	if j.isPreemptible() && h.Site != nil {
		return h.Site.PreemptibleRate
	}
	return 1
}

// checkPreemptions checks that only a job which agreed is preempted, with its grace, not too often, and only for one whose holds
// are all committed. It also checks the accounts' rights, and returns how many attempts were preempted.
func (h *history) checkPreemptions(v *Verdict) (count int) {
	evictors := slices.DeleteFunc(slices.Clone(h.jobs), func(j *job) bool { return !j.mayEvict() })
	evicted := map[*job]float64{}
	for _, j := range h.jobs {
		var lost float64
		for _, a := range j.attempts {
			told := a.preemptedAt()
			if told == never || !j.described() {
				continue
			}
			count++
			causes := slices.DeleteFunc(slices.Clone(evictors), func(u *job) bool { return !h.mayHaveEvicted(u, j, a) })
			switch {
			case !j.isPreemptible():
				v.blame(j, "was preempted at %v, though it had not agreed to that", moment(told))
			case len(causes) == 0:
				v.blame(j, "was preempted at %v, though no job that may evict had all its holds committed", moment(told))
			case lost >= j.longest()-blur:
				v.blame(j, "was preempted at %v, though it had lost enough runs that way already", moment(told))
			case len(causes) == 1:
				evicted[causes[0]] = told
			}
			if !h.faults.during(a.firstStart-cleanUp, a.lastEnd+lag, down|cut|silent|nodeLost, j.groups()) {
				lost += max(j.shortest(nil)/mostPreemptions, told-a.lastStart-lag)
				h.checkGrace(v, j, a)
			}
		}
	}
	h.checkRights(v, evictors, evicted)
	return count
}

// mayHaveEvicted reports whether all of u's holds for some start were committed by the time that an attempt was told,
// and one of them may then have stood beside it.
func (h *history) mayHaveEvicted(u, victim *job, a *attempt) bool {
	told := a.preemptedAt()
	return slices.ContainsFunc(u.promises, func(p *record.Promise) bool {
		beside := false
		for _, hold := range u.holds {
			if p.At > told+blur || hold.Attempt != p.Attempt || hold.Revision != p.Revision {
				continue
			}
			// A leader that fails may not have told of a commit which it saved.
			committed := or(hold.Committed, never)
			if hold.Committed == nil && h.faults.during(hold.Placed, told, down, []string{hold.Cluster}) {
				committed = hold.Placed
			}
			if committed > told+blur {
				return false
			}
			beside = beside || slices.ContainsFunc(a.runs, func(run *record.Run) bool {
				return run.Cluster == hold.Cluster && a.firstStart <= or(hold.Released, never) &&
					told <= h.faults.on(a.runs...).keeping(run).deadline(or(hold.Released, never), lag, down|cut|silent, victim.groups())
			})
		}
		return beside
	})
}

// evictedLate reports whether a victim's grace outlasted a promised start, because outages had kept the order to stop it
// from being given ever since that was due. A failover is too short for that.
func (h *history) evictedLate(j *job, p *record.Promise) bool {
	if !j.mayEvict() {
		return false
	}
	holds := slices.DeleteFunc(slices.Clone(j.holds), func(hold *record.Hold) bool { return hold.Attempt != p.Attempt || hold.Revision != p.Revision })
	committed := p.At
	for _, hold := range holds {
		committed = max(committed, or(hold.Committed, p.Start))
	}
	return slices.ContainsFunc(holds, func(hold *record.Hold) bool {
		// A cluster that has had leave to evict needs nobody else.
		harm, groups := down, []string{hold.Cluster}
		if h.faults.during(p.At, committed+lag, down|cut, j.groups()) {
			harm, groups = down|cut, j.groups()
		}
		return slices.ContainsFunc(h.Runs, func(run record.Run) bool {
			told, over := or(run.Told, never), endOf(&run)-hold.From
			if run.Outcome != record.Preempted || run.Cluster != hold.Cluster || told <= p.At || told > p.Start+window || over <= armAhead {
				return false
			}
			return h.faults.butFailovers().during(p.At, told, harm, groups) && h.faults.lasted(told-max(p.At, told-over), told, told, harm, groups)
		})
	})
}

// checkGrace takes an attempt that was preempted with no fault near it.
func (h *history) checkGrace(v *Verdict, j *job, a *attempt) {
	for _, run := range a.runs {
		if run.Outcome != record.Preempted || run.Told == nil || run.End == nil {
			continue
		}
		if had, due := *run.End-*run.Told, or(j.submit.Grace, 0); had < due-due/100-blur && h.usesGrace(run) || had > or(j.submit.Grace, grace)+lag {
			v.blame(j, "was preempted at %v, and had %.1f s to stop, not its grace", moment(*run.Told), had)
		} else if *run.Told > a.preemptedAt()+lag {
			v.blame(j, "was preempted at %v, but a part of it was told only at %v", moment(a.preemptedAt()), moment(*run.Told))
		}
	}
}

// checkRights checks that no urgent job was taken beyond its account's right. Evicted has a time by which some had surely preempted others.
func (h *history) checkRights(v *Verdict, jobs []*job, evicted map[*job]float64) {
	jobs = slices.DeleteFunc(jobs, func(j *job) bool { return !j.isUrgent() || !j.acknowledged() || h.Site == nil })
	for _, j := range jobs {
		var inUse float64
		for _, other := range jobs {
			until := other.mayEnd()
			if told, has := evicted[other]; has && other.final == record.Cancelled && told < other.cancelSent() &&
				!h.faults.during(told-lag, other.cancelled(), down|cut, other.groups()) {
				until = other.cancelSent() + other.shortest(nil)
			}
			together := other == j || other.submit.Array != "" && other.submit.Array == j.submit.Array
			if together || other.submit.Account == j.submit.Account && other.submit.Home == j.submit.Home && other.submit.Replied < j.sent() && until > j.submit.Replied+lag {
				inUse += other.asksFor()
			}
		}
		if right := h.Site.UrgentNodeHours[j.submit.Account]; j.submit.Account != "" && inUse > right*3600+blur {
			v.blame(j, "was taken as urgent at %v, with which its account had %.6g node-hours in use of a right of %.6g", moment(j.submit.Replied), inUse/3600, right)
		}
	}
}

// asksFor returns the job's nodes times its limit, as it would first choose them.
func (j *job) asksFor() (nodeSeconds float64) {
	for _, piece := range j.submit.Pieces {
		nodeSeconds += float64(piece.Nodes) * cmp.Or(piece.Limit, j.submit.Limit)
	}
	return nodeSeconds
}
