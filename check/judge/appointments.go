package judge

import (
	"slices"
	"strings"

	"tutti/check/record"
)

var (
	kept     = newRule(appointments, "T is kept or moves earlier, unless a stated excuse applies")
	pinned   = newRule(appointments, "a fixed start does not move")
	booked   = newRule(appointments, "a booking is promised its begin time, and no other until that has passed")
	finishes = newRule(appointments, "every job finishes once the faults are over")
	prompt   = newRule(appointments, "an answer takes under 2 s, through a lost replica or a storm of listings")
)

const (
	// linkLease is how long a cluster keeps its holds without the parent.
	linkLease = 25
	// notice is the longest that a cluster may take to stop counting on an agent that has failed.
	notice = 15
	// canvass is the longest wait for a scheduler that is not thought to have a key's job.
	canvass = 2
	// silentMemory is how long a client spares itself that wait, once it has been in vain.
	silentMemory = 30
	// lastLook is how long a declaration of death waits for the machine's session to end, and for its jobs' receipts.
	lastLook = 3
	// reportsAtOnce is how many plans and other reports a scheduler works on for one user.
	reportsAtOnce = 16
)

func (t *trial) judgeAppointments(j *job) {
	t.check(finishes, record.Finished(j.end.State), "%v is still %s: %s", j, j.end.State, j.end.Reason)
	events := j.withoutChanges()
	for i, promise := range events {
		if promise.T == 0 {
			continue
		}
		if j.Book {
			retries := promise.At >= j.Begin && promise.T <= j.Begin+j.Limit && t.excused(j, record.Event{At: j.Begin - linkLease, T: j.Begin}, j.Begin)
			t.check(booked, sameT(promise.T, j.Begin) || retries, "%v was booked for %.3f, and promised %.3f", j, j.Begin, promise.T)
		}
		// The promise stands until the next event, unless it is missed first.
		until, next := promise.T, record.Event{}
		if i+1 < len(events) {
			next = events[i+1]
			until = min(until, next.At)
		}
		taken := t.nodesTaken(j, next) || t.takenByBooking(j, next)
		excused := taken || j.cannotStage() || t.excused(j, promise, until) || t.endedBefore(j, promise, events[i+1:])
		moved := next.T != 0 && next.T <= promise.T
		if j.Fixed {
			t.check(pinned, !moved || sameT(next.T, promise.T) || excused, "%v moved from %.2f to %.2f", j, promise.T, next.T)
		}
		if moved || j.wentBack(promise, events[i+1:]) {
			continue
		}
		met := slices.ContainsFunc(j.attempts, func(a *attempt) bool { return sameT(a.launch, promise.T) && t.startedWhole(j, a) })
		if !met && excused && !j.withdrawn(promise, until) && !taken {
			t.excusedStarts++
		}
		t.check(kept, met || excused, "%v was promised T=%.2f at %.2f, and then at %.2f: %s", j, promise.T, promise.At, next.At, next.Text)
	}
}

// wentBack reports whether a promise was given up in an outage, and made again as soon as that was over.
// A move does so when it meets one. The new promise then stands for the old.
func (j *job) wentBack(promise record.Event, later []record.Event) bool {
	i := slices.IndexFunc(later, func(event record.Event) bool { return event.T != 0 })
	return i > 0 && sameT(later[i].T, promise.T) && j.cut.touch(later[0].At-window, later[0].At) && later[i].At <= j.cut.passed(later[0].At)+window
}

// endedBefore reports whether a promise was made while the last attempt's machine was silent, and word from there then ended the job.
func (t *trial) endedBefore(j *job, promise record.Event, later []record.Event) bool {
	if len(j.attempts) == 0 || len(later) == 0 || later[0].At > promise.T+window || !record.Finished(j.end.State) ||
		slices.ContainsFunc(later, func(event record.Event) bool { return event.T != 0 }) {
		return false
	}
	last := j.attempts[len(j.attempts)-1]
	return last.launch < promise.At && slices.ContainsFunc(t.agentsIn(j, last), func(agent string) bool {
		runsOn := slices.ContainsFunc(last.scripts, func(script *record.Note) bool { return t.agentOf(script) == agent && script.Last > later[0].At+slack })
		return !runsOn && t.during(out, agent).touch(promise.At, promise.At) && !t.during(surelySilent, agent).cover(promise.At, later[0].At+slack)
	})
}

