package explore

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// togetherSeeds are bits of the seed. With them, one change names jobs, arrays and workflows of
// all schedulers, while one of those loses its leader.
const togetherSeeds = focusedSeeds | 1<<21

// changeAt is when that change is sent. Until then no job starts, but those that fill the clusters.
const changeAt = 10

// What the change does.
const (
	cancelsAll = iota
	holdsQueued
	releasesAll
	// stopsHalfway is a hold whose client goes away after the first round.
	stopsHalfway
)

func (r *run) playTogether(seed uint64, log io.Writer) (*record.Record, error) {
	kind := pick(r.dice, cancelsAll, cancelsAll, holdsQueued, releasesAll, releasesAll, stopsHalfway)
	if err := r.prepare(r.drawPair(2, 2), func() *trace.Trace { return r.drawTogether(kind) }, log); err != nil {
		return nil, err
	}
	played, err := r.play(sim.Options{Seed: seed, Full: true, Log: log}, func() { r.sim.At(changeAt, func() { r.sendTogether(kind) }) })
	if err != nil {
		return played, err
	}
	return played, r.checkTogether(kind, played)
}

func (r *run) drawTogether(kind int) *trace.Trace {
	var lines []*trace.Line
	add := func(id string, runtime float64, pieces ...trace.Piece) *trace.Line {
		lines = append(lines, &trace.Line{At: float64(len(lines)) / 2, ID: id, User: pick(r.dice, users...), Limit: 60, Runtime: &runtime, Pieces: pieces})
		return lines[len(lines)-1]
	}
	ash, beech := trace.Piece{Cluster: "ash", Nodes: 2}, trace.Piece{Cluster: "beech", Nodes: 2}
	if kind != releasesAll {
		// The wide job keeps the rest off the idle node.
		add("filler-ash", 40, trace.Piece{Cluster: "ash", Nodes: 1})
		add("filler-beech", 40, beech)
		add("wide", 1, ash).Priority = 20
		ash.Nodes = 1
	}
	for i, priority := range r.Perm(r.between(3, 7)) {
		job := add(fmt.Sprint("job", i), 1, pick(r.dice, []trace.Piece{ash}, []trace.Piece{ash, beech})...)
		job.Priority, job.Held, job.Tasks = int32(priority), new(kind == releasesAll), pick(r.dice, 0, 0, 2)
		if kind == cancelsAll && r.chance(0.5) {
			job.Pieces, job.AfterAny = pick(r.dice, job.Pieces, []trace.Piece{beech}), []string{pick(r.dice, lines[:len(lines)-1]...).ID}
		}
		if kind == cancelsAll && r.chance(0.3) {
			job.Tasks = 260 // That is more than one slice.
		}
	}
	lost := &trace.Line{At: changeAt + r.scale(0.001, 1), Fault: pick(r.dice, trace.Kill, trace.Pause), For: 5, Who: trace.Leader, Target: r.site.GroupName(r.IntN(3))}
	return inOrder(append(lines, lost), 30)
}

func (r *run) sendTogether(kind int) {
	var lines []*trace.Line
	for _, job := range r.trace.Lines {
		switch {
		case job.Kind() != trace.KindJob:
		case kind == cancelsAll:
			lines = append(lines, &trace.Line{At: changeAt, Cancel: job.ID})
		case !isFiller(job.ID):
			lines = append(lines, &trace.Line{At: changeAt, Update: job.ID, Gates: trace.Gates{Held: new(kind != releasesAll)}})
		}
	}
	change := r.sim.NewChange(lines)
	change.Prepare(func() {
		for _, group := range change.Groups() {
			if kind != stopsHalfway {
				r.sim.At(r.sim.Now()+r.scale(0.001, 2), func() { change.Make(group) })
			}
		}
	})
}

func isFiller(id string) bool { return strings.HasPrefix(id, "filler") }

// checkTogether demands that a release starts the highest job first, and that a cancel or a hold starts none.
func (r *run) checkTogether(kind int, played *record.Record) error {
	runs := slices.DeleteFunc(slices.Clone(played.Runs), func(run record.Run) bool { return isFiller(run.ID) })
	if len(runs) == 0 {
		return nil
	}
	first := slices.MinFunc(runs, func(a, b record.Run) int { return cmp.Compare(a.Start, b.Start) })
	highest := slices.MaxFunc(r.trace.Lines, func(a, b *trace.Line) int { return cmp.Compare(a.Priority, b.Priority) })
	switch job, _, _ := strings.Cut(first.ID, "_"); {
	case kind == releasesAll && job != highest.ID:
		return fmt.Errorf("%s started before %s, which is higher and was released with it", first.ID, highest.ID)
	case kind == cancelsAll, kind != releasesAll && first.Start < r.healedAt:
		return fmt.Errorf("%s started at %.3f, which only the change that named it could allow", first.ID, first.Start)
	}
	return nil
}
