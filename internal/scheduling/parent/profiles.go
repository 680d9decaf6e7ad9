package parent

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A login profile has only the few seconds from go to the end of the window. A piece that has missed a start for one is
// given a prepare command that does nothing. Its cluster then plans a lead, and its nodes keep what the profile gave that command.

// slowProfiles returns the pieces that are known to need that, once an attempt has ended.
func (w *workflow) slowProfiles() []int32 {
	slow := slices.Clip(w.row.SlowProfiles)
	for _, run := range w.runs() {
		if run.GetSlowProfile() && !slices.Contains(slow, run.Piece) {
			slow = append(slow, run.Piece)
		}
	}
	return slow
}

// allowForProfiles gives them its time in the parts' messages. On Slurm a pilot has run the profile before it is ready.
func (w *workflow) allowForProfiles() {
	if len(w.row.GetSlowProfiles()) == 0 {
		return
	}
	for _, pt := range w.ways() {
		for i, piece := range pt.pieces {
			if slices.Contains(w.row.SlowProfiles, int32(piece)) && pt.wire.Pieces[i].PrepareLimit == 0 && pt.link.cluster.Slurm == nil {
				pt.wire = proto.CloneOf(pt.wire)
				pt.wire.Pieces[i].PrepareLimit = jobspec.UsualPrepareLimit.Seconds()
			}
		}
	}
}

// addProfileRun gives the command to the task of a part's piece at some place, if that has been given the time.
func (pt *part) addProfileRun(task *wire.Task, place int) {
	if limit := pt.wire.Pieces[place].PrepareLimit; limit > 0 && task.PrepareLimit == 0 && task.Script != nil {
		task.Script = proto.CloneOf(task.Script)
		task.PrepareLimit, task.Script.Prepare = int64(core.DurationOf(limit)), ":"
	}
}
