package load

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"tutti/check/record"
	"tutti/client"
)

// AfterRestore lets a site that has been restored finish its jobs, and records how they end.
// As the users did the first time, it releases what is held, ends the drains, and cancels what would take long.
func AfterRestore(ctx context.Context, config Config, restore record.Call) (err error) {
	p := newPlayer(config)
	var adminErr error
	p.admin, adminErr = newPerson(filepath.Join(p.Site, "credential.pem"), p.Site)
	p.calls, err = record.Create(filepath.Join(p.Out, record.RestoredFile))
	if err := errors.Join(err, adminErr); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, p.calls.Close()) }()
	p.calls.Add(restore)
	var giveUp context.CancelFunc
	p.living, giveUp = context.WithTimeout(ctx, settling)
	defer giveUp()

	stopArchiving := p.archive(ctx)
	record.Sleep(ctx, 8) // A job that has lost its hold has time to start.
	p.insist(p.admin, record.Call{Op: record.Resume, Via: record.Go, Groups: []string{"c"}, Name: "restored", Nodes: record.NodesOf("c")})
	queue, err := p.admin.client.List(p.living, client.Filter{})
	for _, job := range queue {
		call := record.Call{Op: record.Release, Rerun: true, Via: record.Go, ID: job.GetId(), Name: fmt.Sprint("restored", job.GetId())}
		distant := job.GetName() == distantName || strings.HasPrefix(job.GetName(), "r-") && strings.HasSuffix(job.GetName(), "p3") // See waitingRound.
		if job.GetLimit() > 60 || distant || strings.HasPrefix(job.GetName(), duetPrefix) {
			call.Op = record.Cancel
		}
		if job.GetName() != record.BallastName {
			p.insist(p.admin, call)
		}
	}
	for _, cluster := range record.Crowd {
		piece := record.Piece{Cluster: cluster, Nodes: 1}
		p.submit(p.admin, record.Go, &record.Ask{Name: "new-" + cluster, Limit: 1, Pieces: []record.Piece{piece}})
		p.submit(p.admin, record.Go, &record.Ask{Name: "pair-" + cluster, Limit: 1, Pieces: []record.Piece{piece, piece}})
	}
	// A fixed start may have been set after the limits of all that was requeued.
	record.Sleep(ctx, 40)
	for _, job := range p.insist(p.admin, record.Call{Op: record.Queue, Via: record.Go, Groups: []string{record.Parent}}).Jobs {
		if job.T > record.Now()+30 {
			p.insist(p.admin, record.Call{Op: record.Cancel, Via: record.Go, ID: job.ID})
		}
	}
	p.settle()
	stopArchiving()
	p.living = ctx
	return errors.Join(err, p.readEnds(), p.readExpired())
}

// readExpired asks for the first run's jobs by id, since a listing cannot tell one that has expired from one that is lost.
func (p *player) readExpired() error {
	if !p.Keep {
		return nil
	}
	calls, err := record.Lines[record.Call](filepath.Join(p.Out, record.CallsFile))
	for _, call := range calls {
		if call.Op == record.Final && !p.archived[call.ID] {
			p.call(p.admin, final(call.ID))
		}
	}
	return err
}
