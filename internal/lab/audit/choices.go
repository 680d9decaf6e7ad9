package audit

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// chooses reports whether the job left the site a choice of nodes.
func (j *job) chooses() bool {
	return j.described() && !j.uncoupled && trace.HasChoice(j.submit.Pieces)
}

// options returns what one of the job's pieces may run as, each with its limit and its most nodes.
func (j *job) options(piece int) []trace.Piece {
	options := j.submit.Pieces[piece].Options()
	for i := range options {
		options[i].Limit, options[i].MaxNodes = cmp.Or(options[i].Limit, j.submit.Limit), max(options[i].MaxNodes, options[i].Nodes)
	}
	if j.uncoupled {
		options[0].MaxNodes = options[0].Nodes
		return options[:1]
	}
	return options
}

// combinations lists each way to take one option of every piece.
func (j *job) combinations() [][]trace.Piece {
	all := [][]trace.Piece{nil}
	for piece := range j.submit.Pieces {
		var longer [][]trace.Piece
		for _, before := range all {
			for _, option := range j.options(piece) {
				longer = append(longer, append(slices.Clip(before), option))
			}
		}
		all = longer
	}
	return all
}

// mostOn returns the most nodes that a job with a choice could have on a cluster.
func (j *job) mostOn(cluster string) (nodes int32) {
	for piece := range j.submit.Pieces {
		var most int32
		for _, option := range j.options(piece) {
			if option.Cluster == cluster {
				most = max(most, option.MaxNodes)
			}
		}
		nodes += most
	}
	return nodes
}

// limits bounds the time limit of a run of the job, or of any if run is nil.
func (j *job) limits(run *record.Run) (shortest, longest float64) {
	if !slices.ContainsFunc(j.submit.Pieces, func(p trace.Piece) bool { return p.Limit != 0 || p.Or != nil }) {
		limits := append(j.newLimits(), j.submit.Limit)
		return slices.Min(limits), slices.Max(limits)
	}
	shortest = never
	for piece := range j.submit.Pieces {
		for _, option := range j.options(piece) {
			if run == nil || option.Cluster == run.Cluster && (run.Piece == nil || *run.Piece == piece) {
				shortest, longest = min(shortest, option.Limit), max(longest, option.Limit)
			}
		}
	}
	return min(shortest, longest), longest
}

func (j *job) shortest(run *record.Run) float64 {
	shortest, _ := j.limits(run)
	return shortest
}

func (j *job) longest() float64 {
	_, longest := j.limits(nil)
	return longest
}

func (a *attempt) nodesOn(cluster string) (nodes int) {
	for _, run := range a.runs {
		if run.Cluster == cluster && run.Replaces == "" {
			nodes += nodesOf(run)
		}
	}
	return nodes
}

// takes reports whether a combination could have so many nodes on each cluster. If whole is not
// set, some may be missing.
func (j *job) takes(combination []trace.Piece, nodesOn func(cluster string) int, whole bool) bool {
	return !slices.ContainsFunc(j.wants(), func(s share) bool {
		var least, most int
		for _, option := range combination {
			if option.Cluster == s.cluster {
				least, most = least+int(option.Nodes), most+int(option.MaxNodes)
			}
		}
		return nodesOn(s.cluster) > most || whole && nodesOn(s.cluster) < least
	})
}

func (j *job) couldTake(nodesOn func(cluster string) int, whole bool) bool {
	return slices.ContainsFunc(j.combinations(), func(c []trace.Piece) bool { return j.takes(c, nodesOn, whole) })
}

// heldAt returns the nodes of each cluster that one revision of an attempt held.
func (j *job) heldAt(attempt, revision uint32) func(cluster string) int {
	return func(cluster string) (nodes int) {
		for _, hold := range j.holds {
			if hold.Cluster == cluster && hold.Attempt == attempt && hold.Revision == revision {
				nodes = max(nodes, int(hold.Count))
			}
		}
		return nodes
	}
}

// chosenBy returns the nodes of each cluster that a promise says were chosen. If it does not say,
// they are those that were held.
func (j *job) chosenBy(p *record.Promise) func(cluster string) int {
	if p.Where == "" {
		return j.heldAt(p.Attempt, p.Revision)
	}
	nodes := map[string]int{}
	for piece := range strings.SplitSeq(p.Where, "+") {
		cluster, count, _ := strings.Cut(piece, ":")
		n, _ := strconv.Atoi(count) // none is then less than any combination has
		nodes[cluster] += n
	}
	return func(cluster string) int { return nodes[cluster] }
}

// wasHeld reports whether every cluster saved a hold for its part of a promise.
func (j *job) wasHeld(p *record.Promise) bool {
	held, chosen := j.heldAt(p.Attempt, p.Revision), j.chosenBy(p)
	lacks := func(s share) bool { return chosen(s.cluster) > 0 && held(s.cluster) == 0 }
	return !slices.ContainsFunc(j.wants(), lacks) && (p.Where != "" || j.couldTake(held, true))
}

// measureChoice is measure for a job with a choice. It must have all that was chosen, and no more.
func (j *job) measureChoice(a *attempt) {
	a.short, a.excess = !j.couldTake(a.nodesOn, true), !j.couldTake(a.nodesOn, false)
	if p := j.promise(a.number); p != nil {
		chosen := j.chosenBy(p)
		for _, s := range j.wants() {
			a.short, a.excess = a.short || a.nodesOn(s.cluster) < chosen(s.cluster), a.excess || a.nodesOn(s.cluster) > chosen(s.cluster)
		}
	}
}

