package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// warmUp lets the first jobs, which all start together, get out of step.
const warmUp = 90 * time.Second

func (b *bench) measureStarts() error {
	loading, enough := context.WithCancel(b.ctx)
	defer enough()
	for i, cluster := range append([]string{own}, slurmNames...) {
		go b.keepBusy(loading, cluster, rand.New(rand.NewPCG(*seed, uint64(i+1))))
	}
	b.pause(warmUp)
	random := rand.New(rand.NewPCG(*seed, 0))
	var trials errgroup.Group
	var bridged, mixed, begun, reserved []*trial
	try := func(list *[]*trial, way func(*trial) error, name string, partner string) {
		order := random.Perm(len(slurmNames))
		t := &trial{
			name: fmt.Sprint(name, len(*list)), user: users[random.IntN(len(users))],
			clusters: [2]string{slurmNames[order[0]], cmp.Or(partner, slurmNames[order[1]])}, sizes: [2]int{2 + random.IntN(2), 2 + random.IntN(2)},
		}
		*list = append(*list, t)
		trials.Go(func() error { return way(t) })
	}
	for i := 0; i < *workflows && b.pause(time.Duration(2*random.Float64()*float64(*gap))); i++ {
		switch i % 4 {
		case 0:
			try(&mixed, b.withTutti, "mixed", own)
			continue
		case 1:
			try(&begun, b.withBegin, "begin", "")
		case 3:
			try(&reserved, b.withReservations, "reserved", "")
		}
		try(&bridged, b.withTutti, "bridged", "")
	}
	err := trials.Wait()
	enough()
	report("Tutti, on two Slurm clusters", bridged)
	report("Tutti, on one Slurm cluster and one of its own", mixed)
	report("sbatch --begin", begun)
	report("Reservations made by hand", reserved)
	b.pause(30 * time.Second)
	for _, name := range slurmNames {
		left, failure := b.slurms[name].Leftovers()
		fmt.Printf("Left in %s: %v\n", name, left)
		err = errors.Join(err, failure)
	}
	return err
}

func report(title string, trials []*trial) {
	var skews, lateness, waits, plainWaits, answers, promises []float64
	var onTime, uneven, kept int
	var lost []string
	for _, t := range trials {
		if t.starts[0] == nil || t.starts[1] == nil || len(t.starts[0]) != len(t.starts[1]) {
			uneven++
			continue
		}
		a, b := slices.Max(t.starts[0]), slices.Max(t.starts[1])
		late := max(math.Abs(a-t.target), math.Abs(b-t.target))
		skews, lateness, waits = append(skews, math.Abs(a-b)), append(lateness, late), append(waits, max(a, b)-t.submitted)
		if late <= 5 {
			onTime++
		}
		if t.twin != nil && t.twin.starts[1] != nil {
			plainWaits = append(plainWaits, max(t.twin.starts[0][0], t.twin.starts[1][0])-t.twin.submitted)
			answers, promises, lost = append(answers, t.answer), append(promises, t.promise), append(lost, t.lost...)
			kept += 1 - min(1, len(t.lost))
		}
	}
	fmt.Printf("\n%s\n  both within 5 s of T: %d of %d\n  one piece without the other: %d\n", title, onTime, len(trials), uneven)
	fmt.Printf("  skew: %s\n  after T: %s\n  mean wait: %.1f s\n", spread(skews), spread(lateness), mean(waits))
	if plainWaits != nil {
		fmt.Printf("  mean wait of the slower piece as a plain job: %.1f s\n  answer: %s\n  promise: %s\n  no start given up: %d\n",
			mean(plainWaits), spread(answers), spread(promises), kept)
	}
	for _, why := range lost {
		fmt.Println("   ", why)
	}
}
