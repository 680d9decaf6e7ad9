package bridge

import (
	"cmp"
	"fmt"
	"hash/fnv"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A probe is a Slurm job that never starts. Slurm's taking it proves that the owner may run
// such a job, and its priority gives the rank of all their parts of that limit whose widest
// piece with that payer has that size and those GPUs. Each piece is a job of its own, so Slurm need not take them all as one.
type probe struct {
	job Submission
	// parts counts those in the line that it stands for.
	parts int
	// wanted is set once it has one of its owner's places.
	wanted bool
	// failure is what came of the last try at submitting it.
	failure error
	veto    veto
}

func (p *probe) submitted(err error, now core.Time) {
	p.failure = err
	if p.veto.note(aboutTheJob(err), now); p.veto.lasted(vetoPatience) {
		p.failure = Refusal(err.Error())
	}
}

// refused reports whether Slurm will not have it, for good or for now.
func (p *probe) refused() bool { return p.veto.err != nil }

// jobFor returns what Slurm is asked for a piece.
func jobFor(spec *wire.Part, piece *tuttiv1.Piece) Submission {
	return Submission{
		User: spec.User, Account: cmp.Or(piece.Account, spec.Account), Partition: piece.Partition, QOS: piece.Qos,
		Size: piece.Nodes, GPUs: piece.Gpus, Limit: wholeMinutes(limitOf(spec, piece)),
	}
}

const probePrefix = "rank-"

// payer begins the labels of the probes that are under the same limits.
func (s Submission) payer() string {
	return probePrefix + digest(s.User, s.Account, s.Partition, s.QOS)
}

func payerOf(key jobKey) string {
	return key.label[:max(0, strings.LastIndex(key.label, "-"))] + key.user
}

func digest(values ...any) string {
	sum := fnv.New64a()
	fmt.Fprintln(sum, values...)
	return fmt.Sprintf("%010x", sum.Sum64()>>24)
}

// probesFor returns a part's probes, one for each payer.
func probesFor(spec *wire.Part) (all []Submission) {
	for _, piece := range spec.Pieces {
		s := jobFor(spec, piece)
		s.Label = s.payer() + "-" + digest(s.Size, s.GPUs, s.Limit)
		if i := slices.IndexFunc(all, func(other Submission) bool { return other.payer() == s.payer() }); i < 0 {
			all = append(all, s)
		} else if s.Size > all[i].Size {
			all[i] = s
		}
	}
	return all
}

func (l *line) useProbe(spec *wire.Part) {
	for _, job := range probesFor(spec) {
		if l.probes[job.Label] == nil {
			l.probes[job.Label] = &probe{job: job}
		}
		l.probes[job.Label].parts++
	}
}

func (l *line) dropProbe(spec *wire.Part) {
	if spec == nil {
		return
	}
	for _, job := range probesFor(spec) {
		p := l.probes[job.Label]
		if p.parts--; p.parts == 0 {
			delete(l.probes, job.Label)
			l.changed = true
		}
	}
}

// wantedProbes returns those that Slurm should have. It gives out places as they come free. One that
// Slurm refuses has no job, so it is tried again without a place.
func (l *line) wantedProbes() (wanted []*probe) {
	all, places := inOrder(l.probes), map[string]int{}
	for _, p := range all {
		p.wanted = p.wanted && !p.refused()
		if p.wanted {
			places[p.job.User]++
		}
	}
	for _, p := range all {
		if !p.wanted && !p.refused() && places[p.job.User] < maxProbes {
			p.wanted = true
			places[p.job.User]++
		}
		if p.wanted || p.refused() {
			wanted = append(wanted, p)
		}
	}
	return wanted
}

// probeJob returns the lowest of a part's probes as Slurm has it, or nil if it lacks any.
func (l *line) probeJob(spec *wire.Part) (lowest *Job) {
	for _, job := range probesFor(spec) {
		if j := l.view.pending(job); j == nil {
			return nil
		} else if lowest == nil || j.Priority < lowest.Priority {
			lowest = j
		}
	}
	return lowest
}

func (v *view) pending(job Submission) *Job {
	if j := v.jobs[job.key()]; j != nil && j.State < Running {
		return j
	}
	return nil
}

// probeFailure returns why Slurm has not taken one of a part's probes, if it has said.
func (l *line) probeFailure(spec *wire.Part) error {
	for _, job := range probesFor(spec) {
		if p := l.probes[job.Label]; p != nil && p.failure != nil && l.view.pending(job) == nil {
			return p.failure
		}
	}
	return nil
}

// awaitsProbe reports whether a part's probe is on its way.
func (l *line) awaitsProbe(spec *wire.Part) bool {
	return l.parts[spec.Job] != nil && l.probeFailure(spec) == nil && l.probeJob(spec) == nil
}
