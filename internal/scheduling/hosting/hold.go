package hosting

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
)

const (
	// mostAttempts bounds those of one guest that the child has yet to forget.
	mostAttempts = 64
	// farthestStart keeps sums of times from overflowing.
	farthestStart = 20 * 365 * 24 * time.Hour
)

// hold passes on a Hold, or answers it with a no.
func (l *link) hold(sent *wire.Hold) {
	if g := l.guests[sent.GetPart().GetJob()]; g == nil || !g.hold(sent) {
		no := &wire.Held{Job: sent.GetPart().GetJob(), Attempt: sent.GetAttempt(), Revision: sent.GetRevision()}
		l.carry(l.env.Send, &wire.ToParent{Body: &wire.ToParent_Held{Held: no}})
	}
}

func (g *guest) hold(sent *wire.Hold) bool {
	part, err := g.vet(sent.Part)
	if err != nil || part.CandidateOf != 0 || part.Evicts != g.row.Part.Evicts || sent.Part.User != g.row.HomeUser || g.row.Dismissed+g.row.WrittenOff != "" {
		return false
	}
	m := crossing.Copy(g.rules, sent, crossing.Conversion{})
	a := g.attempts[m.Attempt]
	switch {
	case m.Revision == 0, m.Revision == ^uint32(0), m.Start > int64(g.env.Now().Add(farthestStart)):
		return false
	case a != nil:
		if a.released || a.ended() || a.tentative != 0 || m.Revision <= a.committed || m.FallsBack {
			return false
		}
		part, m.Tasks = g.row.Part, nil
	case m.Attempt <= g.lastCharged():
		// A home that was restored from a backup counts its attempts again.
		g.reportEnded(g.row.HomeJob, m.Attempt)
		return false
	case g.bound() != 0, len(g.attempts) >= mostAttempts, g.overdrawn(part), g.affords(g, part, false) != nil, !g.vetTasks(part, m.Tasks):
		return false
	}
	// The child gives a fallback only to a part of the size that had it.
	var quote *wire.Quote
	if !m.FallsBack {
		if quote = g.useQuote(part, m.Start); quote == nil {
			return false
		}
	}
	if a == nil {
		m.Part, a = g.queue(part).part, &attempt{}
		g.attempts[m.Attempt] = a
	} else {
		m.Part = part
	}
	m.ClearBy = clearBy(m, part)
	a.tentative, a.overhead = m.Revision, max(a.overhead, time.Duration(quote.GetOverhead()+g.child.traits.GetOverhead()))
	g.passAfter(g, &wire.ToChild{Body: &wire.ToChild_Hold{Hold: m}})
	return true
}

// useQuote returns the quote in which the child has lately offered a part a start, or nil. A child checks only that the nodes
// are free, so a hold without a quote could pass jobs of higher rank.
func (g *guest) useQuote(part *wire.Part, start int64) *wire.Quote {
	for _, w := range sorted(g.ways) {
		if w.quote == nil || g.env.Now() >= w.expires || !within(part, w.part) {
			continue
		}
		if step, _ := slices.BinarySearch(w.quote.From, start+1); step > 0 && w.quote.Room[step-1] >= w.beyondGrowth(part, start) {
			quote := w.quote
			w.quote = nil
			return quote
		}
	}
	return nil
}

// beyondGrowth returns how many of a part's nodes the quote's room must cover. Its growth is offered apart from that.
func (w *way) beyondGrowth(part *wire.Part, start int64) (nodes int32) {
	growth := make([]int32, len(part.Pieces))
	for _, step := range w.quote.Growth {
		if step.From <= start {
			copy(growth, step.Nodes)
		}
	}
	for i, piece := range part.Pieces {
		nodes += min(piece.Nodes, max(w.part.Pieces[i].Nodes, piece.Nodes-growth[i]))
	}
	return nodes
}

// within reports whether a part needs no more than the room of one that was asked about.
func within(part, asked *wire.Part) bool {
	sized := func(piece, ranged *tuttiv1.Piece) bool {
		alike := proto.CloneOf(piece)
		alike.Nodes, alike.MaxNodes = ranged.Nodes, ranged.MaxNodes
		return proto.Equal(alike, ranged) && max(piece.Nodes, piece.MaxNodes) <= max(ranged.Nodes, ranged.MaxNodes)
	}
	return part.Limit == asked.Limit && part.Grace == asked.Grace && slices.Equal(part.Limits, asked.Limits) && slices.EqualFunc(part.Pieces, asked.Pieces, sized)
}

// dropTentative follows an abort or a refusal. The child then knows nothing of an attempt that had no other claim.
func (g *guest) dropTentative(number uint32) {
	a := g.attempts[number]
	a.tentative = 0
	if a.committed == 0 && !a.released && !a.ended() {
		delete(g.attempts, number)
	}
}

func (g *guest) commit(a *attempt, m *wire.Commit) bool {
	if m.Revision == 0 || m.Revision != a.tentative && m.Revision != a.committed || len(m.Tasks) > 0 && !g.vetTasks(g.row.Part, m.Tasks) {
		// The child's report will show that it lacks this revision.
		bare(&wire.ToChild{Body: &wire.ToChild_Commit{Commit: m}})
		return true
	}
	if m.Revision == a.tentative {
		a.tentative, a.committed = 0, m.Revision
	}
	g.limitFallback(m.Fallback)
	if m.Hope != nil {
		m.Hope.Start, m.Hope.Until = min(m.Hope.Start, int64(g.env.Now().Add(farthestStart))), g.soon(m.Hope.Until)
	}
	return true
}

// quoteLife is how long after a quote a hold may follow.
const quoteLife = core.TentativeLife
