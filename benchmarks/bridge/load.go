package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
)

// users are accounts that every Debian has.
var users = []string{"daemon", "bin", "sys", "games", "man", "lp", "nobody"}

// keepBusy keeps the backlog on a cluster until ctx ends. Its jobs take 1 to 6 nodes and ask
// for 1 to 3 minutes. A quarter run to their limits, and half of those ignore SIGTERM.
func (b *bench) keepBusy(ctx context.Context, cluster string, random *rand.Rand) {
	for ; ctx.Err() == nil; b.pause(2 * time.Second) {
		for range *backlog - b.waiting(cluster) {
			size, minutes := 1+random.IntN(6), 1+random.IntN(3)
			runtime, trap := (0.1+0.8*random.Float64())*60*float64(minutes), ""
			if random.IntN(4) == 0 {
				runtime, trap = 3600, []string{"", "trap '' TERM; "}[random.IntN(2)]
			}
			var err error
			if cluster == own {
				_, err = b.client.Submit(b.ctx, &tuttiv1.JobSpec{
					User: users[random.IntN(len(users))], Limit: 60 * float64(minutes), Runtime: &runtime,
					Pieces: []*tuttiv1.Piece{{Cluster: own, Nodes: int32(size)}},
				})
			} else {
				err = b.sbatch(cluster, size, minutes, fmt.Sprintf("%ssleep %.1f", trap, runtime), "--job-name=load")
			}
			if err != nil {
				log.Print(err)
			}
		}
	}
}

// waiting counts a cluster's ordinary jobs that have not started. An error counts as many.
func (b *bench) waiting(cluster string) (count int) {
	if cluster != own {
		ids, err := b.slurms[cluster].Run("squeue", "--noheader", "--states=PD", "--name=load", "--format=%i")
		if err != nil {
			return *backlog
		}
		return strings.Count(ids, "\n")
	}
	jobs, err := b.client.List(b.ctx, client.Filter{Schedulers: []string{own}, SkipEstimates: true})
	if err != nil {
		return *backlog
	}
	for _, job := range jobs {
		if job.State == tuttiv1.State_STATE_PENDING {
			count++
		}
	}
	return count
}

func (b *bench) sbatch(cluster string, size, minutes int, script string, options ...string) error {
	options = append(options, fmt.Sprint("--nodes=", size), fmt.Sprint("--time=", minutes), "--chdir="+b.dir, "--output=/dev/null", "--wrap="+script)
	_, err := b.slurms[cluster].Run("sbatch", options...)
	return err
}