// checkChoice checks that a job with a choice held one combination at a time, and that each
// piece ran as one of its options.
func (h *history) checkChoice(v *Verdict, j *job) {
	for _, hold := range j.holds {
		if !j.couldTake(j.heldAt(hold.Attempt, hold.Revision), false) {
			v.blame(j, "held more than any one combination of its alternatives at %v", moment(hold.Placed))
			return
		}
		if len(j.submit.Pieces) == 1 && !j.mayEvict() && hold.From > hold.Placed+window && !h.wasSlow(j, hold) {
			v.blame(j, "is an ordinary job, but booked a start at %v ahead of time, at %v", moment(hold.From), moment(hold.Placed))
			return
		}
	}
	for _, a := range j.attempts {
		for _, run := range a.runs {
			if run.Piece != nil && !h.ranAsOption(j, a, *run.Piece) {
				v.blame(j, "ran piece %d at %v on nodes that none of its alternatives asks for", *run.Piece, moment(run.Start))
				return
			}
		}
	}
}

// wasSlow reports whether a fault may have set the clocks too far apart to say how early a hold was.
func (h *history) wasSlow(j *job, hold *record.Hold) bool {
	return h.faults.during(hold.Placed-cleanUp, hold.Placed, down|cut, j.groups())
}

func (h *history) ranAsOption(j *job, a *attempt, piece int) bool {
	return piece < len(j.submit.Pieces) && slices.ContainsFunc(j.options(piece), func(option trace.Piece) bool {
		nodes := 0
		for _, run := range a.runs {
			if run.Piece == nil || *run.Piece != piece {
				continue
			}
			unsuited := func(node string) bool {
				return h.homes[node] != "" && !h.serves(h.kinds[run.Cluster][h.kindOf[node]], option)
			}
			if run.Cluster != option.Cluster || slices.ContainsFunc(expand(run.Nodes), unsuited) {
				return false
			}
			if run.Replaces == "" {
				nodes += nodesOf(run)
			}
		}
		return nodes <= int(option.MaxNodes) && (a.short || nodes >= int(option.Nodes))
	})
}

// checkChoicesTaken looks for a job that waited while one of its combinations had room that nobody
// else wanted. It looks after each run's end, so it takes only small records. It returns how many jobs it judged.
func (h *history) checkChoicesTaken(v *Verdict) (judged int) {
	const fewJobs, notice = 200, 2 * cleanUp
	if len(h.jobs) > fewJobs || len(h.kinds) == 0 {
		return 0
	}
	for _, j := range h.jobs {
		if !j.chooses() || !j.acknowledged() || j.gated() || len(j.updates) > 0 {
			continue
		}
		judged++
		ready, until := max(j.submit.Replied, or(j.submit.Begin, -never)), min(j.cancelSent(), h.closed)
		for _, hold := range j.holds {
			until = min(until, hold.Placed)
		}
		moments := []float64{ready}
		for i := range h.Runs {
			moments = append(moments, max(ready, endOf(&h.Runs[i])+lag))
		}
		for _, from := range moments {
			hasRoom := func(c []trace.Piece) bool {
				needs := h.needs(&job{submit: &record.Submit{Pieces: fixed(c)}})
				late := func(p trace.Piece) bool { return from+notice+p.Limit > or(j.submit.Deadline, never) }
				return needs != nil && !slices.ContainsFunc(c, late) && !slices.ContainsFunc(needs, func(n need) bool { return !h.hasRoom(j, n, from, from+notice) })
			}
			if from+notice < until && !h.faults.during(from-cleanUp, from+notice, down|cut, j.groups()) && slices.ContainsFunc(j.combinations(), hasRoom) {
				v.blame(j, "waited past %v, though one of its alternatives had had room since %v", moment(from+notice), moment(from))
				break
			}
		}
	}
	return judged
}

// fixed returns a combination at its least sizes.
func fixed(combination []trace.Piece) []trace.Piece {
	combination = slices.Clone(combination)
	for i := range combination {
		combination[i].MaxNodes = 0
	}
	return combination
}

// partners reports whether a cluster is in the combination that a hold is part of.
func (j *job) partners(hold *record.Hold, cluster string) bool {
	return !j.chooses() || j.heldAt(hold.Attempt, hold.Revision)(cluster) > 0
}

// delayed reports whether low left high too few nodes at a time by which its start was surely reserved.
// The record does not show which combination that was for, so it must be so for each of them.
func (h *history) delayed(lines map[string]*timeline, high *job, low *tenant) (due float64, harmed bool) {
	if !high.chooses() {
		due = h.reservedBy(lines, high, low)
		return due, h.crowdsOut(lines[low.Cluster], high, low, due)
	}
	for _, combination := range high.combinations() {
		as, submit := *high, *high.submit
		as.submit, submit.Pieces = &submit, fixed(combination)
		if as.nodesOn(low.Cluster) == 0 {
			return never, false
		}
		at, crowded := h.delayed(lines, &as, low)
		due = max(due, at)
		if !crowded {
			return never, false
		}
	}
	return due, true
}
