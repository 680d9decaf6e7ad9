package slurm

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// A row is a line of a listing: a job, a piece of a workflow, or an array's queued tasks.
type row struct {
	*tuttiv1.Summary
	// section is the cluster under which it is listed.
	cluster, section string
	size             int
	// piece counts from 0, and pieces is over 1 in a workflow.
	piece, pieces int
	// tasks holds the indices of the tasks that the row stands for, if it is folded.
	tasks []uint32
	// now is when the listing was made.
	now float64
	// has and details are set only if a field needs them.
	has     resources
	details *tuttiv1.Details
	// arrayAfter has the dependencies of a task's array.
	arrayAfter []*tuttiv1.Dependency
	// oneRun is set if the row stands for one of a job's several runs, and superseded if that is not the last.
	oneRun, superseded bool
	// used is that run's part of the node-seconds, if it is known.
	used *float64
	// eachRun has a row for each of a finished job's runs, if a field needs them.
	eachRun []*row
}

// A state is one of Slurm's, in full and in short.
type state struct{ long, short string }

var (
	pending   = state{"PENDING", "PD"}
	running   = state{"RUNNING", "R"}
	completed = state{"COMPLETED", "CD"}
	failed    = state{"FAILED", "F"}
	timedOut  = state{"TIMEOUT", "TO"}
	cancelled = state{"CANCELLED", "CA"}
	tooLate   = state{"DEADLINE", "DL"}
	// completing is for a piece that has ended before its workflow. That may yet fail or
	// run again, so a final state would mislead.
	completing = state{"COMPLETING", "CG"}
	requeued   = state{"REQUEUED", "RQ"}
	// unknown is not Slurm's, and is printed only beside its reason.
	unknown = state{"UNKNOWN", "UN"}
)

func (r *row) state() state {
	if r.superseded {
		return requeued
	}
	if !r.finished() && r.use().GetEnded() != 0 {
		return completing
	}
	return r.jobState()
}

// shownState is the one to print. Filters go by state, so that a job whose state is not known stays in their listings.
func (r *row) shownState() state {
	if r.State == tuttiv1.State_STATE_UNKNOWN && r.state() == running {
		return unknown
	}
	return r.state()
}

// mayBeQueued reports whether it is not even known that the job has been given nodes.
func (r *row) mayBeQueued() bool {
	return r.State == tuttiv1.State_STATE_UNKNOWN && len(r.Nodes) == 0 && r.Silence.GetNodes() == ""
}

// use is that of the row's piece, if it has one of its own.
func (r *row) use() *tuttiv1.PieceUse {
	if r.piece < len(r.Uses) {
		return r.Uses[r.piece]
	}
	return nil
}

// ended is when the row's piece ended, or 0. That of a cancelled job is the job's end.
func (r *row) ended() float64 {
	own := r.use().GetEnded()
	if own == 0 || r.started() == 0 {
		return r.Ended
	}
	return max(r.Start, min(own, cmp.Or(r.Ended, own)))
}

// outlived reports whether the row's piece has ended, and another has not.
func (r *row) outlived() bool {
	return r.state() == completing && slices.ContainsFunc(r.Uses, func(use *tuttiv1.PieceUse) bool { return use.Ended == 0 })
}

// jobState is that of the whole job.
func (r *row) jobState() state {
	switch r.State {
	case tuttiv1.State_STATE_RUNNING, tuttiv1.State_STATE_UNKNOWN:
		return running
	case tuttiv1.State_STATE_COMPLETED:
		return completed
	case tuttiv1.State_STATE_FAILED:
		if strings.HasPrefix(r.Reason, jobspec.MissedDeadline) {
			return tooLate
		}
		return failed
	case tuttiv1.State_STATE_TIMEOUT:
		return timedOut
	case tuttiv1.State_STATE_CANCELLED:
		return cancelled
	default:
		return pending
	}
}

func (r *row) finished() bool { return jobspec.Finished(r.State) }

// causeWords is indexed by cause. PSI/J splits at spaces, so each is one word.
var causeWords = [...]string{
	"None", "Priority", "Resources", "BeginTime", "Dependency", "JobHeldUser", "JobHeldAdmin", "JobArrayTaskLimit", "ReqNodeNotAvail",
	"JobHoldMaxRequeue", "JobHeldUser", "AssocGrpNodeLimit",
}

