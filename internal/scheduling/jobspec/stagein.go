package jobspec

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/text/units"
)

// A prepare command has UsualPrepareLimit unless its owner states a time, which may be up to MaxPrepareLimit.
const (
	UsualPrepareLimit = time.Minute
	MaxPrepareLimit   = 6 * time.Hour
)

// StageFailed begins the reason of a job whose stage-in has.
const StageFailed = "its prepare command failed"

// checkStageIn checks an option of a piece. Without a script, a time alone stands for a stage-in that takes so long.
func checkStageIn(option, piece *tuttiv1.Piece) error {
	script := option.Script
	if inheritsScript(option) {
		script = piece.Script
	}
	switch command, limit := script.GetPrepare(), option.PrepareLimit; {
	case limit != 0 && !within(limit, 1, MaxPrepareLimit.Seconds()):
		return fmt.Errorf("prepare_limit must be from 1s to %s, not %.12g seconds", units.FormatDuration(MaxPrepareLimit), limit)
	case limit != 0 && script != nil && command == "":
		return errors.New("prepare_limit needs a prepare command")
	case command != "" && strings.TrimSpace(command) == "":
		return errors.New("the prepare command is empty")
	case strings.ContainsRune(command, 0):
		return errors.New("the prepare command contains a NUL byte")
	default:
		return checkSize("the prepare command", len(command), MaxScript)
	}
}

func inheritsScript(option *tuttiv1.Piece) bool {
	return option.Script == nil || OnlyEnv(option.Script)
}

// tidyStageIn gives each option the time of the command that it would run.
func tidyStageIn(piece *tuttiv1.Piece) {
	for _, option := range Options(piece) {
		if inheritsScript(option) {
			option.PrepareLimit = cmp.Or(option.PrepareLimit, piece.PrepareLimit)
		} else if option.Script.Prepare != "" {
			option.PrepareLimit = cmp.Or(option.PrepareLimit, UsualPrepareLimit.Seconds())
		}
	}
}

// longestStageIn returns the longest prepare_limit of some pieces and their alternatives.
func longestStageIn(pieces []*tuttiv1.Piece) (longest time.Duration) {
	for _, piece := range pieces {
		longest = max(longest, core.DurationOf(piece.PrepareLimit), longestStageIn(piece.Or))
	}
	return longest
}

// StagesIn reports whether an order runs a prepare command. That comes before the job's nodes have met.
func StagesIn(order *wire.StartShare) bool {
	return order.Task.PrepareLimit > 0 && order.Setting.GetMeeting() == nil
}
