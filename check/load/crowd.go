package load

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"

	"tutti/check/act"
	"tutti/check/record"
)

const (
	// The crowd holds back at longQueue unfinished jobs. An outage has no listings, so it also does at longWait submissions with no answer.
	longQueue = 130
	longWait  = 200

	distantName = "distant"
	duetPrefix  = "duet"
)

// crowd submits random jobs, and changes its mind about some.
func (p *player) crowd(dice *rand.Rand) {
	p.every(dice, 0.06, func(dice *rand.Rand, n int) {
		if p.queued.Load() >= longQueue || p.unanswered.Load() >= longWait {
			return
		}
		ask, via := p.invent(dice, fmt.Sprint("j", n))
		if p.OwnAgents {
			enrich(ask, n)
		}
		if p.Mixed {
			mix(dice, ask, via)
		}
		if ask.Plain = via == record.Slurm && n%2 == 0; via == record.Slurm && n%3 == 0 {
			unread := submission(via, ask)
			unread.Unread = true
			p.call(p.me, unread)
		}
		if via != record.Slurm && chance(dice, 30) {
			hurried := submission(via, ask)
			hurried.Patience = between(dice, 0.0003, 0.008)
			if p.call(p.me, hurried).Outcome != record.OK && !ask.Held && chance(dice, 20) {
				return
			}
		}
		p.unanswered.Add(1)
		job := accepted{ask, p.submit(p.me, via, ask)}
		if p.unanswered.Add(-1); job.id == 0 {
			return
		}
		p.mu.Lock()
		p.recent = append(p.recent, job)
		p.mu.Unlock()
		p.meddle(dice, job)
		if via != record.Slurm && chance(dice, 15) && record.Sleep(p.playing, between(dice, 0, 20)) {
			p.call(p.me, submission(via, ask))
			clash := submission(record.Go, ask)
			clash.Op = record.Clash
			p.call(p.me, clash)
		}
	})
}

// enrich gives the nth job MPI steps, a stray process or a choice of cluster.
func enrich(ask *record.Ask, n int) {
	for _, piece := range ask.Pieces {
		if act := piece.Act; act != nil {
			act.MPI, act.Stray = act.Step > 0 && !act.Leave, act.Step == 0 && n%8 == 0
		}
	}
	if last := &ask.Pieces[len(ask.Pieces)-1]; ask.Workflow() && !ask.Hetjob && last.GPUs == 0 && n%3 == 0 {
		last.Or = record.Crowd[(slices.Index(record.Crowd, last.Cluster)+1)%len(record.Crowd)]
	}
}

// mix gives a job real MPI programs, and pieces that only some kinds of node can take.
func mix(dice *rand.Rand, ask *record.Ask, via string) {
	for i := range ask.Pieces {
		piece := &ask.Pieces[i]
		if piece.Act != nil && piece.Act.MPI && chance(dice, 50) {
			piece.Act.Library = pick(dice, act.Libraries...)
		}
		if (via == record.Go || via == record.HTTPS) && piece.GPUs == 0 && chance(dice, 50) {
			piece.Needs = pick(dice, record.Kind{CPUs: 8}, record.Kind{CPUs: 16}, record.Kind{GiB: 16}, record.Kind{GiB: 32},
				record.Kind{NVMe: true}, record.Kind{CPUs: 8, GiB: 16}, record.Kind{GiB: 16, NVMe: true})
		}
	}
}

// someJob picks one of the last jobs that the crowd submitted.
func (p *player) someJob(dice *rand.Rand, last int) (accepted, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.recent) == 0 {
		return accepted{}, false
	}
	return pick(dice, p.recent[max(0, len(p.recent)-last):]...), true
}

func somePiece(dice *rand.Rand) record.Piece {
	piece := record.Piece{
		Cluster: pick(dice, record.Crowd...), Nodes: pick(dice, 1, 1, 1, 2, 2, 3, 7),
		Act: &record.Act{Seconds: between(dice, 0.05, 2.5), Stubborn: chance(dice, 20)},
	}
	switch roll := dice.IntN(100); {
	case roll < 8:
		piece.Act.Exit = 3
	case roll < 14:
		piece.GPUs, piece.Nodes = 1, min(piece.Nodes, 2)
	case roll < 24:
		piece.Act.Step = between(dice, 0.1, 1.5)
	case roll < 28:
		piece.Act.Step, piece.Act.Leave = 20, true
	}
	return piece
}

