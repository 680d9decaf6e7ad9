package record

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

// MergeWithin is how far apart agents' starts, and their ends, may be for them
// to share a run line.
const MergeWithin = time.Second

// A share is one agent's part in a piece.
type share struct {
	part
	piece, agent int32
	restarts     uint32
	nodes        string
	// end is Never while it runs.
	start, end core.Time
	outcome    string
	frozen     []Freeze
	// Nothing else has its nodes from freeFrom to freeUntil, in the record's seconds.
	freeFrom, freeUntil float64
	replaces            string
	// begun, ready and told are in those too, or nil.
	begun, ready, told *float64
}

func (s *share) isFrozen() bool { return len(s.frozen) > 0 && s.frozen[len(s.frozen)-1].Until == nil }

// outcomes lists each word before those that it explains: when one agent loses a
// node, the others are told to kill their shares.
var outcomes = []string{NodeFailure, Failed, KilledAlone, Timeout, Cancelled, Requeued, Preempted, Completed, Running}

var outcomeWords = map[wire.Outcome]string{
	wire.Outcome_OUTCOME_COMPLETED: Completed, wire.Outcome_OUTCOME_FAILED: Failed, wire.Outcome_OUTCOME_TIMEOUT: Timeout,
	wire.Outcome_OUTCOME_CANCELLED: Cancelled, wire.Outcome_OUTCOME_NODE_FAILURE: NodeFailure, wire.Outcome_OUTCOME_REQUEUED: Requeued,
	wire.Outcome_OUTCOME_PREEMPTED: Preempted,
}

// OutcomeWord returns the record's word for how a share has ended.
func OutcomeWord(outcome wire.Outcome) string { return cmp.Or(outcomeWords[outcome], KilledAlone) }

// shares pairs agents' starts with their ends, in order of start. A start that
// follows an end is a second run, and not a repeat. An agent that took over a
// failed node's place has two shares of one piece.
func (f *finisher) shares(seen []*wire.Witness) (shares []*share) {
	type slot struct {
		part
		piece, agent int32
		nodes, lost  string
	}
	latest := map[slot]*share{}
	for _, w := range seen {
		key, at := slot{part{w.Job, w.Attempt, w.Group}, w.Piece, w.Agent, w.Nodes, replacedBy(w)}, core.Time(w.At)
		switch w.Kind {
		case wire.Witness_KIND_RUN_STARTED:
			if s := latest[key]; s == nil || s.end < at || w.Lost != "" && f.killedBetween(s, at) {
				latest[key] = &share{key.part, w.Piece, w.Agent, w.Restarts, w.Nodes, at, core.Never, Running, nil, math.Inf(-1), math.Inf(1), w.Lost, nil, nil, nil}
				shares = append(shares, latest[key])
			}
		case wire.Witness_KIND_RUN_BEGUN:
			if s := latest[key]; s != nil {
				s.begun = cmp.Or(s.begun, new(f.seconds(at)))
			}
		case wire.Witness_KIND_RUN_READY:
			if s := latest[key]; s != nil {
				s.ready = cmp.Or(s.ready, new(f.seconds(at)))
			}
		case wire.Witness_KIND_NODE_SHED:
			if s := latest[key]; s != nil {
				shares = insertShed(shares, s, w.Lost, at)
			}
		case wire.Witness_KIND_RUN_TOLD:
			if s := latest[key]; s != nil {
				s.told, s.outcome = new(f.seconds(at)), OutcomeWord(w.Outcome)
			}
		case wire.Witness_KIND_RUN_FROZEN:
			if s := latest[key]; s != nil && !s.isFrozen() {
				s.frozen = append(s.frozen, Freeze{From: f.seconds(at)})
			}
		case wire.Witness_KIND_RUN_THAWED:
			if s := latest[key]; s != nil && s.isFrozen() {
				s.frozen[len(s.frozen)-1].Until = new(f.seconds(at))
			}
		case wire.Witness_KIND_RUN_ENDED:
			if s := latest[key]; s != nil && s.end == core.Never {
				s.end, s.outcome = at, OutcomeWord(w.Outcome)
			}
		}
	}
	for _, s := range shares {
		if s.outcome == Preempted {
			s.told = cmp.Or(s.told, new(f.seconds(s.end))) // It had no grace to use.
		}
		f.endAtKill(s)
	}
	return shares
}

func (f *finisher) endAtKill(s *share) {
	for _, kill := range f.kills[core.Peer{Group: int(s.group), Agent: int(s.agent)}] {
		if s.start <= kill && kill < s.end && kill <= f.closed {
			// A death during the grace changes no outcome.
			if s.end = kill; s.told == nil || *s.told > f.seconds(kill) {
				s.outcome = NodeFailure
			}
		}
	}
}

