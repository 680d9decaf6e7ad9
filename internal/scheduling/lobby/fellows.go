package lobby

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A scheduler that misses the second round of a cancel cannot tell whether the others had theirs, so it asks them.
// Its jobs stay until all have said no. An answer can only carry out what the user has already prepared here.

// mark is the same for one cancel on all its schedulers.
func (s *sweep) mark() []byte {
	if s.marked == nil {
		sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %d", s.User, s.Request.Key, s.Request.Digest))
		s.marked = sum[:]
	}
	return s.marked
}

func madeKey(mark []byte) core.Key { return core.TextKey(receiptTable, string(mark)) }

// noteSecondRound keeps, for the others to ask about, that a cancel is being made.
func (l *Lobby) noteSecondRound(s *sweep) {
	if r := s.Request; r.Cancel && r.Step == 0 && len(r.Others) > 0 {
		l.env.Put(madeKey(s.mark()), &rows.Swept{})
	}
}

// askFellows asks a cancel's other schedulers, and reports whether all have said no since it was last prepared.
func (l *Lobby) askFellows(s *sweep) (denied bool) {
	denied = true
	for group := range len(l.site.Clusters) + 1 {
		named := slices.ContainsFunc(s.Request.Others, func(id uint64) bool { return core.GroupOf(id) == group })
		if named && group != l.group && (group == core.ParentGroup || l.site.Group(group).Slurm == nil) {
			l.host.Tell(l.toward(group), &wire.JobNews{Cancel: &wire.JobNews_Cancel{From: int32(l.group), To: int32(group), Mark: s.mark()}})
			denied = denied && slices.Contains(s.deniedBy, group)
		}
	}
	return denied
}

// hearOfCancel answers that question, takes an answer, or passes either on.
func (l *Lobby) hearOfCancel(m *wire.JobNews_Cancel) {
	switch from := int(m.From); {
	case len(m.Mark) != sha256.Size:
	case int(m.To) != l.group:
		l.host.Tell(l.toward(int(m.To)), &wire.JobNews{Cancel: m})
	case m.Made == nil:
		made := l.env.Get(madeKey(m.Mark), &rows.Swept{})
		l.host.Tell(l.toward(from), &wire.JobNews{Cancel: &wire.JobNews_Cancel{From: m.To, To: m.From, Mark: m.Mark, Made: &made}})
	default:
		for _, s := range slices.Clone(l.sweeps.all) {
			switch {
			case !s.Request.Cancel || s.Request.Step == 0 || !slices.Equal(s.mark(), m.Mark):
			case *m.Made:
				l.setStep(s, 0)
				l.pursue(s)
			case !slices.Contains(s.deniedBy, from):
				s.deniedBy = append(s.deniedBy, from)
			}
		}
	}
}
