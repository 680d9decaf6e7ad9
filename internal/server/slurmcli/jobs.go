package slurmcli

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/encoding/protojson"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/pilot"
	"tutti/internal/text/units"
)

var jobFields = []string{
	"JobID", "ArrayTaskID", "State", "PriorityLong", "SubmitTime", "StartTime", "EndTime", "TimeLimit", "NumNodes",
	"NodeList", "SchedNodes", "Partition", "exit_code", ownerField, "Reason", "Name", "Comment", "ReqNodes",
	"admin_comment", "BatchHost", "Reservation", "Feature", "MinCpus", "MinMemory", "tres-per-node", "tres-per-job", "tres-per-task",
	"EligibleTime",
}

const folderField = "WorkDir"

// forEver is what Slurm plans for a job that has no limit.
const forEver = 365 * units.Day

// manyTasks stands for the tasks of an array that has too many to print.
const manyTasks = 1000

// verdicts has the states of the jobs that Slurm itself has ended.
var verdicts = map[string]wire.Outcome{
	"CANCELLED": wire.Outcome_OUTCOME_CANCELLED, "TIMEOUT": wire.Outcome_OUTCOME_TIMEOUT, "DEADLINE": wire.Outcome_OUTCOME_TIMEOUT,
	"OUT_OF_MEMORY": wire.Outcome_OUTCOME_FAILED, "NODE_FAIL": wire.Outcome_OUTCOME_NODE_FAILURE,
	"BOOT_FAIL": wire.Outcome_OUTCOME_NODE_FAILURE, "PREEMPTED": wire.Outcome_OUTCOME_NODE_FAILURE,
}

// waitsForNodes matches the reasons of jobs that only the lack of nodes holds back. Newer versions say what the topology lacks.
var waitsForNodes = regexp.MustCompile(`^(None|Priority|Resources|ReqNodeNotAvail|Nodes required)|(?i:topolog)`)

// tooLong matches the reasons of jobs that pass a bound on one job's time, whether on the clock or over all that it holds.
var tooLong = regexp.MustCompile(`^PartitionTimeLimit|Max\w*(WallDuration|Minutes)PerJob`)

// unfit matches those of jobs that pass any bound on one job, or fall short of one.
var unfit = regexp.MustCompile(`^PartitionNodeLimit|^(QOS|Assoc)(Max\w*Per(Job|Node)|Min[A-Z])`)

// root owns the pulse and the reaper's starter, unless the bridge is an Operator's.
const root = "root"

// identify returns a job with its id, and with its label, user and name if it is the bridge's. Known is by owners' numbers.
func (c *Client) identify(r record, known map[bridge.JobID]string) bridge.Job {
	id := r.jobID()
	j := bridge.Job{ID: id.Number, Submitted: id.Submitted}
	switch label := cmp.Or(known[id], c.labelOfJob(r)); {
	case label == "":
	case label != bridge.Pulse && label != starterLabel:
		j.Label, j.Name, j.User = label, r["Name"], c.nameOf(id.User)
	case c.nameOf(id.User) == c.keeper():
		j.Label, j.Name, j.Signed = label, r["Name"], r["admin_comment"] == signature
	}
	return j
}

// anyBridgesName matches the prefix and the label of a job that any bridge may have made.
var anyBridgesName = regexp.MustCompile(`^(tutti-[0-9a-f]{8}-)([a-z0-9-]+)$`)

func (c *Client) addOthersPilot(s *bridge.Scan, r record) {
	if isPending(r["State"]) || isOver(r["State"]) {
		return
	}
	if name := anyBridgesName.FindStringSubmatch(r["Name"]); name != nil && name[1] != c.prefix {
		j := bridge.Job{ID: r.jobID().Number, Label: name[2], Submitted: r.jobID().Submitted, State: bridge.Running}
		if r["State"] == "COMPLETING" {
			j.State = bridge.Completing
		}
		s.OthersPilots = append(s.OthersPilots, j)
	}
}

// readJob fills in a job, and reports whether it is the bridge's, or has or wants nodes of its partition.
func readJob(j bridge.Job, r record, home *partition) (_ bridge.Job, matters bool) {
	j.Priority, j.Count, j.Size, j.Reason = r.number("PriorityLong"), 1, int(r.number("NumNodes")), r["Reason"]
	j.Limit, j.Start, j.End = cmp.Or(r.limit("TimeLimit"), forEver), r.time("StartTime"), r.time("EndTime")
	if j.Label != "" {
		j.First, j.QOS, j.Requeued = r.text("BatchHost"), r.text("QOS"), r.number("RestartCnt") > 0
	}
	if receipt := r.receipt(j.Label); receipt != nil {
		j.Receipt, j.Pilot = receipt, readCopy(receipt.Job, r["admin_comment"])
	}
	switch state := r.knownState(j.Label != "", home.scan); {
	case isPending(state):
		readPending(r, &j, home.places)
		matters = j.Label != "" || home.confine(&j, r)
		return j, matters
	case state == "COMPLETING":
		// This hides the state that is to follow, but for the reason.
		j.State, j.ExitCode = bridge.Completing, r.exitCode()
		switch {
		case j.Reason == "NodeDown":
			j.Verdict = wire.Outcome_OUTCOME_NODE_FAILURE
		case j.Reason == "TimeLimit":
			j.Likely = wire.Outcome_OUTCOME_TIMEOUT
		case j.Reason == "None" && r.time("PreemptTime") == 0:
			j.Likely = wire.Outcome_OUTCOME_CANCELLED
		}
	case isOver(state):
		r.readEnd(&j)
		return j, j.Label != ""
	default:
		j.State, j.Suspended, j.Booting = bridge.Running, state == "SUSPENDED", state == "CONFIGURING" || state == "POWER_UP_NODE"
		if j.End == 0 || j.Suspended {
			j.End = max(j.End, j.Start).Add(j.Limit)
		}
	}
	j.Nodes = r.nodes("NodeList", home.places)
	return j, j.Label != "" || j.Nodes != nil
}

