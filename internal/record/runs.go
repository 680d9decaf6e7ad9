package record

import (
	"cmp"
	"slices"
	"time"

	"tutti/internal/core"
	"tutti/internal/hostlist"
	"tutti/internal/wire"
)

// MergeWithin is how far apart agents' starts, and their ends, may be for them
// to share a run line.
const MergeWithin = time.Second

// A share is one agent's part in a piece.
type share struct {
	part
	piece, agent int32
	nodes        string
	// end is Never while it runs.
	start, end core.Time
	outcome    string
}

// outcomes lists each word before those that it explains: when one agent loses a
// node, the others are told to kill their shares.
var outcomes = []string{NodeFailure, Failed, KilledAlone, Timeout, Cancelled, Completed, Running}

var outcomeWords = map[wire.Outcome]string{
	wire.Outcome_OUTCOME_COMPLETED: Completed, wire.Outcome_OUTCOME_FAILED: Failed, wire.Outcome_OUTCOME_TIMEOUT: Timeout,
	wire.Outcome_OUTCOME_CANCELLED: Cancelled, wire.Outcome_OUTCOME_NODE_FAILURE: NodeFailure,
}

// shares pairs agents' starts with their ends, in order of start. A start that
// follows an end, or that names other nodes, is a second run and not a repeat.
func (f *finisher) shares(seen []*wire.Witness) (shares []*share) {
	type slot struct {
		part
		piece, agent int32
	}
	latest := map[slot]*share{}
	for _, w := range seen {
		key, at := slot{part{w.Job, w.Attempt, w.Group}, w.Piece, w.Agent}, core.Time(w.At)
		switch w.Kind {
		case wire.Witness_KIND_RUN_STARTED:
			if s := latest[key]; s == nil || s.end < at || s.nodes != w.Nodes {
				latest[key] = &share{key.part, w.Piece, w.Agent, w.Nodes, at, core.Never, Running}
				shares = append(shares, latest[key])
			}
		case wire.Witness_KIND_RUN_ENDED:
			if s := latest[key]; s != nil && s.end == core.Never {
				s.end, s.outcome = at, cmp.Or(outcomeWords[w.Outcome], KilledAlone)
			}
		}
	}
	for _, s := range shares {
		for _, kill := range f.kills[core.Peer{Group: int(s.group), Agent: int(s.agent)}] {
			if s.start <= kill && kill < s.end && kill <= f.closed {
				s.end, s.outcome = kill, NodeFailure
			}
		}
	}
	return shares
}

// runs merges the shares of each piece that started and ended together.
func (f *finisher) runs(shares []*share) (lines []Run) {
	type piece struct {
		part
		index int32
	}
	var merged [][]*share
	byPiece := map[piece][]int{}
	for _, s := range shares {
		key := piece{s.part, s.piece}
		at := slices.IndexFunc(byPiece[key], func(i int) bool { return together(merged[i], s) })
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

func together(group []*share, s *share) bool {
	first := group[0]
	return s.start.Sub(first.start) <= MergeWithin && s.end.Sub(first.end).Abs() <= MergeWithin &&
		!slices.ContainsFunc(group, func(other *share) bool { return other.agent == s.agent })
}

func (f *finisher) run(group []*share) Run {
	first, last := group[0], group[len(group)-1]
	r := Run{
		ID: f.id(first.job), Attempt: first.attempt, Cluster: f.cluster(first.group),
		Nodes: first.nodes, Start: f.seconds(first.start), Piece: new(int(first.piece)),
	}
	if j := f.numbered[first.job]; j != nil && j.line.Whole != nil {
		r.Piece = &j.line.Part
	}
	if last.start > first.start {
		r.LastStart = new(f.seconds(last.start))
	}
	end, outcome := first.end, len(outcomes)
	var names []string
	for _, s := range group {
		end, outcome = max(end, s.end), min(outcome, slices.Index(outcomes, s.outcome))
		// Agents write their lists with Compress, so they always expand.
		nodes, _ := hostlist.Expand(s.nodes)
		names = append(names, nodes...)
	}
	if r.Count, r.Outcome = len(names), outcomes[outcome]; len(group) > 1 {
		slices.Sort(names)
		r.Nodes = hostlist.Compress(names)
	}
	if end != core.Never {
		r.End = new(f.seconds(end))
	}
	return r
}
