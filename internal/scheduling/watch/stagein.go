package watch

import (
	"cmp"
	"fmt"
	"path"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

// A prepare command runs as a script, with a watchdog of its own.

// stageWindow is how long the launch of a prepare command may take.
const stageWindow = 20 * time.Second

// StageGrace is short, so that a command that runs out of time is known to have failed before its start is given up and tried again.
const StageGrace = 2 * time.Second

// StageOrder has the command run as the piece's script would, and add to the same files.
func StageOrder(chore *wire.Chore, batchEnv []string, now core.Time) *wire.StartShare {
	order := agent.StageLaunch(chore.Job, chore.Limit)
	order.Share, order.Fence = 1, chore.Fence
	window := stageWindow
	if script := order.Task.Script; script.Login || script.Guest { // The launch runs its owner's profile.
		window = jobspec.UsualPrepareLimit
	}
	order.Window = &wire.Window{Opens: int64(now), Closes: int64(now.Add(min(window, time.Duration(chore.Limit))))}
	order.Setting.Nodes = cmp.Or(order.Setting.Nodes, chore.Node)
	order.Setting.BatchEnv = batchEnv
	return order
}

// EndStage gives a stage-in its end, and says what went wrong. Anyone can read a job's reason, so that has none of the command's output.
func EndStage(chore *wire.Chore, end *wire.ShareState) (trouble string) {
	switch chore.End = end; {
	case end.Outcome == wire.Outcome_OUTCOME_COMPLETED:
		return ""
	case end.FrozenFor > 0: // That may be why it failed.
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
		return cmp.Or(end.Detail, "stopped before its end")
	}
	if chore.Job.Task.Script.Output == "" && chore.Job.Task.Script.Error == "" {
		return trouble + "; see " + path.Base(end.Output)
	}
	return trouble + "; see its output"
}
