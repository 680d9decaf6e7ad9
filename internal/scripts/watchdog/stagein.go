package watchdog

import (
	"context"
	"fmt"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/jobenv"
)

// stageIn runs a prepare command as a script with a watchdog of its own, and says what went wrong.
// One that has succeeded is not repeated for the same start, though the agent has restarted since.
func (c *Chores) stageIn(ctx context.Context, node folder, chore *wire.Chore, fences <-chan int64) (trouble string) {
	job, last := chore.Job, &wire.Chore{}
	name := &wire.Chore{
		Berth: chore.Berth, Boot: c.scripts.boot,
		Job: &wire.StartShare{Job: job.Job, Attempt: job.Attempt, Setting: &wire.Setting{Nodes: job.Setting.GetNodes()}},
	}
	if chore.Berth != 0 && node.read(stagedFile, last) == nil && proto.Equal(last, name) {
		return ""
	}
	_ = os.Remove(node.path(stagedFile)) // There may be none.
	order := watch.StageOrder(chore, jobenv.OfStageIn(chore.Job, chore.Node, ownerOf(chore.Job.Task)), Now())
	if _, slice := jobenv.NamingOf(order).CutSlice(chore.Node); slice > 0 && order.Setting.Slices != nil {
		order.Setting.Slices.Numbers = []int32{int32(slice)}
	} else {
		order.Setting.Slices = nil
	}
	if trouble = c.scripts.runStageIn(ctx, node.path(choreFolders[chore.Kind]), chore, order, fences); trouble == "" {
		_ = node.write(stagedFile, name, false) // Without it, the next agent runs the command again.
	}
	return trouble
}

// StageIn is that for a folder of its own, which it removes, and the variables of a batch system. Its receiver may be zero.
func (s *Scripts) StageIn(ctx context.Context, dir string, chore *wire.Chore, batchEnv []string) (trouble string) {
	return s.runStageIn(ctx, dir, chore, watch.StageOrder(chore, batchEnv, Now()), nil)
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
				s.logins.keep(chore.Node, order, own.handles[order.Share].folder)
				return watch.EndStage(chore, state)
			}
			if state.Ran && overdue == nil {
				overdue = time.After(time.Duration(chore.Limit) + watch.StageGrace)
			}
		}
	}
}
