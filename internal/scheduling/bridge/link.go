package bridge

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

var parent = core.Peer{Group: core.ParentGroup}

// The link is the session with the parent.
type link struct {
	*shared
	line *line
	book *book

	up bool
	// traits is what this session has been told.
	traits *wire.Traits
	lease  timers.Timer
}

func toParent(m *wire.ToParent) *wire.Message {
	return &wire.Message{Body: &wire.Message_ToParent{ToParent: m}}
}

func (s *shared) send(m *wire.ToParent) { s.env.Send(parent, toParent(m)) }

// advise is send with no wait for the disk.
func (s *shared) advise(m *wire.ToParent) { s.env.Advise(parent, toParent(m)) }

// Connected implements core.Machine.
func (b *Bridge) Connected(core.Peer) {
	l := &b.link
	l.up, l.traits = true, nil
	l.timers.Stop(&l.lease)
	// The parent may not have reached the partners, so it must end the doubt itself.
	l.book.doubtAll(core.Time(l.state.LinkLost).Add(core.LinkLease))
	l.state.LinkLost = 0
	l.saveState()
	l.send(&wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: l.book.inventory()}})
	l.sendTraits()
}

// Disconnected implements core.Machine.
func (b *Bridge) Disconnected(core.Peer) { b.link.lost(b.env.Now()) }

func (l *link) lost(since core.Time) {
	l.up, l.state.LinkLost = false, int64(since)
	l.saveState()
	l.line.forgetParent()
	l.timers.Set(&l.lease, since.Add(core.LinkLease), func() { l.book.expireAll("the cluster lost touch with the parent") })
}

func (l *link) sendTraits() {
	if !l.up || l.view == nil {
		return
	}
	traits := &wire.Traits{
		Overhead:  int64(l.view.Lead + time.Minute + tail),
		HoldDelay: int64(core.TentativeLife), CommitDelay: int64(SaveTime),
	}
	if !proto.Equal(traits, l.traits) {
		l.traits = traits
		l.send(&wire.ToParent{Body: &wire.ToParent_Traits{Traits: traits}})
	}
}

// Receive implements core.Machine. It ignores Rank and Aims, since the order here is Slurm's,
// and Slurm has no reserved start short of a reservation.
func (b *Bridge) Receive(_ core.Peer, msg *wire.Message) {
	switch body := msg.GetToChild().GetBody().(type) {
	case *wire.ToChild_Watch:
		b.line.watch(body.Watch.Part)
	case *wire.ToChild_Withdraw:
		b.line.withdraw(body.Withdraw.Job)
	case *wire.ToChild_Ask:
		b.line.ask(body.Ask)
	case *wire.ToChild_AskEstimates:
		b.line.estimate(body.AskEstimates)
	case *wire.ToChild_Decline:
		b.line.decline(body.Decline)
	case *wire.ToChild_Word:
		b.link.answerWord(body.Word)
	case *wire.ToChild_Hold:
		b.book.place(body.Hold)
	case *wire.ToChild_Commit:
		b.book.commit(body.Commit)
	case *wire.ToChild_Settle:
		b.book.settle(body.Settle.Job)
	case *wire.ToChild_Abort:
		b.book.abort(body.Abort)
	case *wire.ToChild_Doubt:
		b.book.doubt(body.Doubt)
	case *wire.ToChild_Go:
		b.book.goAhead(body.Go)
	case *wire.ToChild_Extend:
		b.book.extend(body.Extend)
	case *wire.ToChild_Signal:
		b.book.signal(body.Signal)
	case *wire.ToChild_Release:
		b.book.release(body.Release)
	case *wire.ToChild_Forget:
		b.book.forget(body.Forget)
	}
}

// answerWord says of every id that it was never given out. A bridge has no jobs of its own.
func (l *link) answerWord(word *wire.Word) {
	tell := func(w *wire.Word) { l.send(&wire.ToParent{Body: &wire.ToParent_Word{Word: w}}) }
	for _, job := range word.Awaits {
		tell(&wire.Word{End: &wire.Word_End{Job: job}})
	}
	if p := word.Probe; p != nil {
		tell(&wire.Word{Probe: &wire.Word_Probe{From: p.From, Token: p.Token, Job: p.Job, Answered: true}})
	}
}
