package uplink

import "tutti/internal/contract/wire"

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
	if !news.Remnant.WithTasks {
		remnant.Tasks = nil
	}
	l.tell(&wire.JobNews{Remnant: remnant})
}

func (l *Link) tell(news *wire.JobNews) {
	l.Send(&wire.ToParent{Body: &wire.ToParent_JobNews{JobNews: news}})
}