// knownState returns a job's state. In place of one that is not known, it returns the one that takes least for
// granted: another's job keeps its nodes or else waits for some, and the bridge's own has yet to show its end.
func (r record) knownState(own bool, s *bridge.Scan) string {
	state := r.state()
	if isPending(state) || isOver(state) || slices.Contains(liveStates, state) {
		return state
	}
	warn(s, fmt.Sprintf("Slurm shows a job as %q, which Tutti does not know, so holds keep clear of all that it may need", state))
	switch {
	case own:
		return "COMPLETING"
	case r.text("NodeList") != "":
		return "RUNNING"
	}
	return "PENDING"
}

// liveStates has those of a job that has its nodes.
var liveStates = []string{"RUNNING", "COMPLETING", "CONFIGURING", "SUSPENDED", "STOPPED", "RESIZING", "SIGNALING", "STAGE_OUT", "POWER_UP_NODE"}

// isPending knows the states that squeue shows for a job that Slurm itself holds or has requeued.
func isPending(state string) bool {
	return slices.Contains([]string{"PENDING", "RESV_DEL_HOLD", "REQUEUE_HOLD", "SPECIAL_EXIT", "REQUEUED", "REQUEUE_FED", "EXPEDITING"}, state)
}

func isOver(state string) bool {
	return state == "COMPLETED" || state == "FAILED" || state == "REVOKED" || verdicts[state] != 0
}

// lastEnd returns when every job that has nodes, in any partition, will have left them.
func lastEnd(jobs []record) (last core.Time) {
	for _, r := range jobs {
		if r.text("NodeList") != "" && !isOver(r.state()) {
			last = max(last, cmp.Or(r.time("EndTime"), r.time("StartTime").Add(forEver)))
		}
	}
	return last
}

func isReceipt(label string) bool { return strings.HasSuffix(label, pilot.ReceiptSuffix) }

// receipt returns what a job with a label says of its pilot, or nil.
func (r record) receipt(label string) *wire.PilotReceipt {
	if receipt := (&wire.PilotReceipt{}); isReceipt(label) && protojson.Unmarshal([]byte(r["Comment"]), receipt) == nil {
		return receipt
	}
	return nil
}

func readPending(r record, j *bridge.Job, places map[string]int32) {
	j.Named, j.Eligible = r.text("ReqNodes")+r.text("ExcNodes") != "", r.time("EligibleTime")
	j.LacksLicence, j.TooLong = j.Reason == "Licenses", j.Label != "" && tooLong.MatchString(j.Reason)
	j.Unfit = j.Label != "" && !j.TooLong && unfit.MatchString(j.Reason)
	j.Totals = countGPUs(r["tres-per-job"]) > 1 || asksForGPUs(r["tres-per-task"]) || strings.ContainsAny(r.text("Feature"), "*[")
	for term := range strings.SplitSeq(strings.Trim(r["Feature"], "[]"), "&") {
		feature, count, _ := strings.Cut(term, "*")
		if nodes, _ := strconv.ParseInt(count, 10, 32); nodes > 0 { // Most have none.
			j.Counted = append(j.Counted, bridge.FeatureCount{Feature: feature, Nodes: int32(nodes)})
		}
	}
	if j.Start != 0 {
		j.Nodes = r.nodes("SchedNodes", places)
	}
	if r["State"] == "EXPEDITING" && j.Label == "" {
		j.Priority, j.Submitted = math.MaxInt64, 0 // It goes before all others, however they rank.
	}
	// A plan stays on show after its job has been held.
	if j.Priority > 0 && (j.Nodes != nil || !isPending(r["State"]) || waitsForNodes.MatchString(j.Reason)) {
		j.State = bridge.Queued
	}
	if tasks := r.text("ArrayTaskID"); tasks != "" {
		tasks, _, _ = strings.Cut(tasks, "%")
		indices, _ := jobspec.Indices(tasks)
		j.Count = cmp.Or(len(indices), manyTasks)
	}
}
