package judge

import (
	"slices"

	"tutti/check/record"
)

var (
	failsAtOnce = newRule(scripts, "a job whose folder is on no node fails with 127, at its first try unless a fault meets that")
	inService   = newRule(upkeep, "a sound node is drained only by an admin")
)

// cannotStart is the exit code of a script that could not be launched.
const cannotStart = 127

func (t *trial) judgeLaunch(j *job) {
	if j.NoFolder {
		doubted := union(j.late, t.during(shaken, j.Clusters()...)).touch(j.end.Submitted, j.end.Ended)
		t.check(failsAtOnce, j.end.State == record.Failed && j.end.Exit == cannotStart && (j.end.Attempts == 1 || doubted),
			"%v is %s with %d, after %d tries: %s", j, j.end.State, j.end.Exit, j.end.Attempts, j.end.Reason)
	}
}

// judgeService is for a listing of nodes. No fault that the check makes keeps a machine from launching jobs once it is back.
func (t *trial) judgeService(listing *record.Call) {
	for _, node := range listing.Drained {
		drained := func(drain *record.Call) bool {
			return slices.Contains(drain.Nodes, node) && drain.Sent < listing.Back && !slices.ContainsFunc(t.calls[record.Resume], func(resume *record.Call) bool {
				return resume.Name == drain.Name && resume.Outcome == record.OK && resume.Back < listing.Sent
			})
		}
		// A slurmctld that is killed can forget its last jobs. It then drains a node that is given one's id again.
		bySlurm := slices.Contains(t.drainedBySlurm, node) && slices.ContainsFunc(t.faults, func(fault record.Fault) bool {
			return fault.Kind == record.Kill && slices.Contains(fault.Procs, record.Controller) && fault.From < listing.Back
		})
		t.check(inService, bySlurm || t.wasSick(node, listing) || slices.ContainsFunc(t.calls[record.Drain], drained) || slices.ContainsFunc(t.calls[record.Declare], drained),
			"the listing at %.2f has %s as drained", listing.Sent, node)
	}
}
