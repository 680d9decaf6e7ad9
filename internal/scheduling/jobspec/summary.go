package jobspec

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Summarize returns the part of a job's summary that its spec gives.
func Summarize(id uint64, spec *tuttiv1.JobSpec, submitted float64) *tuttiv1.Summary {
	return &tuttiv1.Summary{
		Id: id, Name: spec.Name, User: spec.User, Account: spec.Account, Priority: spec.Priority,
		Comment: spec.Comment, Where: Where(spec), Choices: Choices(spec.Pieces), Limit: spec.Limit, Submitted: submitted,
		Limits: Limits(spec, spec.Pieces), Urgent: spec.Urgent, Preemptible: spec.Preemptible,
		Deadline: spec.Deadline, Reservation: spec.Reservation, SubmittedBy: spec.SubmittedBy,
	}
}

// Limits returns the time limit of each of some of a job's pieces, or nil if they are equal.
func Limits(spec *tuttiv1.JobSpec, pieces []*tuttiv1.Piece) (limits []float64) {
	if slices.ContainsFunc(pieces, func(piece *tuttiv1.Piece) bool { return LimitOf(spec, piece) != LimitOf(spec, pieces[0]) }) {
		for _, piece := range pieces {
			limits = append(limits, LimitOf(spec, piece))
		}
	}
	return limits
}

// Expected returns a queued job's likely start, or failing that its Start.
func Expected(job *tuttiv1.Summary) float64 { return cmp.Or(job.Forecast.GetLikely(), job.Start) }

// IsTask reports whether a job is one of an array's.
func IsTask(job *tuttiv1.Summary) bool { return job.ArrayId != 0 && job.ArrayId != job.Id }

// Label is a job's id, or for a task its array's id and its index, as 17001_4.
func Label(job *tuttiv1.Summary) string {
	if IsTask(job) {
		return strconv.FormatUint(job.ArrayId, 10) + "_" + strconv.FormatUint(uint64(job.ArrayIndex), 10)
	}
	return strconv.FormatUint(job.Id, 10)
}

// A Size is one piece of a summary's Where.
type Size struct {
	Cluster string
	Nodes   int
}

// Sizes is the inverse of Where.
func Sizes(where string) []Size {
	var sizes []Size
	for piece := range strings.SplitSeq(where, "+") {
		cluster, count, _ := strings.Cut(piece, ":")
		nodes, _ := strconv.Atoi(count)
		sizes = append(sizes, Size{cluster, nodes})
	}
	return sizes
}

// Used returns the node-seconds that a run is charged, or zero if it has not ended.
// That is what its start and end show, unless its agents' own measure belies them.
func Used(nodes int32, run *wire.RunStatus) float64 {
	if run.GetStarted() == 0 || run.Partial {
		return run.GetNodeSeconds()
	}
	shown := Machines(nodes, run) * time.Duration(cmp.Or(run.Lasted, max(0, run.Ended-run.Started))).Seconds()
	if run.NodeSeconds != nil && math.Abs(*run.NodeSeconds-shown) > Machines(nodes, run)*core.MaxClockError.Seconds() {
		return *run.NodeSeconds
	}
	return shown
}

// Excess returns how much of an ended run's node-seconds came after a time, which may be zero for none.
func Excess(nodes int32, run *wire.RunStatus, until core.Time) float64 {
	if until == 0 || run.GetStarted() == 0 || core.Time(run.Ended).Sub(until) <= core.MaxClockError {
		return 0
	}
	return max(0, Used(nodes, run)-Machines(nodes, run)*max(0, until.Sub(core.Time(run.Started)).Seconds()))
}

// UsedSoFar returns the node-seconds of a run that is being stopped, up to a time or its last word.
// They stand for its charge until it has ended.
func UsedSoFar(nodes int32, run *wire.RunStatus, until core.Time) float64 {
	until = min(until, Stopped(run), core.Time(cmp.Or(run.GetSilence().GetSince(), int64(until))))
	return Machines(nodes, run) * max(0, until.Sub(core.Time(run.Started)).Seconds())
}

// UsedBy returns one piece's part of a finished job's node-seconds. If the summary does
// not say, the first piece has them all, as an ordinary job's does.
func UsedBy(job *tuttiv1.Summary, piece int) float64 {
	switch {
	case piece < len(job.Uses):
		return job.Uses[piece].NodeSeconds
	case piece == 0:
		return job.NodeSeconds
	}
	return 0
}

// Recorded returns the time by which a finished job belongs to a period. Earlier versions give only its end.
func Recorded(job *tuttiv1.Summary) float64 { return max(job.Recorded, job.Ended) }

// Matches reports whether a job has the owner, account and name that a request asks for.
func Matches(request *tuttiv1.HistoryRequest, job *tuttiv1.Summary) bool {
	return (request.User == "" || request.User == job.User) &&
		(request.Account == "" || request.Account == job.Account) &&
		(request.Name == "" || request.Name == job.Name)
}

// ExitOf returns the exit code of a job that ended by itself. It is nil for any other, and
// for one that failed with no start, such as a booking that was refused.
func ExitOf(job *tuttiv1.Job) *int32 {
	s := job.Summary
	if s.State == tuttiv1.State_STATE_COMPLETED || s.State == tuttiv1.State_STATE_FAILED && (s.Start != 0 || job.ExitCode != 0) {
		return &job.ExitCode
	}
	return nil
}

// ShowEarlierSizes gives a job that finished before it could run again the CPUs and GPUs of its last run, on which its charge rests.
func ShowEarlierSizes(s *tuttiv1.Summary, history []*tuttiv1.Event) {
	some := func(cpus int64) bool { return cpus > 0 }
	if slices.ContainsFunc(s.Cpus, some) {
		return
	}
	for _, event := range slices.Backward(history) {
		if !slices.ContainsFunc(event.Cpus, some) {
			continue
		}
		if event.Where == "" || event.Where == s.Where { // Those of another choice would mislead.
			s.Cpus, s.Gpus, s.Portions = slices.Clone(event.Cpus), slices.Clone(event.Gpus), slices.Clone(event.Portions)
		}
		return
	}
}

// OtherOptions returns the ways in which one of a job's pieces could yet run, beside its present one.
func OtherOptions(job *tuttiv1.Job, i int) []*tuttiv1.Piece {
	piece := job.Spec.Pieces[i]
	if i < len(job.Asked) && Undecided(job.Summary) {
		return slices.Delete(Options(job.Asked[i]), int(piece.Alternative), int(piece.Alternative)+1)
	}
	return piece.Or
}

// ShowStops completes the summary of a job whose scripts are running.
func ShowStops(s *tuttiv1.Summary, told bool) {
	if s.Stops = s.Start; !told {
		s.Stops += s.Limit
	}
}
