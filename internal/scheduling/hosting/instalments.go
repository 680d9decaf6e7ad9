package hosting

import (
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A home takes only so much from a partner, in one message and in a second. So a large inventory goes in instalments, well within both.
const (
	instalmentWeight = 1 << 20
	instalmentGap    = 125 * time.Millisecond
)

// tellInventory begins an opening.
func (l *link) tellInventory(own *wire.Inventory) {
	l.dropUnsent()
	m := l.forHome(&wire.ToParent{Body: &wire.ToParent_Inventory{Inventory: own}})
	all, first, weight := m.GetInventory().Reports, 0, 0
	for i, report := range all {
		if weight >= instalmentWeight {
			l.unsent = append(l.unsent, &wire.News{Body: &wire.News_Instalment{Instalment: &wire.Inventory{Reports: all[first:i]}}})
			first, weight = i, 0
		}
		weight += core.Weight(report)
	}
	m.GetInventory().Reports = all[first:]
	l.carry(l.env.Send, m)
	l.sendUnsent()
}

// post sends the home some news, behind any that waits.
func (l *link) post(send func(core.Peer, *wire.Message), news *wire.News) {
	switch {
	case l.state != open:
	case l.unsent != nil:
		l.unsent = append(l.unsent, news)
	default:
		send(l.peer(), l.wrap(news))
	}
}

func (l *link) sendUnsent() {
	for i, news := range l.unsent {
		if l.env.Send(l.peer(), l.wrap(news)); news.GetInstalment() != nil {
			l.unsent = l.unsent[i+1:]
			l.timers.Set(&l.nextInstalment, l.env.Now().Add(instalmentGap), l.sendUnsent)
			return
		}
	}
	l.unsent = nil
}

func (l *link) dropUnsent() {
	l.unsent = nil
	l.timers.Stop(&l.nextInstalment)
}