// bound finds when each share's nodes were last and next used, by a run, an armed hold or a chore.
func (f *finisher) bound(shares []*share, r *Record) {
	type use struct {
		*share
		from, until float64
		hold        bool
	}
	var uses []*use
	for _, c := range r.Chores() {
		uses = append(uses, &use{&share{nodes: c.Nodes}, c.Start, *cmp.Or(c.End, new(math.Inf(1))), true})
	}
	for _, h := range r.Holds {
		if h.Armed != nil {
			uses = append(uses, &use{&share{nodes: h.Nodes}, *h.Armed, *cmp.Or(h.Released, new(math.Inf(1))), true})
		}
	}
	for _, s := range shares {
		uses = append(uses, &use{s, f.seconds(s.start), f.seconds(s.end), false})
	}
	slices.SortStableFunc(uses, func(x, y *use) int { return cmp.Or(cmp.Compare(x.from, y.from), cmp.Compare(x.until, y.until)) })
	last := map[string]*use{}
	for _, u := range uses {
		for _, node := range expand(u.nodes) {
			if before := last[node]; before != nil {
				until, from := u.from, before.until
				if !before.hold && !u.hold {
					// Both lines may stretch, so each gets half of the gap.
					until = (until + from) / 2
					from = until
				}
				before.freeUntil, u.freeFrom = min(before.freeUntil, until), max(u.freeFrom, from)
			}
			last[node] = u
		}
	}
}

// expand takes a witness's list, which Compress wrote and so is well formed.
func expand(list string) []string {
	nodes, _ := hostlist.Expand(list)
	return nodes
}

// runs merges the shares of each piece that started and ended together.
func (f *finisher) runs(shares []*share, r *Record) (lines []Run) {
	f.bound(shares, r)
	type piece struct {
		part
		index int32
	}
	var merged [][]*share
	byPiece := map[piece][]int{}
	for _, s := range shares {
		key := piece{s.part, s.piece}
		at := slices.IndexFunc(byPiece[key], func(i int) bool { return f.together(merged[i], s) })
		if at < 0 {
			byPiece[key] = append(byPiece[key], len(merged))
			merged = append(merged, []*share{s})
		} else {
			merged[byPiece[key][at]] = append(merged[byPiece[key][at]], s)
		}
	}
	for _, group := range merged {
		lines = append(lines, f.run(group))
	}
	return lines
}

// together reports whether s can join a line without hiding a gap between
// shares, or stretching any of them over another use of its nodes.
func (f *finisher) together(group []*share, s *share) bool {
	first := group[0]
	if s.frozen != nil || first.frozen != nil || f.standsAlone(s) || f.standsAlone(first) {
		return false
	}
	if s.start.Sub(first.start) > MergeWithin || s.end.Sub(first.end).Abs() > MergeWithin || f.seconds(first.start) < s.freeFrom {
		return false
	}
	return !slices.ContainsFunc(group, func(other *share) bool {
		return f.seconds(other.end) > s.freeUntil || f.seconds(s.end) > other.freeUntil
	})
}

func (f *finisher) run(group []*share) Run {
	first, last := group[0], group[len(group)-1]
	r := Run{
		ID: f.id(first.job), Attempt: first.attempt, Restarts: first.restarts, Cluster: f.cluster(first.group),
		Nodes: first.nodes, Start: f.seconds(first.start), Piece: new(f.pieceOf(first.job, first.piece)), Frozen: first.frozen, Replaces: first.replaces,
	}
	if last.start > first.start {
		r.LastStart = new(f.seconds(last.start))
	}
	end, outcome := first.end, len(outcomes)
	var names []string
	for _, s := range group {
		end, outcome = max(end, s.end), min(outcome, slices.Index(outcomes, s.outcome))
		names, r.Begun, r.Ready = append(names, expand(s.nodes)...), earlier(r.Begun, s.begun), earlier(r.Ready, s.ready)
		r.Told = earlier(r.Told, s.told)
	}
	r.Count, r.Outcome = len(names), outcomes[outcome]
	if len(group) > 1 {
		slices.Sort(names)
		r.Nodes = hostlist.Compress(names)
	}
	if end != core.Never {
		r.End = new(f.seconds(end))
	} else if r.Told != nil {
		r.Outcome = Running
	}
	if r.End != nil && first.isFrozen() {
		r.End, r.Cleared = &first.frozen[len(first.frozen)-1].From, r.End
	}
	return r
}
