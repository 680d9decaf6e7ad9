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
	if err != nil || part.CandidateOf != 0 || sent.Part.User != g.row.HomeUser || g.row.Dismissed != "" {
		return false
	}
	m := crossing.Copy(g.rules, sent, crossing.Conversion{})
	a := g.attempts[m.Attempt]
	switch {
	case m.Revision == 0, m.Revision == ^uint32(0), m.Start > int64(g.env.Now().Add(farthestStart)):
		return false
	case a != nil:
		if !a.binds() || a.tentative != 0 || m.Revision <= a.committed || m.FallsBack {
			return false
		}
		part, m.Tasks = g.row.Part, nil
	case m.Attempt <= g.lastCharged(), g.bound() != 0, len(g.attempts) >= mostAttempts, !g.vetTasks(part, m.Tasks):
		return false
	case m.FallsBack:
		// The child has only the room that the same part had.
		if !sameNodes(g.row.Part, part) {
			return false
		}
	}
	if !m.FallsBack && !g.useQuote(part, m.Start) {
		return false
	}
	if a == nil {
		m.Part, a = g.queue(part).part, &attempt{}
		g.attempts[m.Attempt] = a
	} else {
		m.Part = part
	}
	a.tentative = m.Revision
	g.passAfter(g, &wire.ToChild{Body: &wire.ToChild_Hold{Hold: m}})
	return true
}

// useQuote reports whether the child has lately offered a part a start. A child checks only that the nodes
// are free, so a hold without a quote could pass jobs of higher rank.
func (g *guest) useQuote(part *wire.Part, start int64) bool {
	var nodes int32
	for _, piece := range part.Pieces {
		nodes += piece.Nodes
	}
	for _, w := range sorted(g.ways) {
		if w.quote == nil || g.env.Now() >= w.expires || !within(part, w.part) {
			continue
		}
		if step, _ := slices.BinarySearch(w.quote.From, start+1); step > 0 && w.quote.Room[step-1] >= nodes {
			w.quote = nil
			return true
		}
	}
	return false
}

// within reports whether a part is the one that was asked about, with a size for each range.
func within(part, asked *wire.Part) bool {
	sized := func(piece, ranged *tuttiv1.Piece) bool {
		alike := proto.CloneOf(piece)
		alike.Nodes, alike.MaxNodes = ranged.Nodes, ranged.MaxNodes
		return proto.Equal(alike, ranged) && ranged.Nodes <= piece.Nodes && max(piece.Nodes, piece.MaxNodes) <= max(ranged.Nodes, ranged.MaxNodes)
	}
	return part.Limit == asked.Limit && slices.EqualFunc(part.Pieces, asked.Pieces, sized)
}

func sameNodes(a, b *wire.Part) bool { return within(a, b) && within(b, a) }

// dropTentative follows an abort or a refusal. The child then knows nothing of an attempt that had no other claim.
func (g *guest) dropTentative(number uint32) {
	a := g.attempts[number]
	a.tentative = 0
	if a.committed == 0 && a.binds() {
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
