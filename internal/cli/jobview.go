package cli

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
	"tutti/internal/text/units"
)

// What a start time is worth.
const (
	startEstimate = "estimate"
	startPromise  = "promise"
	startActual   = "actual"
)

func startKind(job *tuttiv1.Summary) string {
	switch {
	case jobspec.Expected(job) == 0:
		return ""
	case job.State == tuttiv1.State_STATE_PENDING || job.State == tuttiv1.State_STATE_WAITING:
		return startEstimate
	case job.State == tuttiv1.State_STATE_PROMISED:
		return startPromise
	}
	return startActual
}

// showStart marks an estimate with "~" and drops its seconds, and marks a
// promise with "T=".
func showStart(kind string, start float64) string {
	switch kind {
	case startEstimate:
		return "~" + showMinute(start)
	case startPromise:
		return "T=" + showTime(start)
	case startActual:
		return showTime(start)
	}
	return "-"
}

func showTime(seconds float64) string {
	return time.Unix(0, int64(core.TimeOf(seconds))).Format(time.DateTime)
}

// showMinute leaves out the seconds, and is "-" for no time.
func showMinute(seconds float64) string {
	if seconds == 0 {
		return "-"
	}
	return showTime(seconds)[:len("2006-01-02 15:04")]
}

func showDuration(seconds float64) string { return units.FormatDuration(core.DurationOf(seconds)) }

// showFromNow says how far off a start is, on this machine's clock.
func showFromNow(start float64) string {
	d := time.Until(time.Unix(0, int64(core.TimeOf(start)))).Round(time.Second)
	if d <= 0 {
		return "now"
	}
	if d > time.Hour {
		d = d.Round(time.Minute)
	}
	return "in " + units.FormatDuration(d)
}

// describeStart says in words what a start time is worth.
func describeStart(kind string, start float64) string {
	switch kind {
	case startEstimate:
		return fmt.Sprintf("%s (%s), an estimate", showStart(kind, start), showFromNow(start))
	case startPromise:
		return fmt.Sprintf("%s (%s), agreed by every cluster", showStart(kind, start), showFromNow(start))
	}
	return showStart(kind, start)
}

// describeForecast gives both times of a forecast, unless they are in the same minute.
func describeForecast(f *tuttiv1.Forecast) string {
	text := describeStart(startEstimate, f.Likely)
	if latest := showMinute(f.Latest); latest != showMinute(f.Likely) {
		text += "; nine in ten such jobs start by " + latest
	}
	return text
}

// describeJob is one line about a job's state.
func describeJob(job *tuttiv1.Summary) string {
	line := fmt.Sprintf("Job %s: %s", jobspec.Label(job), jobspec.Word(job.State))
	if rest, repeats := strings.CutPrefix(job.Reason, jobspec.Word(job.State)); repeats && jobspec.Finished(job.State) {
		return line + term.Escape(rest)
	}
	if job.Forecast != nil {
		line += ", start " + describeForecast(job.Forecast)
	} else if kind := startKind(job); kind == startEstimate || kind == startPromise {
		line += ", start " + describeStart(kind, job.Start)
	}
	if job.Reason != "" {
		line += "; " + term.Escape(job.Reason)
	}
	return line
}

// summaryJSON is a job as --json lists it. Unlike the API's JSON, it has numbers
// for ids, plain words for states, and says what its start is worth.
type summaryJSON struct {
	ID         uint64           `json:"id"`
	Name       string           `json:"name"`
	User       string           `json:"user"`
	State      string           `json:"state"`
	Where      string           `json:"where"`
	Choices    string           `json:"choices,omitempty"`
	Limit      float64          `json:"limit"`
	Submitted  float64          `json:"submitted"`
	Start      float64          `json:"start,omitempty"`
	StartIs    string           `json:"start_is,omitempty"`
	Likely     float64          `json:"likely,omitempty"`
	Latest     float64          `json:"latest,omitempty"`
	Reason     string           `json:"reason,omitempty"`
	Silence    *tuttiv1.Silence `json:"silence,omitempty"`
	Priority   int32            `json:"priority,omitempty"`
	Comment    string           `json:"comment,omitempty"`
	ArrayID    uint64           `json:"array_id,omitempty"`
	ArrayIndex *uint32          `json:"array_index,omitempty"`
	Staging    *tuttiv1.Staging `json:"staging,omitempty"`
}

func summaryAsJSON(job *tuttiv1.Summary) summaryJSON {
	var index *uint32
	if jobspec.IsTask(job) {
		index = &job.ArrayIndex
	}
	return summaryJSON{
		job.Id, job.Name, job.User, jobspec.Word(job.State), job.Where, job.Choices,
		job.Limit, job.Submitted, cmp.Or(job.Start, jobspec.Expected(job)), startKind(job),
		job.Forecast.GetLikely(), job.Forecast.GetLatest(), job.Reason, job.Silence,
		job.Priority, job.Comment, job.ArrayId, index, job.Staging,
	}
}

type jobJSON struct {
	summaryJSON
	Attempt  uint32              `json:"attempt"`
	Restarts uint32              `json:"restarts"`
	Ended    float64             `json:"ended,omitempty"`
	ExitCode *int32              `json:"exit_code,omitempty"`
	Spec     *tuttiv1.JobSpec    `json:"spec"`
	Asked    []*tuttiv1.Piece    `json:"asked,omitempty"`
	Runs     []*tuttiv1.PieceRun `json:"runs,omitempty"`
	History  []*tuttiv1.Event    `json:"history,omitempty"`
}

func jobAsJSON(job *tuttiv1.Job) jobJSON {
	restarts := jobspec.Restarts(job.Attempt, job.FalseStarts)
	return jobJSON{summaryAsJSON(job.Summary), job.Attempt, restarts, job.Ended, jobspec.ExitOf(job), job.Spec, job.Asked, job.Runs, job.History}
}

// orEmpty makes a list print as [] and never as null.
func orEmpty[T any](items []T) []T { return append([]T{}, items...) }

// eachAsJSON never returns nil, so that an empty list prints as [].
func eachAsJSON[In, Out any](items []In, convert func(In) Out) []Out {
	converted := make([]Out, len(items))
	for i, item := range items {
		converted[i] = convert(item)
	}
	return converted
}
