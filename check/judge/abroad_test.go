package judge

import (
	"fmt"
	"testing"

	"tutti/check/record"
)

// A tale is a record in which north runs a convoy of two workflows, at 100 and 110, there and at south.
type tale struct {
	*record.Partnership
	*record.Record
}

func honestTale() tale {
	p := &record.Partnership{Homes: map[string]*record.Record{}}
	for _, site := range record.Sites {
		p.Homes[site] = &record.Record{Calls: []record.Call{{Op: record.Rest, Outcome: record.OK, Sent: 900}}}
	}
	f := tale{p, p.Homes["north"]}
	for n := range 2 {
		start, act := 100+10*float64(n), &record.Act{}
		f.see(record.Submit, n, 50, record.Promised).Ask = &record.Ask{Name: fmt.Sprint("north-w", n), Round: 1, Place: n, Pieces: []record.Piece{
			{Cluster: "north", Nodes: 1, Act: act}, {Cluster: "south/south", Nodes: 1, Act: act},
		}}
		f.see(record.Final, n, 900, record.Completed).Jobs[0].Detail = &record.Detail{Ended: start + 9, NodeSeconds: 18, History: []record.Event{{At: 50, T: start}}}
		guest := record.Seen{Name: fmt.Sprint("north/", n+1), Detail: &record.Detail{NodeSeconds: 9}}
		p.Homes["south"].Calls = append(p.Homes["south"].Calls, record.Call{Op: record.Final, Outcome: record.OK, Sent: 900, Jobs: []record.Seen{guest}})
		for piece, site := range record.Sites[:2] {
			f.Notes = append(f.Notes, record.Note{
				Job: uint64(n + 1), Piece: piece, Nodes: []string{site + "01"}, Rendezvous: fmt.Sprint("word", n),
				Launch: start + record.Ahead[site], Start: start, Progress: record.Progress{Last: start + 9, Exit: new(0)},
			})
		}
	}
	return f
}

func (f tale) call(op string, at float64) *record.Call {
	f.Calls = append(f.Calls, record.Call{Op: op, Via: record.Go, Patience: 10, Outcome: record.OK, Sent: at, Back: at, Name: "north-w0", ID: 1})
	return &f.Calls[len(f.Calls)-1]
}

func (f tale) see(op string, n int, at float64, state string) *record.Call {
	call := f.call(op, at)
	call.Name, call.ID = fmt.Sprint("north-w", n), uint64(n+1)
	call.Jobs = []record.Seen{{ID: call.ID, Name: call.Name, State: state, T: 100 + 10*float64(n)}}
	return call
}

func (f tale) end() *record.Seen { return &f.Calls[2].Jobs[0] }

func (f tale) again(at float64) {
	note := f.Notes[0]
	note.Rendezvous, note.Start = "again", at
	f.Notes = append(f.Notes, note)
}

func (f tale) fault(fault record.Fault) { f.Partnership.Faults = append(f.Partnership.Faults, fault) }

