package judge

import (
	"fmt"
	"slices"

	"tutti/check/record"
)

// The jobs of an honest record. Each runs for 2 s.
const (
	plain = 1001 // "plain", on a01 from 100
	next  = 2001 // "next", a like job, on a01 from 104
	flow  = 1000 // "flow", a workflow on a02 and b01, promised at 91 to start at 110
	array = 3001 // "array", whose tasks run on a03 from 120 and from 124
	task0 = 4001
	task1 = 5001
)

// grouped is the layout of a forged record, with six nodes to an agent.
var grouped record.Layout

// A forge makes a record, and alters it.
type forge struct{ record.Record }

func honest() *forge {
	f := new(forge)
	f.submit("plain", plain, "a")
	f.submit("next", next, "a")
	f.submit("flow", flow, "a", "b")
	f.submit("array", array, "a").Tasks = 2
	f.finish("plain", plain, 100, "a01")
	f.finish("next", next, 104, "a01")
	f.finish("flow", flow, 110, "a02", "b01").History = []record.Event{{At: 91, T: 110}, {At: 110}, {At: 112}}
	f.finish("array", task0, 120, "a03").Array = array
	f.finish("array", task1, 124, "a03").Array = array
	f.end(task1).Index, f.note(task1).Index = 1, 1
	for _, cluster := range record.Clusters {
		f.call(record.Rest, 500, "").Groups = []string{cluster}
	}
	return f
}

// call adds a granted call to cluster a, about a submission if one is named.
func (f *forge) call(op string, at float64, name string, jobs ...record.Seen) *record.Call {
	f.Calls = append(f.Calls, record.Call{
		Op: op, Via: record.Go, Groups: []string{"a"}, Patience: 10, Sent: at, Back: at + 0.01, Outcome: record.OK, Name: name, Jobs: jobs,
	})
	return &f.Calls[len(f.Calls)-1]
}

func (f *forge) submit(name string, id uint64, clusters ...string) *record.Ask {
	ask := &record.Ask{Name: name, Limit: 60}
	for _, cluster := range clusters {
		ask.Pieces = append(ask.Pieces, record.Piece{Cluster: cluster, Nodes: 1, Act: &record.Act{Seconds: 2}})
	}
	f.call(record.Submit, 80+float64(len(f.Calls)), name, record.Seen{ID: id, Name: name}).Ask = ask
	return ask
}

// finish adds a job that completed, with a piece on each node.
func (f *forge) finish(name string, id uint64, start float64, nodes ...string) *record.Seen {
	f.run(id, 1, start, nodes...)
	f.call(record.Final, 500, "", record.Seen{ID: id, Name: name, State: record.Completed, Detail: &record.Detail{
		Attempts: 1, Submitted: f.try(name).Sent, Ended: start + 2, NodeSeconds: 2 * float64(len(nodes)),
	}})
	return f.end(id)
}

func (f *forge) run(id uint64, attempt int, start float64, nodes ...string) {
	for piece, node := range nodes {
		f.Notes = append(f.Notes, record.Note{
			Job: id, Attempt: attempt, Piece: piece, Nodes: []string{node}, Rendezvous: fmt.Sprint(id, attempt),
			Port: 20000, Leads: nodes, Launch: start, Start: start, Progress: record.Progress{Last: start + 2, Exit: new(0)},
		})
		if attempt > 1 {
			f.Notes[len(f.Notes)-1].RestartCount = fmt.Sprint(attempt - 1)
		}
	}
}

// spread gives the job "plain" a second node, on another agent.
func (f *forge) spread() {
	f.ask("plain").Pieces[0].Nodes, f.note(plain).Nodes = 2, []string{"a01", "a09"}
}

// task adds a task to the step of the job "plain".
func (f *forge) task(node string, last float64) {
	f.Notes = append(f.Notes, record.Note{
		Job: plain, Attempt: 1, Task: true, Nodes: []string{node}, Launch: 100, Start: 100.1, Progress: record.Progress{Last: last, Exit: new(0)},
	})
}

// native adds a job of Slurm's own, which runs for 2 s.
func (f *forge) native(start float64, node string) *record.Note {
	f.Natives = append(f.Natives, record.Note{Job: 7, Nodes: []string{node}, Start: start, Progress: record.Progress{Last: start + 2, Exit: new(0)}})
	return &f.Natives[len(f.Natives)-1]
}

func (f *forge) try(name string) *record.Call {
	return &f.Calls[slices.IndexFunc(f.Calls, func(call record.Call) bool { return call.Op == record.Submit && call.Name == name })]
}

func (f *forge) ask(name string) *record.Ask { return f.try(name).Ask }

func (f *forge) end(id uint64) *record.Seen {
	return &f.Calls[slices.IndexFunc(f.Calls, func(call record.Call) bool { return call.Op == record.Final && call.Jobs[0].ID == id })].Jobs[0]
}

func (f *forge) note(id uint64) *record.Note {
	return &f.Notes[slices.IndexFunc(f.Notes, func(note record.Note) bool { return note.Job == id })]
}

// erase removes the notes of a job's pieces from first on.
func (f *forge) erase(id uint64, first int) {
	f.Notes = slices.DeleteFunc(f.Notes, func(note record.Note) bool { return note.Job == id && note.Piece >= first })
}

// see adds an answer about one job.
func (f *forge) see(at float64, id uint64, state string) *record.Seen {
	name := f.end(id).Name
	return &f.call(record.Get, at, name, record.Seen{ID: id, Name: name, State: state}).Jobs[0]
}

func (f *forge) fault(kind string, from, to float64, procs ...string) *record.Fault {
	f.Faults = append(f.Faults, record.Fault{Kind: kind, From: from, To: to, Lag: 0.1, Procs: procs})
	return &f.Faults[len(f.Faults)-1]
}

// missStart has the workflow start at 140, and not at 110 as it was promised.
func (f *forge) missStart() {
	f.erase(flow, 0)
	f.run(flow, 2, 140, "a02", "b01")
	f.end(flow).History = []record.Event{{At: 91, T: 110}, {At: 114}, {At: 115, T: 140}, {At: 140}}
}

// refuse adds a call that was refused as too late.
func (f *forge) refuse(op string, at float64, name string) {
	call := f.call(op, at, name)
	call.Outcome, call.Code = record.Refused, "failed_precondition"
}

// writeOff has the workflow end at 136 with nothing charged for a02, whose agent was paused for some time.
func (f *forge) writeOff(from, to float64) {
	f.fault(record.Pause, from, to, "a-agent-1")
	f.end(flow).History[2].At, f.end(flow).NodeSeconds = 136, 2
}

// upkeep adds a drain or a window on a01.
func (f *forge) upkeep(op string, at, from float64) {
	call := f.call(op, at, op)
	call.Nodes, call.From, call.Until = []string{"a01"}, from, from+50
}

// restore adds an honest restore at 600, of a backup from 105, when "plain" had finished and "next" was running. It returns what followed.
func (f *forge) restore() *forge {
	f.see(103, plain, record.Completed)
	f.call(record.Backup, 105, "file")
	after := new(forge)
	after.call(record.Restore, 600, "file")
	for id, nodes := range map[uint64][]string{plain: nil, next: {"a01"}, flow: {"a02", "b01"}, task0: {"a03"}, task1: {"a04"}} {
		end, detail := *f.end(id), *f.end(id).Detail
		if end.Detail = &detail; nodes != nil {
			after.call(record.Release, 609, "").ID = id
			after.run(id, 2, 610, nodes...)
			end.Ended = 612
		}
		after.call(record.Final, 700, "", end).ID = id
	}
	f.Restored = &after.Record
	return after
}
