package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/check/record"
)

// polls asks after single jobs, mostly new ones.
func (p *player) polls(dice *rand.Rand) {
	p.every(dice, 0.005, func(dice *rand.Rand, _ int) {
		job, ok := p.someJob(dice, pick(dice, 20, 150, 150, 1<<30))
		if !ok {
			return
		}
		if job.Tasks > 0 {
			job.id += 1000 * uint64(1+dice.IntN(job.Tasks))
		}
		call := about(record.Get, pick(dice, record.Go, record.Go, record.HTTPS), job)
		if call.Patience = 3; chance(dice, 1) {
			call.Via = record.CLI
		}
		p.call(p.me, call)
	})
}

// listings lists one scheduler or the whole site, in every way.
func (p *player) listings(dice *rand.Rand) {
	p.every(dice, 0.05, func(dice *rand.Rand, _ int) {
		call := record.Call{Op: record.Queue, Via: record.Go, Groups: record.Groups}
		switch roll := dice.IntN(100); {
		case roll < 2:
			call.Op, call.Via = record.All, pick(dice, record.Go, record.Slurm)
		case roll < 6:
			call.Op, call.Groups = record.All, []string{pick(dice, record.Groups...)}
		case roll < 12:
			call.Via = pick(dice, record.CLI, record.Slurm)
		case roll < 80:
			call.Via, call.Groups = pick(dice, record.Go, record.HTTPS), []string{pick(dice, record.Groups[:4]...)}
		}
		if answer := p.call(p.me, call); answer.Outcome == record.OK && call.Op == record.Queue && len(call.Groups) > 1 {
			p.queued.Store(int64(len(answer.Jobs)))
		}
	})
}

// surveys asks after the schedulers and their nodes.
func (p *player) surveys(dice *rand.Rand) {
	p.every(dice, 0.1, func(dice *rand.Rand, _ int) {
		if chance(dice, 10) {
			p.call(p.me, record.Call{Op: record.Nodes, Via: record.Slurm, Groups: record.Clusters})
		} else {
			p.call(p.me, record.Call{Op: record.Status, Via: record.Go, Groups: []string{pick(dice, record.Groups...)}})
		}
	})
}

// inquiries makes the other calls that change nothing.
func (p *player) inquiries(dice *rand.Rand) {
	p.every(dice, 0.05, func(dice *rand.Rand, n int) {
		call := record.Call{Op: pick(dice, record.Nodes, record.Share), Via: record.Go, Groups: []string{pick(dice, record.Crowd...)}}
		if job, ok := p.someJob(dice, 150); ok && chance(dice, 20) {
			call = about(record.Details, record.Go, job)
		} else if chance(dice, 60) {
			ask := &record.Ask{Name: fmt.Sprint("plan", n), Limit: 8, Pieces: []record.Piece{somePiece(dice)}}
			if chance(dice, 70) {
				couple(dice, ask)
			}
			call = submission(record.Go, ask)
			call.Op = record.Plan
		}
		p.call(p.me, call)
	})
}

// settle waits until no job is left, and then for up to 30 s until the clusters are idle.
func (p *player) settle() {
	// A machine that has just returned is heard in this time, which settles the doubt about its jobs.
	heard := record.Now() + 20
	for record.Sleep(p.living, 0.5) {
		answer := p.call(p.admin, record.Call{Op: record.Queue, Via: record.Go, Groups: record.Groups})
		if answer.Outcome == record.OK && len(answer.Jobs) == 0 {
			break
		}
		if record.Now() > heard {
			p.releaseInDoubt(answer.Jobs)
		}
		p.awaitLateStarts(answer)
	}
	busy := func(cluster string) bool {
		answer := p.call(p.admin, record.Call{Op: record.Status, Via: record.Go, Groups: []string{cluster}})
		return answer.Outcome != record.OK || answer.Held+answer.Unfree > 0
	}
	for until := record.Now() + 30; record.Now() < until && slices.ContainsFunc(record.Clusters, busy); {
		time.Sleep(time.Second / 2)
	}
	record.Sleep(p.living, 2)
}

// releaseInDoubt runs again the jobs that may have completed, as their reason tells an owner to, and settles those
// that must not run twice. A machine that is dead for good will never say.
func (p *player) releaseInDoubt(queue []record.Seen) {
	for _, job := range queue {
		if !job.InDoubt {
			continue
		}
		whole, err := p.admin.client.Peek(p.living, job.ID)
		if err != nil {
			continue // The next listing has it again.
		}
		call := record.Call{Op: record.Release, Via: record.Go, Groups: []string{record.Groups[job.ID%1000]}, ID: job.ID}
		if whole.GetSpec().GetNoRequeue() {
			call.Op = record.Settle
		}
		call.Name = fmt.Sprint("in-doubt-", job.ID, "-", record.Now())
		p.insist(p.admin, call)
	}
}

// readEnds records how every job ended, and the state that the site is left in.
func (p *player) readEnds() error {
	var errs []error
	read := func(call record.Call) (record.Call, error) {
		if call = p.call(p.admin, call); call.Outcome != record.OK {
			return call, fmt.Errorf("the last %s: %s", call.Op, call.Error)
		}
		return call, nil
	}
	all, err := read(record.Call{Op: record.All, Via: record.Go, Groups: record.Groups, Patience: 60})
	var readers errgroup.Group
	readers.SetLimit(8)
	for _, job := range all.Jobs {
		if p.archived[job.ID] {
			continue
		}
		readers.Go(func() error {
			_, err := read(final(job.ID))
			return err
		})
	}
	errs = append(errs, err, readers.Wait())
	for _, cluster := range record.Clusters {
		_, err := read(record.Call{Op: record.Rest, Via: record.Go, Groups: []string{cluster}})
		errs = append(errs, err)
	}
	_, err = read(record.Call{Op: record.Usage, Via: record.CLI, Groups: record.Groups})
	return errors.Join(append(errs, err)...)
}