// invent makes up a job, and picks a way to submit it.
func (p *player) invent(dice *rand.Rand, name string) (*record.Ask, string) {
	ask := &record.Ask{Name: name, Account: pick(dice, record.Accounts...), Limit: 8, Pieces: []record.Piece{somePiece(dice)}}
	first := &ask.Pieces[0]
	if chance(dice, 8) {
		return ask, record.CLI
	}
	ask.NoRequeue = chance(dice, 10)
	if chance(dice, 5) {
		ask.Tasks, ask.Throttle, first.Nodes = 4+dice.IntN(5), 1+dice.IntN(3), 1
	}
	if chance(dice, 10) {
		ask.Limit = 60
		if ask.Hetjob = ask.Tasks == 0 && chance(dice, 50); ask.Hetjob {
			first.Act.Step = max(first.Act.Step, 0.5)
			ask.Pieces = append(ask.Pieces, record.Piece{Cluster: pick(dice, record.Crowd...), Nodes: 1 + dice.IntN(3)})
		}
		return ask, record.Slurm
	}
	if chance(dice, 30) {
		couple(dice, ask)
	} else if chance(dice, 4) {
		ask.Limit, first.Act.Seconds = 2, 15
	}
	if chance(dice, 5) || ask.Workflow() && chance(dice, 50) {
		ask.Begin = record.Now() + between(dice, 3, 12)
	}
	ask.Held = chance(dice, 4)
	if before, ok := p.someJob(dice, 30); ok && chance(dice, 12) {
		ask.After, ask.AfterID, ask.AfterKind = before.Name, before.id, pick(dice, "ok", "any", "any", "notok")
	}
	if ask.OwnOutput = !ask.Workflow() && ask.Tasks == 0; ask.OwnOutput {
		_ = os.WriteFile(p.ownOutput(ask), []byte("stale\n"), 0o644) // The folder may be only on other machines.
	}
	return ask, pick(dice, record.Go, record.Go, record.HTTPS)
}

// couple makes a job into a workflow. A few are long enough for a piece to outlast the 30 s in which it must be dead.
func couple(dice *rand.Rand, ask *record.Ask) {
	for range pick(dice, 1, 1, 2) {
		ask.Pieces = append(ask.Pieces, somePiece(dice))
	}
	ask.Fixed = chance(dice, 15)
	if ask.Tasks > 0 || !chance(dice, 10) {
		return
	}
	ask.Limit = 45
	for i := range ask.Pieces {
		piece := &ask.Pieces[i]
		piece.Nodes, piece.GPUs, piece.Act.Seconds, piece.Act.Exit = 1, 0, 38, 0
	}
	if chance(dice, 60) {
		ask.Pieces[0].Act = &record.Act{Seconds: between(dice, 0, 3), Exit: 4}
	}
}

// meddle does what an owner may do to a job that has been taken.
func (p *player) meddle(dice *rand.Rand, job accepted) {
	cancel := about(record.Cancel, pick(dice, record.Go, record.Go, record.HTTPS, record.CLI, record.Slurm), job)
	switch roll := dice.IntN(100); {
	case job.Held:
		record.Sleep(p.playing, between(dice, 0.5, 5))
		p.insist(p.me, about(record.Release, record.Go, job))
	case roll < 7 || job.Tasks > 0 && roll < 45:
		record.Sleep(p.playing, between(dice, 0, 3))
		if p.insist(p.me, about(record.Hold, record.Go, job)).Outcome == record.OK {
			record.Sleep(p.playing, between(dice, 2, 12))
			p.insist(p.me, about(record.Release, record.Go, job))
		}
	case roll < 14:
		record.Sleep(p.playing, between(dice, 0, 4))
		p.insist(p.me, cancel)
	case roll < 20 || job.Workflow() && roll < 32:
		p.awaitStart(job)
		record.Sleep(p.playing, pick(dice, 0, between(dice, 0, 0.05), between(dice, 0, 3)))
		p.insist(p.me, cancel)
	case job.Workflow():
		p.awaitStart(job)
	}
}