func (r *row) reason() string {
	switch {
	case r.State == tuttiv1.State_STATE_PROMISED:
		return "Reservation"
	case r.State == tuttiv1.State_STATE_UNKNOWN:
		return "NodeNotResponding"
	case r.state() == failed:
		return "NonZeroExitCode"
	case r.state() == tooLate:
		return "DeadLine"
	case r.state() == pending && r.Reservation != "" && r.Cause == tuttiv1.Cause_CAUSE_PRIORITY:
		return "Reservation"
	case r.state() == timedOut:
		return "TimeLimit"
	case r.Cause == tuttiv1.Cause_CAUSE_DEPENDENCY && (strings.HasPrefix(r.Reason, jobspec.NeverMet) || strings.HasPrefix(r.Reason, jobspec.NeverMetByArray)):
		return "DependencyNeverSatisfied"
	case r.state() == pending && int(r.Cause) < len(causeWords):
		return causeWords[r.Cause]
	}
	return "None"
}

// label is the id that people use: 7, 7_3, 7_[4-9%2] or, for a piece, 7+1.
func (r *row) label() string {
	label := strconv.FormatUint(r.family(), 10)
	switch {
	case len(r.tasks) > 1:
		label += "_[" + r.indices() + "]"
	case r.ArrayId != 0:
		label += "_" + r.indices()
	}
	if r.pieces > 1 {
		label += "+" + strconv.Itoa(r.piece)
	}
	return label
}

// family is the id of the row's array, or else its own.
func (r *row) family() uint64 { return cmp.Or(r.ArrayId, r.Id) }

// number is the id that Tutti's own commands know the row by.
func (r *row) number() uint64 {
	if len(r.tasks) > 1 {
		return r.ArrayId
	}
	return r.Id
}

// started is when the job did start, or 0.
func (r *row) started() float64 {
	if r.state() == pending || r.finished() && r.Start > r.Ended {
		return 0
	}
	return r.Start
}

func (r *row) elapsed() float64 {
	if r.started() == 0 {
		return 0
	}
	return max(math.Floor(cmp.Or(r.ended(), r.now))-math.Floor(r.Start), 0)
}

// charged is the time for which each node is paid for. It differs from elapsed if the job
// was requeued, or if its nodes did not all start and end with it.
func (r *row) charged() float64 {
	used, known := jobspec.UsedBy(r.Summary, r.piece), r.finished() && !r.oneRun
	if r.used != nil {
		used, known = *r.used, true
	}
	if each := used / r.machines(); known && math.Abs(each-r.elapsed()) > 1 {
		return math.Round(each)
	}
	return r.elapsed()
}

// machines is what the row's nodes count as in a charge.
func (r *row) machines() float64 {
	machines := float64(max(1, r.nodeCount()))
	if r.piece < len(r.Portions) {
		machines *= cmp.Or(r.Portions[r.piece], 1)
	}
	return machines
}

// end is when the job ended, or must end if it starts as expected.
func (r *row) end() float64 {
	if ended := r.ended(); ended != 0 || r.Start == 0 {
		return ended
	}
	return r.likelyStart() + r.limit()
}

func (r *row) limit() float64 {
	if r.piece < len(r.Limits) {
		return r.Limits[r.piece]
	}
	return r.Limit
}

// partition lists the clusters on which the row's piece may yet run, as Slurm does partitions.
func (r *row) partition() string {
	if jobspec.Undecided(r.Summary) {
		return strings.Join(jobspec.ClustersIn(r.Choices, r.piece), ",")
	}
	return r.cluster
}

// likelyStart is the start, or for a queued job the likely one.
func (r *row) likelyStart() float64 { return jobspec.Expected(r.Summary) }

func (r *row) hosts() string {
	if r.piece >= len(r.Nodes) || r.started() == 0 && r.NodeSeconds == 0 {
		return ""
	}
	return r.Nodes[r.piece]
}

// nodeCount is less than size once the piece has gone on without a node.
func (r *row) nodeCount() int {
	if r.size == 1 || r.started() == 0 {
		return r.size
	}
	names, _ := hostlist.Expand(r.hosts()) // Without them, size must do.
	return cmp.Or(len(names), r.size)
}

// exitCode is 0 for a job that was stopped, as in Slurm.
func (r *row) exitCode() int {
	if r.state() != failed {
		return 0
	}
	return int(r.ExitCode)
}

// request is what the row's piece asks of each node.
func (r *row) request() *tuttiv1.Piece {
	if pieces := r.details.GetPieces(); r.piece < len(pieces) {
		return pieces[r.piece]
	}
	return r.Piece
}

// paths are hidden from other users. The files are patterns until the job has started.
func (r *row) paths() *tuttiv1.Paths {
	if paths := r.details.GetPaths(); r.piece < len(paths) {
		return paths[r.piece]
	}
	return nil
}

func (r *row) outputFile() string { return r.paths().GetOutput() }

func (r *row) errorFile() string { return cmp.Or(r.paths().GetError(), r.outputFile()) }

func (r *row) dependencies() string {
	if r.Cause != tuttiv1.Cause_CAUSE_DEPENDENCY {
		return null
	}
	return cmp.Or(jobspec.FormatAfter(r.details.GetAfter()...), jobspec.FormatAfter(r.arrayAfter...), null)
}
