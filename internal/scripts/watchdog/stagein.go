package watchdog

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/units"
)

// stageWindow is how long the launch of a prepare command may take.
const stageWindow = 20 * time.Second

// stageIn runs a prepare command as a script with a watchdog of its own, and says what went wrong.
// Anyone can read a job's reason, so that has none of the command's output.
func (c *Chores) stageIn(ctx context.Context, node folder, chore *wire.Chore) (trouble string) {
	dir := node.path(choreFolders[chore.Kind])
	defer os.RemoveAll(dir) //nolint:errcheck // The next agent removes it.
	s, err := openReadable(dir, nil)
	if err != nil {
		return lastWords(nil, fmt.Errorf("its node cannot write in %s: %w", dir, rootCause(err)))
	}
	defer s.Close()
	s.Links, s.cgroup = c.scripts.Links, c.scripts.cgroup
	order := stageOrder(chore, c.cluster.GPUsOf(chore.Node))
	s.Start(order)
	for stop := ctx.Done(); ; {
		select {
		case <-stop:
			stop = nil
			s.Kill(&wire.KillShare{Share: order.Share, Outcome: wire.Outcome_OUTCOME_CANCELLED})
		case <-s.posted:
		}
		for _, state := range s.takeNews() {
			if state.Phase == wire.ShareState_PHASE_ENDED {
				return stageTrouble(chore, state)
			}
		}
	}
}

// stageOrder has the command run as the piece's script would, and add to the same files.
func stageOrder(chore *wire.Chore, gpus int) *wire.StartShare {
	job, now := chore.Job, Now()
	task, script := job.Task, job.Task.Script
	order := &wire.StartShare{
		Share: 1, Job: job.Job, Attempt: job.Attempt, Task: proto.CloneOf(task), Setting: cmp.Or(proto.CloneOf(job.Setting), &wire.Setting{}),
		Window: &wire.Window{Opens: int64(now), Closes: int64(now.Add(min(stageWindow, time.Duration(chore.Limit))))},
	}
	order.Task.Limit, order.Task.Warning, order.Task.Script = chore.Limit, nil, &tuttiv1.Script{
		Text: script.Prepare, Env: script.Env, Dir: script.Dir, Output: script.Output, Error: script.Error, Patterns: script.Patterns,
		Append: true, Umask: script.Umask, Limits: script.Limits, Gid: script.Gid, Login: script.Login,
	}
	order.Setting.Nodes = cmp.Or(order.Setting.Nodes, chore.Node)
	order.Setting.BatchEnv = jobenv.OfStageIn(job, chore.Node, gpus, ownerOf(task))
	return order
}

func stageTrouble(chore *wire.Chore, end *wire.ShareState) string {
	var trouble string
	switch {
	case end.Outcome == wire.Outcome_OUTCOME_COMPLETED:
		return ""
	case end.Outcome == wire.Outcome_OUTCOME_TIMEOUT:
		trouble = "it did not end within " + units.FormatDuration(time.Duration(chore.Limit))
	case end.Outcome == wire.Outcome_OUTCOME_FAILED && end.Ran:
		trouble = fmt.Sprint("exit code ", end.ExitCode)
	default:
		return cmp.Or(end.Detail, errStopped.Error())
	}
	if chore.Job.Task.Script.Output == "" && chore.Job.Task.Script.Error == "" {
		return trouble + "; see " + filepath.Base(end.Output)
	}
	return trouble + "; see its output"
}