// withoutChanges gives a job's history, less each change of alternative that is at once followed by its T.
func (j *job) withoutChanges() (events []record.Event) {
	all := j.end.History
	for i, event := range all {
		if !strings.HasPrefix(event.Text, "changed to ") || i+1 == len(all) || all[i+1].T == 0 || all[i+1].At > event.At+slack {
			events = append(events, event)
		}
	}
	return events
}

// turnedDown reports whether a job is a booking that was never promised, and whose owner was told so.
func (j *job) turnedDown() bool {
	return j.Book && j.end.State == record.Failed && j.acked == never &&
		!slices.ContainsFunc(j.end.History, func(event record.Event) bool { return event.T != 0 })
}

// excused reports whether the manual allows a promise to be lost at some time.
func (t *trial) excused(j *job, promise record.Event, lostAt float64) bool {
	atT := lostAt >= promise.T-arming-slack
	return j.withdrawn(promise, lostAt) || t.notesLost(j, promise.T) || t.noGPUs(j, lostAt) || t.lostBySlurm(j, promise, lostAt) ||
		atT && (j.cut.touch(promise.T-arming, promise.T+window) || t.newlyFailing(j, promise.T-arming, promise.T+window)) ||
		t.newlyFailing(j, lostAt-1, lostAt+slack) ||
		j.cut.longer(linkLease).touch(lostAt, lostAt) || atT && t.shortOfGPUs(j, promise, lostAt)
}

// noGPUs reports whether a job needs GPUs on a cluster, and every agent that has them is out. No node can then fill its hold.
func (t *trial) noGPUs(j *job, at float64) bool {
	return slices.ContainsFunc(j.Pieces, func(piece record.Piece) bool {
		return piece.GPUs > 0 && !slices.ContainsFunc(t.GPUAgents(piece.Cluster), func(agent string) bool { return !t.during(out, agent).touch(at, at) })
	})
}

// newlyFailing reports whether an agent of a job's clusters was failing at some time, unless it had long been gone. Its nodes can then be replaced.
func (t *trial) newlyFailing(j *job, from, to float64) bool {
	agents := t.agentsOf(j.Clusters())
	return j.failing.touch(from, to) && slices.ContainsFunc(t.faults, func(fault record.Fault) bool {
		return strikes(fault, agents) && fault.From <= to && (from <= fault.From+notice || fault.Kind == record.Slow && from <= fault.To+recovery)
	})
}

// withdrawn reports whether the owner gave a start up. A cancel may come just in time to stop a script before it writes anything.
func (j *job) withdrawn(promise record.Event, lostAt float64) bool {
	return j.firstSent(record.Cancel) <= lostAt+1 || j.firstSent(record.Hold) <= lostAt+slack && j.granted(record.Release) >= promise.At-slack
}

// nodesTaken reports whether an event blames a drain or a window, and an admin was then really making one on the job's clusters.
func (t *trial) nodesTaken(j *job, event record.Event) bool {
	blamed := strings.Contains(event.Text, "drained") || strings.Contains(event.Text, "maintenance window")
	return blamed && slices.ContainsFunc(slices.Concat(t.calls[record.Drain], t.calls[record.Book]), func(call *record.Call) bool {
		return slices.Contains(j.Clusters(), call.Groups[0]) && call.Sent-slack <= event.At && event.At <= j.late.deadline(call.Back, arming)
	})
}

// judgeSpeed is for calls of the Go client, which finds the leader by itself.
func (t *trial) judgeSpeed(call *record.Call) {
	if call.Via != record.Go || call.Patience <= failover || call.User == record.Storm {
		return
	}
	took, allowed := call.Back-call.Sent, float64(failover)
	if call.Op == record.Declare {
		allowed += lastLook
	}
	if call.Op == record.Drain || call.Op == record.Book {
		// It is acknowledged only once no job can still start on its nodes. Only a fault makes an armed start late.
		allowed += arming
		if slices.ContainsFunc(t.faults, func(f record.Fault) bool { return f.From <= call.Back && call.Sent <= f.To+recovery }) {
			allowed += window
		}
	}
	inTime := took < allowed || t.hindrances(call).touch(call.Sent, call.Back) || took < allowed+t.keySearch(call)+t.turnAwaited(call)
	t.check(prompt, inTime, "%s of %v at %.2f took %.2f s: %s %s", call.Op, call.Groups, call.Sent, took, call.Name, call.Error)
}

