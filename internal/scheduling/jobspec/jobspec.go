// Package jobspec checks what users submit, and holds the small conversions of
// jobs that the parent, the children and the command line share.
package jobspec

import (
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// Task returns what one piece of a checked spec does. It shares the script.
func Task(spec *tuttiv1.JobSpec, piece int) *wire.Task {
	limit, runtime := Times(spec, piece)
	task := &wire.Task{
		Piece: int32(piece), User: spec.User, Limit: int64(limit),
		Script: spec.Pieces[piece].Script, Runtime: int64(runtime), ExitCode: spec.ExitCode,
		Name: spec.Name, Account: spec.Account, NoRequeue: spec.NoRequeue, OnNodeLoss: spec.Pieces[piece].OnNodeLoss,
		Comment: spec.Comment, Features: spec.Pieces[piece].Features, Abroad: slices.ContainsFunc(spec.Pieces, Tunnelled),
		PrepareLimit: int64(core.DurationOf(spec.Pieces[piece].PrepareLimit)), Exclude: spec.Pieces[piece].Exclude,
	}
	if spec.Grace != nil {
		task.Grace = new(int64(GraceOf(spec)))
	}
	if task.Abroad {
		task.Longest = int64(core.DurationOf(LongestLimit(spec)) + GraceOf(spec))
	}
	if task.Script != nil {
		// The indices may be long, and only a script's environment shows them.
		task.Array, task.Gid = spec.Array, task.Script.Gid
	}
	if task.Script != nil && len(spec.Pieces) > 1 {
		for _, p := range spec.Pieces {
			task.Sizes = append(task.Sizes, p.Nodes)
			if task.Script.Hetjob {
				task.Limits = append(task.Limits, int64(core.DurationOf(LimitOf(spec, p))))
			}
		}
	}
	addRole(task, spec)
	return task
}

// Times returns a job's limit, and how long its pieces without a script run.
func Times(spec *tuttiv1.JobSpec, piece int) (limit, runtime time.Duration) {
	limit = core.DurationOf(LimitOf(spec, spec.Pieces[piece]))
	if spec.Runtime == nil {
		return limit, limit
	}
	if spec.Pieces[piece].Service {
		return limit, math.MaxInt64
	}
	return limit, core.DurationOf(*spec.Runtime)
}

// Where names the pieces' clusters and sizes, as "basalt:512+corvid:64".
func Where(spec *tuttiv1.JobSpec) string {
	text := make([]byte, 0, 64)
	for i, piece := range spec.Pieces {
		if i > 0 {
			text = append(text, '+')
		}
		text = strconv.AppendInt(append(append(text, piece.Cluster...), ':'), int64(piece.Nodes), 10)
	}
	return string(text)
}

// WithoutScript returns piece itself if no option of it has a script, and otherwise a copy without.
func WithoutScript(piece *tuttiv1.Piece) *tuttiv1.Piece {
	if piece.Script != nil || len(piece.Or) > 0 {
		piece = proto.CloneOf(piece)
		dropScripts(piece)
	}
	return piece
}

func dropScripts(pieces ...*tuttiv1.Piece) {
	for option := range EveryOption(pieces) {
		option.Script = nil
	}
}

// Paths returns a script's folder and files.
func Paths(s *tuttiv1.Script) *tuttiv1.Paths {
	return &tuttiv1.Paths{Dir: s.GetDir(), Output: s.GetOutput(), Error: s.GetError(), Input: s.GetInput(), Patterns: s.GetPatterns(), File: s.GetFile()}
}

// MaySee reports whether a caller may see a job's scripts and their files.
func MaySee(spec *tuttiv1.JobSpec, user string, admin bool) bool { return admin || user == spec.User }

// ShownTo returns spec itself for its owner or an admin, and for anyone else a
// copy without the scripts and the key.
func ShownTo(spec *tuttiv1.JobSpec, user string, admin bool) *tuttiv1.JobSpec {
	if MaySee(spec, user, admin) {
		return spec
	}
	shown := proto.CloneOf(spec)
	shown.Key, shown.StageDir, shown.StageHome = "", "", nil
	dropScripts(shown.Pieces...)
	return shown
}

// Conceal takes out of a job that is being described what only its owner and admins may see.
func Conceal(job *tuttiv1.Job, user string, admin bool) {
	sees := MaySee(job.Spec, user, admin)
	job.Detail, job.History = "", slices.Clone(job.History)
	for i, event := range job.History {
		if event.Detail != "" {
			job.History[i] = &tuttiv1.Event{At: event.At, Text: event.Text}
			if sees {
				job.History[i].Text += ": " + event.Detail
			}
		}
	}
	if sees {
		return
	}
	job.Spec, job.Runs, job.LastRuns = ShownTo(job.Spec, user, admin), slices.Clone(job.Runs), nil
	for i, run := range job.Runs {
		job.Runs[i] = proto.CloneOf(run)
		job.Runs[i].Output, job.Runs[i].Error, job.Runs[i].Files, job.Runs[i].LastWords = "", "", nil, ""
	}
}

// StateOf returns the state in which an outcome leaves a job. An outcome that
// is not the job's doing gives STATE_PENDING, because the job runs again.
func StateOf(outcome wire.Outcome) tuttiv1.State {
	switch outcome {
	case wire.Outcome_OUTCOME_UNSPECIFIED:
		return tuttiv1.State_STATE_RUNNING
	case wire.Outcome_OUTCOME_COMPLETED:
		return tuttiv1.State_STATE_COMPLETED
	case wire.Outcome_OUTCOME_FAILED:
		return tuttiv1.State_STATE_FAILED
	case wire.Outcome_OUTCOME_TIMEOUT:
		return tuttiv1.State_STATE_TIMEOUT
	case wire.Outcome_OUTCOME_CANCELLED:
		return tuttiv1.State_STATE_CANCELLED
	default:
		return tuttiv1.State_STATE_PENDING
	}
}

// NotRequeued ends the reason of a job that has failed because of JobSpec.NoRequeue.
const NotRequeued = ", and it may not be requeued"

// Finished reports whether a job in this state will never change again.
func Finished(state tuttiv1.State) bool { return state >= tuttiv1.State_STATE_COMPLETED }

// Underway reports whether a job in this state has been given nodes, and may be running.
func Underway(state tuttiv1.State) bool {
	return state == tuttiv1.State_STATE_RUNNING || state == tuttiv1.State_STATE_UNKNOWN
}

// words is indexed by state. The first stands for STATE_UNKNOWN, and for any that has no word.
var words = []string{"unknown", "pending", "waiting", "promised", "running", "completed", "failed", "timeout", "cancelled"}

// Word returns a state's name in lower case, such as "pending".
func Word(state tuttiv1.State) string {
	if state < 0 || int(state) >= len(words) {
		return words[0]
	}
	return words[state]
}

// StateWords returns every state's Word.
func StateWords() []string { return slices.Clone(words) }

// StateNamed is the inverse of Word, in either case. It reports whether there
// is such a state.
func StateNamed(word string) (tuttiv1.State, bool) {
	i := slices.Index(words, strings.ToLower(word))
	if i == 0 {
		return tuttiv1.State_STATE_UNKNOWN, true
	}
	return tuttiv1.State(max(i, 0)), i > 0
}

// PieceRun returns what users see of a run whose times are site time. A nil
// status gives an empty run.
func PieceRun(nodes int32, status *wire.RunStatus) *tuttiv1.PieceRun {
	run := &tuttiv1.PieceRun{
		Nodes: status.GetNodes(), ExitCode: status.GetExitCode(), Output: status.GetOutput(), Error: status.GetError(),
		Started: core.Time(status.GetStarted()).Seconds(), Ended: core.Time(status.GetEnded()).Seconds(), Cpus: status.GetAllCpus(), Gpus: status.GetAllGpus(),
		Waiting: status.GetWaiting(), Ready: status.GetReady(), LastWords: status.GetLastWords(), HostJob: status.GetHostJob(), Portion: status.GetPortion(),
		Idle: time.Duration(status.GetIdle()).Seconds(), Files: status.GetFiles(),
	}
	if outcome := status.GetDismissed(); outcome != wire.Outcome_OUTCOME_UNSPECIFIED {
		run.Dismissed = StateOf(outcome)
	}
	if run.Ended != 0 {
		run.NodeSeconds = new(Used(nodes, status))
	}
	return run
}

// NotFound returns the error for an id that a group never gave out. It cannot
// speak for another group's ids.
func NotFound(s *site.Site, group int, id uint64) error {
	if owner := core.GroupOf(id); owner != group && s.GroupName(owner) != "" {
		return connect.Errorf(connect.CodeInvalidArgument, "ask the scheduler %q about job %d, not %q", s.GroupName(owner), id, s.GroupName(group))
	}
	return connect.Errorf(connect.CodeNotFound, "there is no job %d", id)
}
