package record

import (
	"cmp"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// A Chore is a prolog, a stage-in or an epilog, on nodes where it began and ended alike.
type Chore struct {
	ID      string  `json:"id"`
	Attempt uint32  `json:"attempt"`
	Cluster string  `json:"cluster"`
	Nodes   string  `json:"nodes"`
	Start   float64 `json:"start"`
	// End is nil if it is still running.
	End *float64 `json:"end"`
	OK  bool     `json:"ok"`

	// Optional.

	Piece  *int   `json:"piece,omitempty"`
	Reason string `json:"reason,omitempty"`
}

// PrologSetting is a trace's prolog line, as it really took effect.
type PrologSetting struct {
	At float64 `json:"at"`
	trace.Prologs
}

type prologLine struct {
	line *trace.Line
	at   core.Time
}

// Prologs notes that agents were told of a prolog line.
func (b *Builder) Prologs(line *trace.Line, at core.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.prologs = append(b.prologs, prologLine{line, at})
}

// A chore is what a line's nodes have in common.
type chore struct {
	part
	kind       wire.Chore_Kind
	piece      int32
	start, end core.Time
	trouble    string
}

func (f *finisher) addChores(r *Record, seen []*wire.Witness) {
	for _, p := range f.prologs {
		r.PrologSettings = append(r.PrologSettings, PrologSetting{f.seconds(p.at), p.line.Prologs})
	}
	var order []chore
	nodes := map[chore][]string{}
	f.eachChore(seen, func(c chore, node string) {
		if nodes[c] == nil {
			order = append(order, c)
		}
		nodes[c] = append(nodes[c], node)
	})
	slices.SortStableFunc(order, func(a, b chore) int { return cmp.Compare(a.start, b.start) })
	r.Prepares, r.Stages, r.Epilogs = nil, nil, nil
	lines := map[wire.Chore_Kind]*[]Chore{wire.Chore_KIND_PROLOG: &r.Prepares, wire.Chore_KIND_STAGE: &r.Stages, wire.Chore_KIND_EPILOG: &r.Epilogs}
	for _, c := range order {
		slices.Sort(nodes[c])
		line := Chore{
			ID: f.id(c.job), Attempt: c.attempt, Cluster: f.cluster(c.group), Nodes: hostlist.Compress(nodes[c]),
			Start: f.seconds(c.start), Piece: new(f.pieceOf(c.job, c.piece)), Reason: c.trouble,
		}
		if c.end != core.Never {
			line.End, line.OK = new(f.seconds(c.end)), c.trouble == ""
		}
		*lines[c.kind] = append(*lines[c.kind], line)
	}
}

// eachChore pairs beginnings with ends, node by node. One whose agent was killed ends with it.
func (f *finisher) eachChore(seen []*wire.Witness, visit func(c chore, node string)) {
	type begun struct {
		*wire.Witness
		node string
	}
	var all []*begun
	open := map[string]*begun{}
	end := func(b *begun, at core.Time, trouble string) {
		for _, kill := range f.kills[core.Peer{Group: int(b.Group), Agent: int(b.Agent)}] {
			if core.Time(b.At) <= kill && kill < at && kill <= f.closed {
				at, trouble = kill, "its agent was killed"
			}
		}
		visit(chore{part{b.Job, b.Attempt, b.Group}, wire.Chore_Kind(b.Chore), b.Piece, core.Time(b.At), at, trouble}, b.node)
		b.Witness = nil
	}
	for _, w := range seen {
		if w.Kind != wire.Witness_KIND_CHORE_BEGAN && w.Kind != wire.Witness_KIND_CHORE_ENDED {
			continue
		}
		for _, node := range expand(w.Nodes) {
			if w.Kind == wire.Witness_KIND_CHORE_BEGAN {
				open[node] = &begun{w, node}
				all = append(all, open[node])
			} else if b := open[node]; b != nil && b.Witness != nil {
				end(b, core.Time(w.At), w.Reason)
			}
		}
	}
	for _, b := range all {
		if b.Witness != nil {
			end(b, core.Never, "")
		}
	}
}

// pieceOf gives a piece that was played as an ordinary job its place in its workflow.
func (f *finisher) pieceOf(job uint64, piece int32) int {
	if j := f.numbered[job]; j != nil && j.line.Whole != nil {
		return j.line.Part
	}
	return int(piece)
}

// Chores returns the prologs, stage-ins and epilogs.
func (r *Record) Chores() []Chore { return slices.Concat(r.Prepares, r.Stages, r.Epilogs) }

// LongestStageIn returns the longest limit of any that the job may have.
func (s *Submit) LongestStageIn() (limit float64) {
	for _, piece := range s.Pieces {
		for _, option := range piece.Options() {
			limit = max(limit, piece.PrepareLimit, option.PrepareLimit)
		}
	}
	return limit
}
