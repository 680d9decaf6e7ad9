package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"tutti/api/tuttiv1"
)

// A trial is one pair of pieces, started in one way. Each asks for a minute and takes 10 s.
type trial struct {
	name     string
	user     string
	clusters [2]string
	sizes    [2]int
	// submitted and target are in seconds since the epoch, and so are the pieces' starts.
	submitted, target float64
	starts            [2][]float64
	// answer and promise are how long Tutti took over those, and lost says why each start was given up.
	answer, promise float64
	lost            []string
	// twin is the same pieces as plain jobs, submitted just before.
	twin *trial
}

func now() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

func (t *trial) file(piece int) string { return fmt.Sprint(t.name, "-", piece) }

func (t *trial) script(piece, seconds int) string {
	return fmt.Sprintf("date +%%s.%%N >> %s; sleep %d", t.file(piece), seconds)
}

// collect waits until both pieces have started.
func (b *bench) collect(t *trial) error {
	for piece := range t.starts {
		for t.starts[piece] = nil; t.starts[piece] == nil; {
			text, _ := os.ReadFile(filepath.Join(b.dir, t.file(piece))) // It is missing until the start.
			for _, word := range strings.Fields(string(text)) {
				at, err := strconv.ParseFloat(word, 64)
				if err != nil {
					return err
				}
				t.starts[piece] = append(t.starts[piece], at)
			}
			if t.starts[piece] == nil && !b.pause(time.Second) {
				return b.ctx.Err()
			}
		}
	}
	return nil
}

func (b *bench) piece(t *trial, piece, seconds int) *tuttiv1.Piece {
	return &tuttiv1.Piece{Cluster: t.clusters[piece], Nodes: int32(t.sizes[piece]), Script: &tuttiv1.Script{Text: t.script(piece, seconds), Dir: b.dir, Output: os.DevNull}}
}

// plain submits each piece to its own cluster as an ordinary job.
func (b *bench) plain(t *trial, seconds int, options ...string) (err error) {
	t.submitted = now()
	for piece, cluster := range t.clusters {
		if cluster == own {
			_, err = b.client.Submit(b.ctx, &tuttiv1.JobSpec{User: t.user, Limit: 60, Pieces: []*tuttiv1.Piece{b.piece(t, piece, seconds)}})
		} else {
			err = b.sbatch(cluster, t.sizes[piece], 1, t.script(piece, seconds), options...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *bench) withTutti(t *trial) error {
	t.twin = &trial{name: t.name + "-twin", user: t.user, clusters: t.clusters, sizes: t.sizes}
	if err := b.plain(t.twin, 0); err != nil {
		return err
	}
	t.submitted = now()
	summary, err := b.client.Submit(b.ctx, &tuttiv1.JobSpec{User: t.user, Limit: 60, Pieces: []*tuttiv1.Piece{b.piece(t, 0, 10), b.piece(t, 1, 10)}})
	if err != nil {
		return err
	}
	t.answer = now() - t.submitted
	job, err := b.client.Wait(b.ctx, summary.Id)
	if err != nil {
		return err
	}
	if job.Summary.State != tuttiv1.State_STATE_COMPLETED {
		return fmt.Errorf("%s did not complete: %v", t.name, job)
	}
	for _, event := range job.History {
		if event.Start != 0 {
			t.target, t.promise = event.Start, cmp.Or(t.promise, event.At-t.submitted)
		} else if strings.HasPrefix(event.Text, "gave up") || strings.HasPrefix(event.Text, "requeued") {
			t.lost = append(t.lost, event.Text)
		}
	}
	return errors.Join(b.collect(t), b.collect(t.twin))
}

func slurmTime(seconds float64) string {
	return time.Unix(int64(seconds), 0).Format("2006-01-02T15:04:05")
}

// withBegin asks both clusters for a start two minutes from now, which is longer than most jobs wait.
func (b *bench) withBegin(t *trial) error {
	t.target = float64(time.Now().Unix() + 120)
	return errors.Join(b.plain(t, 10, "--begin="+slurmTime(t.target)), b.collect(t))
}

// withReservations has an admin reserve nodes on both clusters, for the first time that both take.
func (b *bench) withReservations(t *trial) error {
	reserve := func(piece int) bool {
		_, err := b.slurms[t.clusters[piece]].Run("scontrol", "create", "reservation", "ReservationName="+t.name, "Users=root",
			fmt.Sprint("NodeCnt=", t.sizes[piece]), "StartTime="+slurmTime(t.target), "Duration=3")
		return err == nil
	}
	release := func() {
		for _, cluster := range t.clusters {
			_, _ = b.slurms[cluster].Run("scontrol", "delete", "ReservationName="+t.name) // It may have none.
		}
	}
	for t.target = float64(time.Now().Unix() + 60); !reserve(0) || !reserve(1); t.target += 15 {
		release()
		if b.ctx.Err() != nil {
			return b.ctx.Err()
		}
	}
	defer release()
	err := errors.Join(b.plain(t, 10, "--reservation="+t.name), b.collect(t))
	b.pause(13 * time.Second)
	return err
}
