package watchdog

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/units"
)

// stageWindow is how long the launch of a prepare command may take.
const stageWindow = 20 * time.Second

// stageGrace is short, so that a command that runs out of time is known to have failed before its start is given up and tried again.
const stageGrace = 2 * time.Second

// stageIn runs a prepare command as a script with a watchdog of its own, and says what went wrong.
// Anyone can read a job's reason, so that has none of the command's output.
func (c *Chores) stageIn(ctx context.Context, node folder, chore *wire.Chore, fences <-chan int64) (trouble string) {
	order := stageOrder(chore, jobenv.OfStageIn(chore.Job, chore.Node, ownerOf(chore.Job.Task)))
	if _, slice := jobenv.NamingOf(order).CutSlice(chore.Node); slice > 0 && order.Setting.Slices != nil {
		order.Setting.Slices.Numbers = []int32{int32(slice)}
	} else {
		order.Setting.Slices = nil
	}
	return c.scripts.runStageIn(ctx, node.path(choreFolders[chore.Kind]), chore, order, fences)
}

// StageIn is that for a folder of its own, which it removes, and the variables of a batch system. Its receiver may be zero.
func (s *Scripts) StageIn(ctx context.Context, dir string, chore *wire.Chore, batchEnv []string) (trouble string) {
	return s.runStageIn(ctx, dir, chore, stageOrder(chore, batchEnv), nil)
}

func (s *Scripts) runStageIn(ctx context.Context, dir string, chore *wire.Chore, order *wire.StartShare, fences <-chan int64) (trouble string) {
	defer os.RemoveAll(dir) //nolint:errcheck // The next agent removes it.
	own, err := openReadable(dir, nil)
	if err != nil {
		unfit := lastWords(nil, fmt.Errorf("cannot write in %s: %w", dir, rootCause(err)))
		chore.End = &wire.ShareState{Outcome: wire.Outcome_OUTCOME_NOT_STARTED, Unfit: unfit}
		return "its node " + unfit
	}
	defer own.Close()
	own.Links, own.cgroup = s.Links, s.cgroup
	if s.Occupied != nil {
		own.Occupied = s.Occupied
	}
	own.Start(order)
	var overdue <-chan time.Time
	for stop := ctx.Done(); ; {
		select {
		case <-overdue:
			own.Kill(&wire.KillShare{Share: order.Share, Outcome: wire.Outcome_OUTCOME_TIMEOUT, AtOnce: true})
		case <-stop:
			stop = nil
			own.Kill(&wire.KillShare{Share: order.Share, Outcome: wire.Outcome_OUTCOME_CANCELLED})
		case fence := <-fences:
			own.Renew(&wire.Renewal{Share: order.Share, Fence: fence})
		case <-own.posted:
		}
		for _, state := range own.takeNews() {
			if state.Phase == wire.ShareState_PHASE_ENDED {
				chore.End = state
				return stageTrouble(chore, state)
			}
			if state.Ran && overdue == nil {
				overdue = time.After(time.Duration(chore.Limit) + stageGrace)
			}
		}
	}
}

// stageOrder has the command run as the piece's script would, and add to the same files.
func stageOrder(chore *wire.Chore, batchEnv []string) *wire.StartShare {
	order, now := agent.StageLaunch(chore.Job, chore.Limit), Now()
	order.Share, order.Fence = 1, chore.Fence
	order.Window = &wire.Window{Opens: int64(now), Closes: int64(now.Add(min(stageWindow, time.Duration(chore.Limit))))}
	order.Setting.Nodes = cmp.Or(order.Setting.Nodes, chore.Node)
	order.Setting.BatchEnv = batchEnv
	return order
}

func stageTrouble(chore *wire.Chore, end *wire.ShareState) string {
	var trouble string
	switch {
	case end.Outcome == wire.Outcome_OUTCOME_COMPLETED:
		return ""
	case agent.FrozenFor(end, Now()) > 0: // That may be why it failed.
		end.Outcome = wire.Outcome_OUTCOME_NODE_FAILURE
		return "it was frozen for some of its time, for want of word from its scheduler"
	case end.Outcome == wire.Outcome_OUTCOME_TIMEOUT:
		trouble = "it did not end within " + units.FormatDuration(time.Duration(chore.Limit))
	case end.Outcome == wire.Outcome_OUTCOME_FAILED && end.Ran:
		trouble = fmt.Sprint("exit code ", end.ExitCode)
		if end.OutOfMemory {
			trouble += ", perhaps out of memory"
		}
	default:
		return cmp.Or(end.Detail, errStopped.Error())
	}
	if chore.Job.Task.Script.Output == "" && chore.Job.Task.Script.Error == "" {
		return trouble + "; see " + filepath.Base(end.Output)
	}
	return trouble + "; see its output"
}
