package slurm

import (
	"cmp"
	"os"
	"strconv"
	"strings"

	"tutti/internal/scheduling/jobspec"
)

// records gathers scontrol's output, in which each record is lines of Key=value pairs.
type records struct {
	text    []byte
	oneLine bool
	// open is set between a record's first line and its end.
	open bool
}

// line takes keys and values in turn.
func (w *records) line(pairs ...string) {
	for i := 0; i < len(pairs); i += 2 {
		if w.open && i == 0 && !w.oneLine {
			w.text = append(w.text, "\n   "...)
		} else if w.open {
			w.text = append(w.text, ' ')
		}
		w.text, w.open = append(append(append(w.text, pairs[i]...), '='), pairs[i+1]...), true
	}
}

func (w *records) end() {
	if w.text, w.open = append(w.text, '\n'), false; !w.oneLine {
		w.text = append(w.text, '\n')
	}
}

func (r *row) record(w *records, moment func(float64) string) {
	// Without an equals sign, a user's text cannot pass for a pair.
	text := func(text string) string { return harmless(cmp.Or(text, null), "=") }
	owner, request, id := identify(r.User), r.request(), strconv.FormatUint(r.number(), 10)
	first := []string{"JobId", id}
	if r.ArrayId != 0 {
		first = append(first, "ArrayJobId", strconv.FormatUint(r.ArrayId, 10), "ArrayTaskId", r.indices())
	}
	if r.pieces > 1 {
		first = append(first, "HetJobId", id, "HetJobOffset", strconv.Itoa(r.piece))
	}
	requeue := "1"
	if r.details.GetNoRequeue() {
		requeue = "0"
	}
	w.line(append(first, "JobName", text(r.Name))...)
	w.line("UserId", text(r.User)+"("+owner.uid+")", "GroupId", owner.group+"("+owner.gid+")", "MCS_label", "N/A")
	w.line("Priority", strconv.Itoa(int(r.Priority)), "Nice", "0", "Account", text(r.Account), "QOS", null)
	w.line("JobState", r.state().long, "Reason", r.reason(), "Dependency", r.dependencies())
	restarts := jobspec.Restarts(r.details.GetAttempt(), r.details.GetFalseStarts())
	w.line("Requeue", requeue, "Restarts", strconv.Itoa(int(restarts)), "BatchFlag", "1", "Reboot", "0", "ExitCode", r.exitStatus())
	w.line("RunTime", fully(r.elapsed()), "TimeLimit", fully(r.Limit), "TimeMin", "N/A")
	w.line("SubmitTime", moment(r.Submitted), "EligibleTime", moment(max(r.Submitted, r.details.GetBegin())))
	w.line("StartTime", moment(r.Start), "EndTime", moment(r.end()), "Deadline", "N/A")
	w.line("Partition", r.cluster)
	w.line("NodeList", r.hosts())
	w.line("BatchHost", r.firstHost())
	w.line("NumNodes", strconv.Itoa(r.size), "NumCPUs", strconv.Itoa(r.cpus))
	w.line("ReqTRES", r.resources(""))
	w.line("MinCPUsNode", strconv.Itoa(max(int(request.GetCpus()), 1)), "MinMemoryNode", memory(request.GetMemory(), ""), "MinTmpDiskNode", memory(request.GetStorage(), ""))
	w.line("Features", text(strings.Join(request.GetFeatures(), "&")))
	w.line("OverSubscribe", "NO", "Contiguous", "0", "Licenses", null, "Network", null)
	w.line("WorkDir", text(r.paths().GetDir()))
	w.line("Comment", text(r.Comment))
	w.line("StdErr", text(r.errorFile()))
	w.line("StdIn", text(cmp.Or(r.paths().GetInput(), os.DevNull)))
	w.line("StdOut", text(r.outputFile()))
	w.end()
}