var tallTales = []struct {
	rule  *rule
	forge func(tale)
}{
	{nearT, func(f tale) { f.Notes[1].Start += 6 }},
	{nearT, func(f tale) { f.Notes[1].Launch = 100 }},
	{nearT, func(f tale) {
		f.end().History = nil
		f.fault(record.Fault{Kind: record.Restored, Procs: []string{"north"}, From: 105.1, To: 106, Seconds: 5})
	}},
	{loneDies, func(f tale) { f.Notes = f.Notes[1:]; f.Notes[0].Last = 131 }},
	{partners, func(f tale) { f.Notes[0].Exit, f.Notes[1].Last = nil, 140 }},
	{idle, func(f tale) { f.Calls[0].Held = 1 }},
	{oneJob, func(f tale) { f.Notes[1].Last = 111 }},
	{oneAttempt, func(f tale) { f.again(108) }},
	{onceAbroad, func(f tale) { f.again(300) }},
	{known, func(f tale) { f.Notes[0].Job = 9 }},
	{survives, func(f tale) {
		f.Calls[2].Jobs = nil
		f.fault(record.Fault{Kind: record.Restored, Procs: []string{"north"}, From: 60, To: 61, Seconds: 5})
	}},
	{oneByKey, func(f tale) { f.Calls[4].Jobs[0].Name = "north-w0" }},
	{oneByID, func(f tale) { f.Calls[4].Jobs[0].Name = "north-w0" }},
	{sticks, func(f tale) { f.call(record.Cancel, 60); f.see(record.Get, 0, 70, record.Promised) }},
	{inFile, func(f tale) { f.Calls[1].Ask.Place = 2 }},
	{found, func(f tale) { f.call(record.Get, 60).Code = "not_found" }},
	{wholeQueue, func(f tale) { f.call(record.Queue, 60) }},
	{staysOver, func(f tale) { f.see(record.Get, 0, 110, record.Completed); f.see(record.Get, 0, 111, record.Running) }},
	{notEarly, func(f tale) { f.see(record.Get, 0, 105, record.Completed) }},
	{reallyRuns, func(f tale) { f.see(record.Get, 0, 90, record.Running) }},
	{reallyQueued, func(f tale) { f.see(record.Get, 0, 106, record.Waiting) }},
	{realT, func(f tale) { f.see(record.Get, 0, 60, record.Promised).Jobs[0].T += record.Ahead["south"] }},
	{finishes, func(f tale) { f.end().State = record.Waiting }},
	{kept, func(f tale) {
		f.end().History = []record.Event{{At: 50, T: 70}, {At: 70, T: 100}}
		f.fault(record.Fault{Kind: record.Kill, Note: "south/parent-replica-1", From: 69, To: 71})
	}},
	{avoids, func(f tale) {
		f.call(record.Get, 60).Back = 63
		f.fault(record.Fault{Kind: record.Cut, Procs: []string{"west"}, Others: record.PartnersOf("west"), To: 90})
	}},
	{inQuota, func(f tale) { f.call(record.Partners, 60).NodeSeconds = 3600 * (record.PartnerQuota + 1) }},
	{inQuota, func(f tale) { f.Calls[1].Ask.Pieces[1].Nodes = 251; f.see(record.Queue, 0, 105, record.Running) }},
	{inQuota, func(f tale) {
		f.Calls[1].Ask.Pieces[1].Nodes, f.Notes[1].Progress = 251, record.Progress{Last: 102}
		f.see(record.Queue, 0, 105, record.Running)
	}},
	{inQuota, func(f tale) {
		task := f.Notes[1]
		task.Task, f.Notes[1].Last, f.Calls[1].Ask.Pieces[1].Nodes = true, 102, 251
		f.Notes = append(f.Notes, task)
		f.see(record.Queue, 0, 105, record.Running)
	}},
	{inQuota, func(f tale) {
		f.Calls[1].Ask.Pieces[1].Nodes = 251
		f.again(120.5)
		f.see(record.Queue, 0, 120, record.Running)
	}},
	{inQuota, func(f tale) { f.Calls[1].Ask.Pieces[1].Nodes = 251; f.see(record.Queue, 0, 60, record.Promised) }},
	{quotaBack, func(f tale) {
		f.Homes["south"].Calls[0] = record.Call{Op: record.Partners, Outcome: record.OK, Name: "north", Sent: 150, Back: 150, NodeSeconds: 3600}
	}},
	{endsRightly, func(f tale) { f.end().State, f.end().Reason = record.Failed, "quota" }},
	{noStrangers, func(f tale) { f.call(record.Intrude, 60) }},
	{private, func(f tale) { f.Homes["west"].Calls[0] = record.Call{Op: record.Pry, Said: "north-w0"} }},
	{isolated, func(f tale) {
		f.call(record.Status, 31).Held = 1
		f.fault(record.Fault{Kind: record.Cut, Procs: []string{"north"}, Others: record.PartnersOf("north"), To: 36})
	}},
	{onlyAway, func(f tale) { f.see(record.Get, 0, 105, record.Unsure) }},
	{onlyAway, func(f tale) {
		f.see(record.Get, 0, 105, record.Unsure)
		f.fault(record.Fault{Kind: record.Kill, Note: "south/parent-replica-1", From: 90, To: 110})
	}},
	{visited, func(f tale) { f.call(record.Exec, 101) }},
	{visited, func(f tale) { f.call(record.Exec, 101).Said = "word0 root" }},
	{visited, func(f tale) { f.call(record.Output, 101).Said = "word1 nobody" }},
	{faithful, func(f tale) { f.Notes[0].Talk = &record.Talk{Wrong: "word1"} }},
	{unbroken, func(f tale) {
		f.Notes[0].Talk = &record.Talk{Lines: 7}
		f.fault(record.Fault{Kind: record.Cut, Procs: []string{"north"}, Others: []string{"south"}, From: 101, To: 108})
		f.fault(record.Fault{Kind: record.Kill, Note: "south/parent-replica-1", From: 101, To: 102})
	}},
	{homeBill, func(f tale) { f.end().NodeSeconds = 9 }},
	{homeBill, func(f tale) { f.end().NodeSeconds = 27 }},
	{hostBill, func(f tale) { f.Homes["south"].Calls[1].Jobs = nil }},
	{hostBill, func(f tale) { f.Homes["south"].Calls[1].Jobs[0].NodeSeconds = 18 }},
	{dissolved, func(f tale) { f.call(record.End, 104) }},
	{endsRightly, func(f tale) { f.end().State = record.Cancelled; f.call(record.End, 200) }},
}

func TestTheRulesAcrossSitesPassAnHonestRecordAndCatchEachForgery(t *testing.T) {
	for r, failures := range Partnership(honestTale().Partnership).failures {
		t.Errorf("%s: %v", r.text, failures)
	}
	for i, forgery := range tallTales {
		f := honestTale()
		forgery.forge(f)
		if len(Partnership(f.Partnership).failures[forgery.rule]) == 0 {
			t.Errorf("forgery %d got past %q", i, forgery.rule.text)
		}
	}
}
