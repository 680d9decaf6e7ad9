package parent

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
)

// A link's workflows may be a million, so whatever concerns them all is done in a walk.
// All walks together visit walkSlice workflows in one batch.
const (
	walkSlice = 1024
	walkPause = 200 * time.Microsecond
	// A walk gives way while its link is congested, or asks and gos would wait behind all that it sends. It still has a slice in each walkPatience.
	walkPatience = 50 * time.Millisecond
)

// A walk visits a link's workflows in order of id.
type walk struct {
	link  *link
	after uint64
	visit func(id uint64)
	done  func()
	moved core.Time
}

// walks are those in progress, oldest first.
type walks struct {
	line []*walk
	// spent counts the visits since the last pause.
	spent int
	pause timers.Timer
}

// walk begins one, in place of any other of the same link.
func (g *registry) walk(l *link, visit func(id uint64), done func()) {
	g.endWalk(l)
	g.walks.line = append(g.walks.line, &walk{link: l, visit: visit, done: done})
	g.walkOn()
}

func (g *registry) endWalk(l *link) {
	g.walks.line = slices.DeleteFunc(g.walks.line, func(w *walk) bool { return w.link == l })
}

func (g *registry) walkOn() {
	ws := &g.walks
	now := g.env.Now()
	mayMove := func(w *walk) bool { return now.Sub(w.moved) >= walkPatience || !g.env.Congested(w.link.cluster.Group) }
	for i := slices.IndexFunc(ws.line, mayMove); i >= 0 && ws.spent < walkSlice; i = slices.IndexFunc(ws.line, mayMove) {
		g.walkSome(ws.line[i])
	}
	if (ws.spent > 0 || len(ws.line) > 0) && !ws.pause.Pending() {
		g.timers.Set(&ws.pause, g.env.Now().Add(walkPause), func() {
			ws.spent = 0
			g.walkOn()
		})
	}
}

// walkSome goes on until the slice is spent, or the walk is over.
func (g *registry) walkSome(w *walk) {
	ws := &g.walks
	for w.moved = g.env.Now(); ws.spent < walkSlice && slices.Contains(ws.line, w); {
		if w.after = w.link.workflows.after(w.after); w.after == 0 {
			g.endWalk(w.link)
			w.done()
			return
		}
		ws.spent += g.live[w.after].effort()
		w.visit(w.after)
	}
}

// An idSet keeps workflows' ids in order, 64 to a word.
type idSet []idWord

type idWord struct{ number, bits uint64 }

// find returns where an id's word is or would be, and its bit there.
func (s idSet) find(id uint64) (i int, found bool, bit uint64) {
	n := id / core.MaxGroups
	i, found = slices.BinarySearchFunc(s, n/64, func(w idWord, number uint64) int { return cmp.Compare(w.number, number) })
	return i, found, 1 << (n % 64)
}

func (s *idSet) add(id uint64) {
	i, found, bit := s.find(id)
	if !found {
		*s = slices.Insert(*s, i, idWord{number: id / core.MaxGroups / 64})
	}
	(*s)[i].bits |= bit
}

func (s *idSet) remove(id uint64) {
	i, found, bit := s.find(id)
	if !found {
		return
	}
	(*s)[i].bits &^= bit
	if (*s)[i].bits == 0 {
		*s = slices.Delete(*s, i, i+1)
	}
}

// before returns the greatest id below the given one, or zero.
func (s idSet) before(id uint64) uint64 {
	i, found, bit := s.find(id)
	var last idWord
	switch {
	case found && s[i].bits&(bit-1) != 0:
		last = idWord{s[i].number, s[i].bits & (bit - 1)}
	case i > 0:
		last = s[i-1]
	default:
		return 0
	}
	return core.JobID(core.ParentGroup, last.number*64+uint64(bits.Len64(last.bits)-1))
}

// after returns the least id above the given one, or zero.
func (s idSet) after(id uint64) uint64 {
	i, found, bit := s.find(id + core.MaxGroups)
	for ; i < len(s); i, found = i+1, false {
		rest := s[i].bits
		if found {
			rest &^= bit - 1
		}
		if rest != 0 {
			return core.JobID(core.ParentGroup, s[i].number*64+uint64(bits.TrailingZeros64(rest)))
		}
	}
	return 0
}
