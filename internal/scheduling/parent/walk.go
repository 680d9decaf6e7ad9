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
)

// A walk visits a link's workflows in order of id.
type walk struct {
	link  *link
	after uint64
	visit func(id uint64)
	done  func()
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
	for len(ws.line) > 0 && ws.spent < walkSlice {
		w := ws.line[0]
		w.after = w.link.workflows.after(w.after)
		if w.after == 0 {
			ws.line = ws.line[1:]
			w.done()
			continue
		}
		ws.spent += g.live[w.after].effort()
		w.visit(w.after)
	}
	if ws.spent > 0 && !ws.pause.Pending() {
		g.timers.Set(&ws.pause, g.env.Now().Add(walkPause), func() {
			ws.spent = 0
			g.walkOn()
		})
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
