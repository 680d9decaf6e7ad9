package bench

import (
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

func TestOnlyAStruckSiteMayRefuseAnswers(t *testing.T) {
	refused := []record.Query{{Answer: record.Refused, Error: "unavailable"}}
	for name, c := range map[string]struct {
		record record.Record
		fails  bool
	}{
		"a refused query":         {record.Record{Queries: refused}, true},
		"a reported node failure": {record.Record{Queries: refused, Faults: []record.Fault{{NodeDown: "a1"}}}, true},
		"an unknown state":        {record.Record{Queries: []record.Query{{Answer: record.OK, State: record.Unknown}}}, true},
		"a lost reply":            {record.Record{Submits: []record.Submit{{Answer: record.Unknown}}}, true},
		"a killed leader":         {record.Record{Queries: refused, Faults: []record.Fault{{Fault: trace.Kill}}}, false},
		"a job that is too big":   {record.Record{Submits: []record.Submit{{Answer: record.Refused}}}, false},
		"a query about that job":  {record.Record{Queries: []record.Query{{Answer: record.Refused, Error: record.NotSent(0).Err.Error()}}}, false},
	} {
		if err := CheckAnswers(&c.record); (err != nil) != c.fails {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestASiteMayNotKeepChangingLeader(t *testing.T) {
	p := &player{site: &site.Site{}}
	if err := p.checkLeaders([]uint64{2}, []uint64{4}); err != nil {
		t.Error(err)
	}
	if p.checkLeaders([]uint64{2}, []uint64{5}) == nil {
		t.Error("three elections passed")
	}
}
