package load

import (
	"context"

	"golang.org/x/sync/errgroup"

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
			// One at a time, the reads would fall behind expiry on a busy machine.
			var readers errgroup.Group
			readers.SetLimit(32)
			read := make([]bool, len(jobs))
			for i, job := range jobs {
				readers.Go(func() error {
					read[i] = p.archived[job.GetId()] || p.call(p.admin, final(job.GetId())).Outcome == record.OK
					return nil
				})
			}
			_ = readers.Wait() // None fails.
			for i, job := range jobs {
				p.archived[job.GetId()] = read[i]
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
