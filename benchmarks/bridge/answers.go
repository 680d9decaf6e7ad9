package main

import (
	"errors"
	"fmt"
	"time"

	"tutti/api/tuttiv1"
)

// answerTrials is how many workflows are submitted in each state of the queue.
const answerTrials = 30

// measureAnswers fills two Slurms' queues, and then times submissions. It times Slurm's own
// commands with and without the bridges, by turns.
func (b *bench) measureAnswers(up func() (down func() error, err error)) error {
	clusters := [2]string{slurmNames[0], slurmNames[1]}
	for _, cluster := range clusters {
		for i := range *pending + *nodes {
			if err := b.sbatch(cluster, 1+i%6, 30+i%90, "sleep 3600"); err != nil {
				return err
			}
		}
	}
	for round := range 3 {
		b.timeCommands(fmt.Sprint("Round ", round+1, ", without Tutti"), clusters[0])
		down, err := up()
		if err != nil {
			return err
		}
		var answers []float64
		for i := 0; i < answerTrials && err == nil && b.pause(300*time.Millisecond); i++ {
			t := &trial{name: "answer", clusters: clusters, sizes: [2]int{1 + i%5, 1 + round}}
			began := now()
			_, err = b.client.Submit(b.ctx, &tuttiv1.JobSpec{User: users[i%len(users)], Limit: 60, Pieces: []*tuttiv1.Piece{b.piece(t, 0, 1), b.piece(t, 1, 1)}})
			answers = append(answers, now()-began)
		}
		fmt.Printf("Round %d, answers to submissions: %s\n", round+1, spread(answers))
		b.timeCommands(fmt.Sprint("Round ", round+1, ", with Tutti"), clusters[0])
		if err := errors.Join(err, down()); err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) timeCommands(title, cluster string) {
	var listing, submitting []float64
	timed := func(into *[]float64, name string, args ...string) {
		began := now()
		if _, err := b.slurms[cluster].Run(name, args...); err == nil {
			*into = append(*into, now()-began)
		}
	}
	for i := 0; i < 100 && b.pause(130*time.Millisecond); i++ {
		timed(&listing, "squeue", "--user=nobody")
		timed(&submitting, "sbatch", "--hold", "--job-name=timed", "--wrap=true")
	}
	fmt.Printf("%s\n  squeue: %s\n  sbatch: %s\n", title, spread(listing), spread(submitting))
	_, _ = b.slurms[cluster].Run("scancel", "--name=timed") // A few more held jobs would change nothing.
}
