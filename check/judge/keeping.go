package judge

import (
	"cmp"
	"slices"
	"strings"

	"tutti/check/record"
)

var (
	notServed = newRule(keeping, "a revoked credential is never served")
	confirmed = newRule(keeping, "a revocation that is repeated succeeds in the end")
	backedUp  = newRule(keeping, "a restore has each job that was acknowledged before the backup, and none from after it")
	asItWas   = newRule(keeping, "a job that had finished is as it was, and does not run again")
	runsAgain = newRule(keeping, "a job that had not finished runs again once it is released")
	heldAgain = newRule(keeping, "no job runs after a restore until it is released")
	freshIDs  = newRule(keeping, "ids after a restore are above all that were given out")
)

func (t *trial) judgeRevocations() {
	revoked := map[string]float64{}
	for _, call := range slices.Backward(t.calls[record.Revoke]) {
		if call.Outcome == record.OK {
			revoked[call.Name] = call.Back
		}
		t.check(confirmed, revoked[call.Name] != 0, "%s was not revoked at %.2f, or later: %s", call.Name, call.Sent, call.Error)
	}
	for _, call := range t.all {
		if at, ok := revoked[call.User]; ok && call.Sent > at {
			t.check(notServed, call.Outcome != record.OK, "%s was revoked at %.2f, and served by %v at %.2f", call.User, at, call.Groups, call.Sent)
		}
	}
}

// revoking reports whether a call's credential may have been revoked.
func (t *trial) revoking(call *record.Call) bool {
	return slices.ContainsFunc(t.calls[record.Revoke], func(revoke *record.Call) bool { return revoke.Name == call.User && revoke.Sent < call.Back })
}

// A sequel is what a job did after a restore.
type sequel struct {
	expired bool
	end     *record.Seen
	scripts []record.Note
	// asked has when each operation on it was first sent.
	asked map[string]float64
}

// judgeRestore holds what jobs did after a restore against what they were doing during its backup.
func (t *trial) judgeRestore(after *record.Record) {
	backups := t.calls[record.Backup]
	backup := backups[slices.IndexFunc(backups, func(call *record.Call) bool { return call.Name == after.Calls[0].Name })]
	restore := &after.Calls[0]
	spared := func(id uint64) bool {
		return restore.Alone != "" && slices.Index(record.Groups, restore.Alone) != int(id%1000)
	}
	sequels, highest, highestOf := map[uint64]*sequel{}, uint64(0), map[uint64]uint64{}
	for id := range t.byID {
		sequels[id], highest, highestOf[id%1000] = &sequel{asked: map[string]float64{}}, max(highest, id), max(highestOf[id%1000], id)
	}
	for _, call := range slices.Backward(after.Calls) {
		if call.Op == record.Submit && call.Outcome == record.OK {
			id := call.Jobs[0].ID
			t.check(freshIDs, id > highest || spared(id) && id > highestOf[id%1000], "%s is job %d", call.Name, id)
		} else if s := sequels[call.ID]; s != nil {
			s.expired = s.expired || call.Code == record.Expired && !strings.Contains(call.Error, "is lost") // Both have one code.
			if s.asked[call.Op] = call.Sent; call.Op == record.Final && call.Outcome == record.OK {
				s.end = &call.Jobs[0]
			}
		}
	}
	tenants := map[string][]tenancy{}
	for _, note := range after.Notes {
		for _, node := range note.Nodes {
			tenants[node] = append(tenants[node], tenancy{&note, t.byID[note.Job]})
		}
		s := sequels[note.Job]
		if t.check(backedUp, s != nil && s.end != nil, "a script of job %d ran", note.Job); s != nil && !note.Task {
			s.scripts = append(s.scripts, note)
			t.check(allRestart, note.Attempt > 1, "job %d was told of no restart", note.Job)
		}
	}
	t.judgeTenants(tenants)
	for _, j := range t.jobs {
		s, backup := sequels[j.end.ID], backup
		if spared(j.end.ID) { // Its scheduler must have all that it had when the other was restored.
			backup = restore
		}
		if s.end == nil {
			t.check(backedUp, j.acked > backup.Sent || t.Keep && s.expired && j.overBy(backup.Back), "%v is gone", j)
			continue
		}
		t.check(backedUp, s.end.Name == j.Name && j.firstSent(record.Submit) < backup.Back, "%v is there, as %s", j, s.end.Name)
		t.judgeSequel(j, s, span{backup.Sent, backup.Back})
	}
}

func (t *trial) judgeSequel(j *job, s *sequel, backup span) {
	if j.seenFinished < backup.from {
		// A cancelled job gets its exit code and its last attempt's charge only once it has been stopped.
		stopping := t.stoppingAt(j, backup.from)
		same := s.end.State == j.end.State && sameT(s.end.Ended, j.end.Ended) && (s.end.Exit == j.end.Exit || stopping && s.end.Exit == 0) &&
			(s.end.NodeSeconds == j.end.NodeSeconds || stopping && s.end.NodeSeconds < j.end.NodeSeconds+t.unheardIdle(j, backup))
		t.check(asItWas, same && len(s.scripts) == 0, "%v was %s, and is %s after %d more scripts", j, j.end.State, s.end.State, len(s.scripts))
		return
	}
	released := cmp.Or(s.asked[record.Release], never)
	t.check(heldAgain, !slices.ContainsFunc(s.scripts, func(script record.Note) bool { return script.Start < released }), "%v ran", j)
	agrees := j.decidedBy(backup) || j.missedDeadline(s.end) || (j.cannotStage() || j.NoFolder) && s.end.State == record.Failed || s.asked[record.Cancel] != 0 || j.After != "" && s.end.State == record.Cancelled ||
		s.end.Ended > backup.to && s.end.State != record.Cancelled && (len(s.scripts) >= j.scripted() || len(s.scripts) > 0 && s.end.State == record.Failed)
	t.check(runsAgain, agrees && record.Finished(s.end.State), "%v is %s after %d more scripts: %s", j, s.end.State, len(s.scripts), s.end.Reason)
}

// stoppingAt reports whether a job was cancelled, and its scheduler may not yet have heard that its processes were dead.
func (t *trial) stoppingAt(j *job, at float64) bool {
	dead, late := j.end.Ended, j.late
	for _, a := range j.attempts {
		dead, late = max(dead, a.to), union(late, t.during(out, t.agentsIn(j, a)...))
	}
	return j.end.State == record.Cancelled && at < late.passed(dead)+window
}

// unheardIdle is the node-seconds up to a backup since the ends of scripts whose agents had been away from then on.
func (t *trial) unheardIdle(j *job, backup span) (seconds float64) {
	for _, a := range j.attempts {
		for _, script := range a.scripts {
			if script.Last < backup.to && union(j.cut, t.during(out, t.agentOf(script))).cover(script.Last+window, backup.from) {
				seconds += float64(len(script.Nodes)) * (backup.to - script.Last + leeway)
			}
		}
	}
	return seconds
}

// decidedBy reports whether a job may have had its end decided by the end of a backup.
func (j *job) decidedBy(backup span) bool {
	decided := j.end.Ended < backup.to+slack || j.firstSent(record.Cancel) < backup.to
	if len(j.attempts) > 0 {
		last := j.attempts[len(j.attempts)-1]
		decided = decided || last.launch+j.Limit < backup.to+slack || last.scriptsOverBy(backup.to) ||
			slices.ContainsFunc(last.scripts, func(script *record.Note) bool {
				return script.Last < backup.to+blur && (script.Exit == nil || *script.Exit != 0) || script.Term != 0 && script.Term < backup.to+blur
			})
	}
	return decided
}
