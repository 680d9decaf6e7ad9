package judge

import (
	"math"
	"slices"

	"tutti/check/record"
)

var (
	nearT     = newRule(together, "a piece starts within 5 s of the latest T in the history")
	loneDies  = newRule(together, "a piece that starts alone is dead within 30 s")
	partners  = newRule(together, "the partners of an ended piece end within 30 s, if their schedulers are in reach")
	holdsGo   = newRule(together, "a cluster that has lost the parent for 30 s holds nothing")
	idle      = newRule(together, "in the end no node is held, busy or down, but for those that died for good")
	freshWord = newRule(scripts, "the pieces of an attempt share a rendezvous that no other has")
	meeting   = newRule(scripts, "the pieces of an attempt are told one port from 20000 to 31999, and a lead for each piece")
)

// sameT reports whether two figures are one start.
func sameT(a, b float64) bool { return math.Abs(a-b) < rounding }

func (t *trial) judgeStarts(j *job) {
	if !j.Workflow() {
		return
	}
	for _, a := range j.attempts {
		for _, script := range a.scripts {
			latest := 0.0
			for _, event := range j.end.History {
				if event.T != 0 && (event.At <= script.Start || sameT(event.T, script.Launch)) {
					latest = event.T
				}
			}
			t.check(nearT, sameT(latest, script.Launch) && script.Start >= latest-window &&
				(j.Pieces[script.Piece].Waits || script.Start <= t.frozenInLaunch(script).deadline(latest, window)),
				"%v piece %d started at %.2f, told T=%.3f; the history has %.3f", j, script.Piece, script.Start, script.Launch, latest)
		}
		if !t.startedWhole(j, a) && !t.notesLost(j, a.launch) {
			for _, note := range a.notes() {
				t.check(loneDies, note.Last <= t.during(frozen, t.agentOf(note)).deadline(a.launch, cleanup),
					"%v piece %d was alone from %.2f to %.2f", j, note.Piece, a.launch, note.Last)
			}
		}
	}
}

// frozenInLaunch gives the freezes that may have caught a script between its launch and its note. An earlier one must keep it from starting late.
func (t *trial) frozenInLaunch(script *record.Note) (all spans) {
	for _, fault := range t.faults {
		if fault.Kind == record.Freeze && slices.Contains(fault.Procs, t.agentOf(script)) && fault.From+lag(fault) >= script.Launch-blur {
			all = append(all, span{fault.From, fault.To + recovery})
		}
	}
	return union(all)
}

func (t *trial) judgePartners(j *job) {
	if !j.Workflow() {
		return
	}
	for _, a := range j.attempts {
		for _, note := range a.notes() {
			due := t.stopBy(j, note, j.granted(record.Cancel))
			for _, script := range a.scripts {
				if !j.dismissed(script) && (script.Exit == nil || *script.Exit != 0) {
					due = min(due, t.stopBy(j, note, script.Last, t.agentOf(script)))
				}
			}
			if due != never && !t.notesLost(j, a.launch) {
				t.check(partners, note.Last <= due, "%v had to be dead by %.2f, and ran on %s until %.2f", j, due, note.Nodes[0], note.Last)
			}
		}
	}
}

func (t *trial) judgeRest() {
	for _, call := range t.calls[record.Status] {
		cluster := call.Groups[0]
		since := call.Sent - cleanup
		if call.Outcome == record.OK && cluster != record.Parent &&
			t.during(surelyApart, cluster).cover(since, call.Back) && !t.during(out, cluster).touch(since, call.Back) {
			t.check(holdsGo, call.Held == 0, "%s had %d holds at %.2f", cluster, call.Held, call.Sent)
		}
	}
	for _, cluster := range record.Clusters {
		t.check(idle, slices.ContainsFunc(t.calls[record.Rest], func(call *record.Call) bool {
			return call.Groups[0] == cluster && call.Outcome == record.OK && call.Held == 0 && call.Unfree == t.goneForGood(cluster)
		}), "%s was not found idle", cluster)
	}
}

func (t *trial) goneForGood(cluster string) (nodes int) {
	for _, node := range record.NodesOf(cluster) {
		if _, agent, _ := t.Locate(node); t.during(out, agent).touch(record.Forever, record.Forever) {
			nodes++
		}
	}
	return nodes
}

func (t *trial) judgeRendezvous() {
	users := map[string]*attempt{}
	for _, j := range t.jobs {
		for _, a := range j.attempts {
			for _, script := range a.scripts {
				word, user := script.Rendezvous, users[script.Rendezvous]
				t.check(freshWord, word != "" && word == a.scripts[0].Rendezvous && (user == nil || user == a), "%v attempt %d has %q", j, a.number, word)
				users[word] = a
				t.check(meeting, script.Port == a.scripts[0].Port && 20000 <= script.Port && script.Port <= 31999 && len(script.Leads) == len(j.Pieces),
					"%v piece %d was told port %d and the leads %v", j, script.Piece, script.Port, script.Leads)
			}
		}
	}
}
