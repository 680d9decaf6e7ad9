package bridge

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Connected implements core.StateMachine.
func (b *Bridge) Connected(core.Peer) {
	b.book.keepWatch()
	b.traits, b.state.LinkLost, b.changed = nil, 0, true
	b.saveState()
	b.link.Connected()
	b.sendTraits()
}

// Disconnected implements core.StateMachine.
func (b *Bridge) Disconnected(peer core.Peer) { b.parentLost(core.LostSince(b.env, peer)) }

// Receive implements core.StateMachine.
func (b *Bridge) Receive(_ core.Peer, msg *wire.Message) { b.link.Receive(msg.GetToChild()) }

func (b *Bridge) parentLost(since core.Time) {
	b.state.LinkLost = int64(since)
	b.saveState()
	b.line.forgetParent()
	b.link.Lost(since)
}

func (b *Bridge) sendTraits() {
	if !b.link.Up() || b.view == nil {
		return
	}
	traits := &wire.Traits{
		Overhead:  int64(b.view.longestLead() + time.Minute + tail),
		HoldDelay: int64(moveTestTime + core.TentativeLife/2), CommitDelay: int64(saveTime),
	}
	if !proto.Equal(traits, b.traits) {
		b.traits = traits
		b.link.Send(&wire.ToParent{Body: &wire.ToParent_Traits{Traits: traits}})
	}
}

// Watched takes the pilots of the parts that no longer wait out of Slurm's queue.
func (l *line) Watched() {
	for _, h := range l.book.inOrder() {
		if h.unclaimed() && l.parts[h.id.Job] == nil {
			l.book.remove(h)
		}
	}
}

// Aims says when deferred pieces are needed. It reserves nothing, since Slurm has no reserved start short of a reservation.
func (l *line) Aims(m *wire.Aims) {
	for _, aim := range m.Parts {
		if pt := l.parts[aim.Job]; pt != nil {
			pt.aim.note(core.Time(aim.Start), l.env.Now())
		}
		if h := l.book.find(aim.Job, 0); h != nil {
			l.book.wake(h)
		}
	}
}

// Rank has nothing to do, since the order here is Slurm's.
func (b *book) Rank(*wire.Rank) {}

// JobNews says of every id that it was never given out. A bridge has no jobs of its own.
func (l *line) JobNews(news *wire.JobNews) {
	l.oldPieces = append(l.oldPieces, news.OldPieces...)
	if news.GetFenced() && !l.state.Fenced {
		l.tell(&wire.JobNews{Fenced: new(false)})
	}
	for _, job := range news.Awaits {
		l.tell(&wire.JobNews{End: &wire.JobNews_End{Job: job}})
	}
	if p := news.Probe; p != nil {
		l.tell(&wire.JobNews{Probe: &wire.JobNews_Probe{From: p.From, Token: p.Token, Job: p.Job, Answered: true}})
	}
}

func (s *shared) tell(news *wire.JobNews) {
	s.link.Send(&wire.ToParent{Body: &wire.ToParent_JobNews{JobNews: news}})
}

func (l *line) Restored() (alone, fenced bool) { return l.state.RestoredAlone, l.state.Fenced }

// Expire lets go of the reservations that were kept to fall back on.
func (l *line) Expire() {
	clear(l.book.spared)
	l.changed = true
}
