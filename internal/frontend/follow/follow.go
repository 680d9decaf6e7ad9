// Package follow prints the output files of jobs. The schedulers say which files they are, and
// it reads each on this machine if that very file is there, or else on the job's node.
package follow

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

const (
	// readEvery is how often the files are read, and askEvery the longest pause between questions.
	readEvery = 100 * time.Millisecond
	askEvery  = 2 * time.Second
)

// A Request names the output to print.
type Request struct {
	// IDs are jobs, workflows and arrays.
	IDs []uint64
	// Piece keeps one piece of a workflow, unless it is negative.
	Piece int
	// Follow waits for the jobs to start, and goes on until they have all ended.
	Follow bool
	// Stdout gets the output files, and Stderr any separate error files.
	Stdout, Stderr io.Writer
	// Note is told what a user who follows should know.
	Note func(string)
}

// A news is what one round of questions found.
type news struct {
	// jobs have changed since the last round.
	jobs []*tuttiv1.Job
	// several says that more than one script may write.
	several bool
	last    bool
	err     error
}

// Print copies the files that a request names.
func Print(ctx context.Context, c *client.Client, r Request) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Questions have a goroutine of their own, so output flows while a scheduler is away.
	rounds := make(chan news, 2) // There is room for what is under way when Print returns.
	go ask(ctx, c, r, rounds)
	p := &printer{Request: r, me: c.User(), byPath: map[location]*file{}, labels: map[string]bool{}, restarts: map[uint64]uint32{}}
	p.read = func(f *file, buffer []byte, offset int64) ([]byte, int64, error) {
		return f.read(context.WithoutCancel(ctx), c, buffer, offset) // Each read has its own patience, and the reader may be slow.
	}
	defer p.close()
	for {
		var round news
		select {
		case round = <-rounds:
		case <-time.After(readEvery):
		}
		p.several = p.several || round.several
		for _, job := range round.jobs {
			round.err = cmp.Or(round.err, p.learn(job))
		}
		if err := cmp.Or(round.err, p.copyAll(round.last)); err != nil {
			return err
		}
		if round.last {
			return p.trouble()
		}
	}
}

func ask(ctx context.Context, c *client.Client, r Request, rounds chan<- news) {
	known := map[uint64]string{}
	for began := time.Now(); ; {
		asked := time.Now()
		round := askOnce(ctx, c, r, known)
		if rounds <- round; round.last || round.err != nil {
			return
		}
		time.Sleep(min(20*time.Millisecond+time.Since(began)/16, askEvery) + 4*time.Since(asked))
	}
}

// askOnce lists the jobs, and gets those that may have new files. Known has the
// state and start that each had when its files were last all named.
func askOnce(ctx context.Context, c *client.Client, r Request, known map[uint64]string) news {
	listed, err := c.List(ctx, client.Filter{IDs: r.IDs, SkipEstimates: true})
	if err != nil {
		return news{err: err}
	}
	round := news{several: len(listed) > 1, last: true}
	var waiting []uint64
	for _, summary := range listed {
		if queued(summary) && round.several && !r.Follow {
			waiting = append(waiting, summary.Id)
		}
	}
	// One that waits has output only if it has run before.
	details, err := c.Details(ctx, waiting)
	if err != nil {
		return news{err: err}
	}
	for _, summary := range listed {
		round.last = round.last && (jobspec.Finished(summary.State) || !r.Follow)
		stage := fmt.Sprint(summary.State, summary.Start)
		if known[summary.Id] == stage || queued(summary) && round.several && details[summary.Id].GetAttempt() <= 1 {
			continue
		}
		job, err := c.Peek(ctx, summary.Id)
		if err != nil {
			return news{err: err}
		}
		round.jobs = append(round.jobs, job)
		if dying(job) {
			round.last = round.last && !r.Follow
		} else if !jobspec.Underway(summary.State) || started(job) {
			known[summary.Id] = stage
		}
	}
	return round
}

func queued(job *tuttiv1.Summary) bool {
	return !jobspec.Underway(job.State) && !jobspec.Finished(job.State)
}

// dying reports whether a cancelled job's script may still be writing its last words.
func dying(job *tuttiv1.Job) bool {
	return job.Summary.State == tuttiv1.State_STATE_CANCELLED &&
		time.Since(time.Unix(int64(job.Ended), 0)).Abs() < jobspec.GraceOf(job.Spec)+2*core.KillGrace &&
		slices.ContainsFunc(job.Runs, func(run *tuttiv1.PieceRun) bool { return run.Nodes != "" && run.Ended == 0 })
}

// started reports whether every script of a running job has opened its files.
func started(job *tuttiv1.Job) bool {
	for i, piece := range job.Spec.GetPieces() {
		if writes(i, piece) && (i >= len(job.Runs) || job.Runs[i].Output == "") {
			return false
		}
	}
	return len(job.Runs) > 0
}

func writes(index int, piece *tuttiv1.Piece) bool {
	return piece.Script != nil && (index == 0 || !piece.Script.Hetjob)
}
