package slurm

import (
	"cmp"
	"os"
	"strconv"
	"strings"

	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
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
	w.text, w.open = append(w.text, '\n'), false
	if !w.oneLine {
		w.text = append(w.text, '\n')
	}
}

// asValue makes sure that a user's text cannot pass for a pair, as it could with an equals sign.
func asValue(text string) string { return harmless(cmp.Or(text, null), "=") }

func (r *row) record(w *records, moment func(float64) string) {
	r.recordNames(w)
	requeue := "1"
	if r.details.GetNoRequeue() {
		requeue = "0"
	}
	eligible := moment(r.eligible())
	w.line("JobState", r.shownState().long, "Reason", r.reason(), "Dependency", r.dependencies())
	w.line("Requeue", requeue, "Restarts", strconv.Itoa(int(r.restarts())), "BatchFlag", "1", "Reboot", "0", "ExitCode", r.exitStatus())
	w.line("RunTime", fully(r.elapsed()), "TimeLimit", fully(r.limit()), "TimeMin", "N/A")
	w.line("SubmitTime", moment(r.Submitted), "EligibleTime", eligible)
	w.line("AccrueTime", eligible)
	w.line("StartTime", moment(r.likelyStart()), "EndTime", moment(r.end()), "Deadline", moments("N/A")(r.Deadline))
	w.line("SuspendTime", "None", "SecsPreSuspend", "0")
	r.recordNodes(w)
	paths := r.paths()
	w.line("Command", asValue(paths.GetFile()))
	w.line("WorkDir", asValue(paths.GetDir()))
	if r.Reservation != "" {
		w.line("Reservation", r.Reservation)
	}
	if r.Comment != "" {
		w.line("Comment", asValue(r.Comment))
	}
	w.line("StdErr", asValue(r.expected(r.errorFile())))
	w.line("StdIn", asValue(cmp.Or(r.expected(paths.GetInput()), os.DevNull)))
	w.line("StdOut", asValue(r.expected(r.outputFile())))
	if r.request().GetGpus() > 0 {
		w.line("TresPerNode", r.gpus())
	}
	w.end()
}

func (r *row) recordNames(w *records) {
	owner, id := identify(r.User), strconv.FormatUint(r.number(), 10)
	first := []string{"JobId", id}
	if r.ArrayId != 0 {
		first = append(first, "ArrayJobId", strconv.FormatUint(r.ArrayId, 10), "ArrayTaskId", r.indices())
	}
	if throttle := r.details.GetArray().GetThrottle(); r.ArrayId != 0 && throttle > 0 {
		first = append(first, "ArrayTaskThrottle", strconv.Itoa(int(throttle)))
	}
	if r.pieces > 1 {
		first = append(first, "HetJobId", id, "HetJobOffset", strconv.Itoa(r.piece))
	}
	w.line(append(first, "JobName", asValue(r.Name))...)
	if r.pieces > 1 {
		w.line("HetJobIdSet", id)
	}
	w.line("UserId", asValue(r.User)+"("+owner.uid+")", "GroupId", owner.group+"("+owner.gid+")", "MCS_label", "N/A")
	w.line("Priority", strconv.Itoa(int(r.Priority)), "Nice", "0", "Account", asValue(r.Account), "QOS", null)
}

func (r *row) recordNodes(w *records) {
	request, allocated := r.request(), null
	w.line("Partition", r.partition())
	w.line("ReqNodeList", null, "ExcNodeList", asValue(request.GetExclude()))
	w.line("NodeList", r.hosts())
	if r.hosts() != "" {
		w.line("BatchHost", r.firstHost())
		allocated = r.trackable(r.allocated(), r.nodeCount(), "")
	}
	w.line("NumNodes", strconv.Itoa(r.nodeCount()), "NumCPUs", r.cpuCount(), "NumTasks", strconv.Itoa(cmp.Or(int(request.GetTasks()), r.size)),
		"CPUs/Task", strconv.Itoa(max(int(request.GetCpusPerTask()), 1)), "ReqB:S:C:T", "0:0:*:*")
	w.line("ReqTRES", r.trackable(r.asked(), r.size, ""))
	w.line("AllocTRES", allocated)
	w.line("MinCPUsNode", strconv.Itoa(max(int(request.GetCpus()), 1)), "MinMemoryNode", memory(request.GetMemory(), ""), "MinTmpDiskNode", memory(request.GetStorage(), ""))
	w.line("Features", asValue(strings.Join(request.GetFeatures(), "&")), "DelayBoot", "00:00:00")
	w.line("OverSubscribe", "NO", "Contiguous", "0", "Licenses", null, "Network", null)
}

func (r *row) restarts() uint32 {
	return jobspec.Restarts(r.details.GetAttempt(), r.details.GetFalseStarts())
}

// expected returns the whole path of one of a script's files, as far as it is known before the start.
func (r *row) expected(name string) string {
	if name == "" {
		return ""
	}
	if r.paths().GetPatterns() && len(r.tasks) < 2 {
		name = jobenv.ExpectedName(name, r.Summary, r.restarts())
	}
	return jobenv.Within(r.paths().GetDir(), name)
}
