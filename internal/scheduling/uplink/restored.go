package uplink

import (
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// endTable has the ends that the parent's backup of a finished workflow may lack.
const endTable = 'E'

func (l *Link) keepEnd(m *wire.Forget) {
	if m.End != nil {
		l.env.Put(core.NumberKey(endTable, m.Job, uint64(m.Attempt)), m.End)
	}
}

func (l *Link) reportForgotten(job uint64, attempt uint32) {
	if end := new(wire.Report); l.env.Get(core.NumberKey(endTable, job, uint64(attempt)), end) {
		l.Report(end)
	} else {
		l.reportMissing(job, attempt, "")
	}
}

// jobNews answers a restored parent's question about an attempt or keys, and leaves any other news to the queue.
func (l *Link) jobNews(news *wire.JobNews) {
	if news.Keys != nil {
		l.tellKeys(news.Keys)
		return
	} else if news.Remnant == nil {
		l.queue.JobNews(news)
		return
	}
	remnant := &wire.Remnant{Job: news.Remnant.Job, Attempt: news.Remnant.Attempt}
	l.book.Describe(remnant)
	l.tell(&wire.JobNews{Remnant: remnant})
}

func (l *Link) tell(news *wire.JobNews) {
	l.Send(&wire.ToParent{Body: &wire.ToParent_JobNews{JobNews: news}})
}
