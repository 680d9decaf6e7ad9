package batchjob

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/watchdog"
)

// stagedWord begins a node's one line about its stage-in, which goes on with any trouble.
const stagedWord = "staged:"

// Stage implements pilot.Env. As on any cluster, a piece with no script takes half of its time.
func (f *flight) Stage(job *wire.StartShare) {
	if f.scripts == nil {
		time.AfterFunc(time.Duration(job.Task.PrepareLimit/2), func() { f.post(func() { f.pilot.Staged("") }) })
		return
	}
	nodes := f.scripts.guards.nodes
	go func() {
		trouble, err := stageEveryNode(f.ticket, nodes, f.dir, job)
		f.post(func() {
			if err != nil {
				f.pilot.Fail("its prepare command was cut short: " + err.Error())
			} else {
				f.pilot.Staged(trouble)
			}
		})
	}()
}

// stageEveryNode returns at the first trouble, which is the command's own. An error is not.
func stageEveryNode(ticket *wire.PilotTicket, nodes int, dir string, job *wire.StartShare) (trouble string, _ error) {
	srun, err := onEveryNode(ticket, nodes, stageWord, dir)
	order, badOrder := proto.Marshal(job)
	var complaint strings.Builder
	srun.Stdin, srun.Stderr = bytes.NewReader(order), &complaint
	output, noPipe := srun.StdoutPipe()
	if err = errors.Join(err, badOrder, noPipe); err == nil {
		err = srun.Start()
	}
	if err != nil {
		return "", err
	}
	for lines := bufio.NewScanner(output); lines.Scan(); {
		// A site's task prolog may print too.
		if trouble, said := strings.CutPrefix(lines.Text(), stagedWord); trouble != "" && said {
			return trouble, nil // The job is about to end, and the step with it.
		} else if said {
			nodes--
		}
	}
	if err := srun.Wait(); nodes > 0 {
		return "", fmt.Errorf("%.300s (%w)", strings.Join(strings.Fields(complaint.String()), " "), err)
	}
	return "", nil
}

// stage runs the prepare command of the job on its standard input. It says nothing if Slurm stops it.
func stage(pilotsDir string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	job := &wire.StartShare{}
	order, err := io.ReadAll(os.Stdin)
	if err := errors.Join(err, proto.Unmarshal(order, job)); err != nil {
		return err
	}
	dir, err := os.MkdirTemp(filepath.Dir(pilotsDir), ".tutti.")
	if err != nil {
		return err
	}
	chore := &wire.Chore{Kind: wire.Chore_KIND_STAGE, Node: ownNode(), Job: job, Limit: job.Task.PrepareLimit}
	trouble := new(watchdog.Scripts).StageIn(ctx, dir, chore, batchEnv(job, os.Getenv(commandsName)))
	if trouble != "" && jobspec.Lost(chore.End.GetOutcome()) {
		return errors.New(trouble) // It is the node's failure, and not the command's.
	}
	if trouble != "" {
		trouble = "on " + ownNode() + ": " + strings.Join(strings.Fields(trouble), " ")
	}
	if ctx.Err() == nil {
		fmt.Println(stagedWord + trouble)
	}
	return ctx.Err()
}
