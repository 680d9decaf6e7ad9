package main

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"tutti/api/tuttiv1"
)

const (
	users     = 1800
	campaigns = 2
	batchJobs = 250
	// mostUnfinished is what a scheduler may have before more is sent.
	mostUnfinished = 6000
)

// A user has one login environment, and a script for each campaign.
type user struct {
	name    string
	env     []string
	scripts [campaigns]string
	jobs    atomic.Int64
}

var everyone = sync.OnceValue(func() (all []*user) {
	dice := rand.New(rand.NewPCG(1, 1))
	words := strings.Fields(strings.Repeat("opt apps lib bin module load srun gcc openmpi python scratch ", 40))
	for range 400 {
		words = append(words, fmt.Sprintf("%x", dice.Uint32()>>4))
	}
	prose := func(length int) (text string) {
		for len(text) < length {
			text += "/" + words[dice.IntN(len(words))]
		}
		return text[:length]
	}
	for n := range users {
		u := &user{name: fmt.Sprintf("user%04d", n)}
		for i := range 61 {
			u.env = append(u.env, fmt.Sprintf("V%d=%s", i, prose(60)))
		}
		for i := range u.scripts {
			u.scripts[i] = "#!/bin/sh\n#SBATCH -J run-%d\n#" + prose(2000) + "\nSEED=%d\n#" + prose(1900) + "\nsrun ./model --alpha %.6f\n"
		}
		all = append(all, u)
	}
	return all
})

// draw returns a job of a user's. The first of them is 85 times as busy as the last. Three numbers in a script,
// three of its variables and its folder differ from job to job.
func draw(dice *rand.Rand, scripted bool, clusters ...string) *tuttiv1.JobSpec {
	place, run := dice.Float64(), dice.IntN(100_000)
	u := everyone()[int(place*place*users)]
	u.jobs.Add(1)
	spec := &tuttiv1.JobSpec{User: u.name, Name: fmt.Sprint("run-", run), Limit: 3600}
	for _, cluster := range clusters {
		piece, campaign := &tuttiv1.Piece{Cluster: cluster, Nodes: 1}, dice.IntN(campaigns)
		if dir := fmt.Sprintf("/scratch/%s/campaign-%d/run-%d", u.name, campaign, run); scripted {
			piece.Script = &tuttiv1.Script{
				Text: fmt.Sprintf(u.scripts[campaign], run, dice.Uint32(), dice.Float64()), Dir: dir, Output: "slurm-%j.out", Patterns: true,
				Env: append([]string{"PWD=" + dir, fmt.Sprint("SSH_CLIENT=10.0.0.1 ", dice.IntN(65536), " 22"), fmt.Sprint("CASE=", dice.Uint32())}, u.env...),
			}
		}
		spec.Pieces = append(spec.Pieces, piece)
	}
	return spec
}

// await returns once a scheduler has at most so many unfinished jobs.
func (s *site) await(scheduler string, most int32) {
	for ; ; time.Sleep(10 * time.Millisecond) {
		if status := must(s.Status(s.ctx, scheduler)); status.Queued+status.Held+status.Running <= most {
			return
		}
	}
}

// submit sends specs of so many tasks each from several goroutines, as fast as the pacing scheduler finishes them, if there is one.
func (s *site) submit(count, tasks int, pacing string, next func(*rand.Rand) *tuttiv1.JobSpec) {
	var all errgroup.Group
	all.SetLimit(6)
	batch := max(1, min(batchJobs, mostUnfinished/tasks))
	for sent := 0; sent < count && s.ctx.Err() == nil; sent += batch {
		if pacing != "" && sent%(8*batch) == 0 {
			s.await(pacing, mostUnfinished)
		}
		all.Go(func() error {
			dice, specs := rand.New(rand.NewPCG(rand.Uint64(), 2)), make([]*tuttiv1.JobSpec, min(batch, count-sent))
			for i := range specs {
				specs[i] = next(dice)
			}
			for _, result := range s.SubmitBatch(s.ctx, specs) {
				if result.Err != nil {
					return result.Err
				}
			}
			return nil
		})
	}
	check(all.Wait())
}