// keySearch is how long a submission may wait for a silent scheduler, since it asks all of them for its key.
func (t *trial) keySearch(call *record.Call) float64 {
	if keyed(call) && slices.ContainsFunc(t.Schedulers(), func(group string) bool {
		return t.during(out, group).touch(call.Sent, call.Sent+canvass) && !t.knownSilent(group, call)
	}) {
		return canvass
	}
	return 0
}

func keyed(call *record.Call) bool {
	return call.Via == record.Go && (call.Op == record.Submit || call.Op == record.Clash)
}

// knownSilent reports whether a call's client has already waited out a scheduler in this outage, and must still remember that.
func (t *trial) knownSilent(group string, call *record.Call) bool {
	return t.during(out, group).onsets(silentMemory).touch(call.Sent, call.Sent) && slices.ContainsFunc(t.all, func(other *record.Call) bool {
		return keyed(other) && other.User == call.User && other.Admin == call.Admin && other.Sent+canvass <= other.Back &&
			other.Back < call.Sent && t.when[subject{surelyOut, group}].cover(other.Sent, call.Sent)
	})
}

func report(call *record.Call) bool {
	return call.Op == record.Plan || call.Op == record.Share || call.Op == record.Details
}

// turnAwaited is how long a report may wait while its user's places at that scheduler are all taken by others that a fault holds up.
func (t *trial) turnAwaited(call *record.Call) float64 {
	var ends []float64
	for _, other := range t.all {
		if other.Sent < call.Sent && call.Sent < other.Back && report(call) && report(other) && other.User == call.User &&
			slices.Equal(other.Groups, call.Groups) && t.hindrances(other).touch(call.Sent, call.Sent) {
			ends = append(ends, other.Back)
		}
	}
	if len(ends) < reportsAtOnce {
		return 0
	}
	slices.Sort(ends)
	return ends[len(ends)-reportsAtOnce] - call.Sent
}

// hindrances gives the times at which a call may be late or refused.
func (t *trial) hindrances(call *record.Call) spans {
	all := union(t.during(out, call.Groups...), t.during(sluggish, call.Groups...))
	o := t.orders[call.Name]
	if call.Op == record.Plan {
		o = t.newOrder(call)
	}
	if call.Ask != nil && call.Ask.After != "" {
		all = union(all, t.betweenGroups(call.Ask.Group(), t.orders[call.Ask.After].Group()))
	}
	if o != nil {
		return union(all, o.cut, t.during(frayed, append(t.agentsOf(o.Clusters()), o.Clusters()...)...), t.during(sluggish, o.Clusters()...))
	}
	if call.Op != record.Queue && call.Op != record.All {
		return all
	}
	clusters := call.Groups
	if slices.Contains(clusters, record.Parent) {
		clusters = slices.DeleteFunc(slices.Clone(t.Schedulers()[1:]), func(name string) bool { return name == record.Rank })
		all = union(all, t.during(apart, clusters...), t.during(frayed, clusters...), t.during(sluggish, clusters...))
	}
	return union(all, t.during(frayed, t.agentsOf(clusters)...))
}

// betweenGroups gives the times at which one scheduler may be slow to hear from another, through the parent.
func (t *trial) betweenGroups(a, b string) spans {
	if a == b {
		return nil
	}
	return union(t.during(out, a, b, record.Parent), t.during(sluggish, a, b, record.Parent), t.during(apart, a, b), t.during(frayed, a, b))
}

// takenByBooking reports whether an event blames a booking, and one on the job's clusters had just lost its own nodes to a drain or a window.
func (t *trial) takenByBooking(j *job, event record.Event) bool {
	return !j.Book && strings.Contains(event.Text, "a booking") && slices.ContainsFunc(t.jobs, func(booking *job) bool {
		beside := slices.ContainsFunc(booking.Clusters(), func(cluster string) bool { return slices.Contains(j.Clusters(), cluster) })
		return booking.Book && beside && slices.ContainsFunc(booking.end.History, func(loss record.Event) bool {
			return event.At-slack <= loss.At && loss.At <= event.At+slack && t.nodesTaken(j, loss) && t.nodesTaken(booking, loss)
		})
	})
}