// awaitStart follows a job until it is about to start, and announces each start that it is promised.
func (p *player) awaitStart(job accepted) {
	const gap = 0.4
	for wait := gap; wait == gap && p.playing.Err() == nil; {
		for _, seen := range p.call(p.me, about(record.Get, record.Go, job)).Jobs {
			switch {
			case seen.T != 0:
				if last, _ := p.announced.Swap(job.id, seen.T); last != seen.T {
					p.starts.Add(record.Start{At: seen.T, Job: job.id, Clusters: job.Clusters(), Duet: strings.HasPrefix(job.Name, duetPrefix)})
				}
				wait = min(gap, seen.T-record.Now()-0.01)
			case seen.State == record.Running || record.Finished(seen.State):
				return
			}
		}
		record.Sleep(p.playing, wait)
	}
}

// duets submits workflows for faults to split. Few agents have the GPUs that they need, and the second piece would outlast the 30 s.
// One that waits is soon cancelled, or their long holds would push the crowd's fixed starts beyond the end of the run.
func (p *player) duets(dice *rand.Rand) {
	for n := 1; record.Sleep(p.playing, between(dice, 0, 2)); n++ {
		order := dice.Perm(len(record.Crowd))
		ask := &record.Ask{Name: fmt.Sprint(duetPrefix, n), Limit: 40, Begin: record.Now() + 4, Fixed: true, Pieces: []record.Piece{
			{Cluster: record.Crowd[order[0]], Nodes: 1, GPUs: 1, Act: &record.Act{Seconds: 0.5}},
			{Cluster: record.Crowd[order[1]], Nodes: 1, GPUs: 1, Act: &record.Act{Seconds: 33, Stubborn: true}},
		}}
		job := accepted{ask, p.submit(p.me, record.Go, ask)}
		p.tasks.Go(func() { p.awaitStart(job) })
		record.Sleep(p.playing, 9)
		p.tasks.Go(func() {
			seen := p.call(p.me, about(record.Get, record.Go, job)).Jobs
			if waits := len(seen) > 0 && (seen[0].State == record.Waiting || seen[0].T > record.Now()); !waits {
				record.Sleep(p.playing, 35)
			}
			p.insist(p.me, about(record.Cancel, record.Go, job))
		})
	}
}

// bookings books starts in the near future.
func (p *player) bookings(dice *rand.Rand) {
	p.every(dice, 3, func(dice *rand.Rand, n int) {
		p.submit(p.me, record.Go, &record.Ask{
			Name: fmt.Sprint("booking", n), Account: record.Booker, Book: true, NoRequeue: true, Limit: 8,
			Begin: record.Now() + between(dice, 15, 60), Pieces: []record.Piece{somePiece(dice), somePiece(dice)},
		})
	})
}

// marathon keeps one workflow running from first to last, on nothing but its leases. Another has holds on every cluster for as long.
func (p *player) marathon(*rand.Rand) {
	act := &record.Act{Seconds: (p.For + settling).Seconds()}
	ask := &record.Ask{Name: "marathon", Limit: act.Seconds + 10, Pieces: []record.Piece{
		{Cluster: "a", Nodes: 1, Act: act}, {Cluster: "b", Nodes: 1, Act: act},
	}}
	distant := &record.Ask{Name: distantName, Limit: 5, Begin: record.Now() + p.For.Seconds() + 60}
	for _, cluster := range record.Crowd {
		distant.Pieces = append(distant.Pieces, record.Piece{Cluster: cluster, Nodes: 1, Act: &record.Act{}})
	}
	jobs := []accepted{{ask, p.submit(p.me, record.Go, ask)}, {distant, p.submit(p.me, record.Go, distant)}}
	<-p.playing.Done()
	for _, job := range jobs {
		p.insist(p.me, about(record.Cancel, record.Go, job))
	}
}
