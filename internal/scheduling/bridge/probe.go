package bridge

import (
	"fmt"
	"hash/fnv"
	"time"

	"tutti/internal/contract/wire"
)

// A probe is a Slurm job that never starts. Slurm's taking it proves that the owner may run
// such a job, and its priority gives the rank of all their parts of that limit whose widest
// piece has that size and those GPUs. Each piece is a job of its own, so Slurm need not take them all as one.
type probe struct {
	job Submission
	// parts counts those in the line that it stands for.
	parts int
	// wanted is set once it has one of its owner's places.
	wanted bool
	// failure is what came of the last try at submitting it.
	failure error
}

func probeFor(spec *wire.Part) Submission {
	s := Submission{User: spec.User, Account: spec.Account, Limit: wholeMinutes(time.Duration(spec.Limit))}
	for _, piece := range spec.Pieces {
		if piece.Nodes > s.Size {
			s.Size, s.GPUs = piece.Nodes, piece.Gpus
		}
	}
	digest := fnv.New64a()
	fmt.Fprintln(digest, s.User, s.Account, s.Size, s.GPUs, s.Limit)
	s.Label = fmt.Sprintf("rank-%016x", digest.Sum64())
	return s
}

func (l *line) useProbe(spec *wire.Part) {
	job := probeFor(spec)
	if l.probes[job.Label] == nil {
		l.probes[job.Label] = &probe{job: job}
	}
	l.probes[job.Label].parts++
}

func (l *line) dropProbe(spec *wire.Part) {
	if spec == nil {
		return
	}
	p := l.probes[probeFor(spec).Label]
	p.parts--
	if p.parts == 0 {
		delete(l.probes, p.job.Label)
		l.changed = true
	}
}

// wantedProbes returns those that Slurm should have. It gives out places as they come free.
func (l *line) wantedProbes() (wanted []*probe) {
	all, places := inOrder(l.probes), map[string]int{}
	for _, p := range all {
		if p.wanted {
			places[p.job.User]++
		}
	}
	for _, p := range all {
		if !p.wanted && places[p.job.User] < maxProbes {
			p.wanted = true
			places[p.job.User]++
		}
		if p.wanted {
			wanted = append(wanted, p)
		}
	}
	return wanted
}

// probeJob returns a part's probe as Slurm has it, or nil.
func (l *line) probeJob(spec *wire.Part) *Job {
	if j := l.view.jobs[probeFor(spec).key()]; j != nil && j.State < Running {
		return j
	}
	return nil
}

// awaitsProbe reports whether a part's probe is on its way.
func (l *line) awaitsProbe(spec *wire.Part) bool {
	p := l.probes[probeFor(spec).Label]
	return p != nil && p.failure == nil && l.probeJob(spec) == nil
}
