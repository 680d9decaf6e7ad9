package load

import (
	"context"

	"tutti/check/record"
	"tutti/client"
)

// archive reads how jobs have ended before they expire, if they do. It returns what stops that.
func (p *player) archive(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	p.archived = map[uint64]bool{}
	go func() {
		defer close(stopped)
		for p.Keep && record.Sleep(ctx, 1) {
			// By then a charge has had its corrections. The next look makes up for one that fails.
			jobs, _ := p.admin.client.History(ctx, client.Search{Until: p.epoch + record.Now() - record.KeepFor/2})
			for _, job := range jobs {
				if id := job.GetId(); !p.archived[id] {
					p.archived[id] = p.call(p.admin, final(id)).Outcome == record.OK
				}
			}
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}

func final(id uint64) record.Call {
	return record.Call{Op: record.Final, Via: record.Go, Groups: []string{record.Groups[id%1000]}, ID: id}
}
