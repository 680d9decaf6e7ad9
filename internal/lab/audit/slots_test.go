package audit

import (
	"strings"
	"testing"

	"tutti/internal/contract/wire"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

func (d draft) reserve(nodes int32, begin, length, every float64) {
	room := []trace.Piece{{Cluster: "a", Nodes: nodes}}
	d.Reserves = append(d.Reserves, record.Reserve{Reserving: trace.Reserving{Reserve: "v", Room: room, Every: every}, Begin: &begin, For: length, Sent: -10, Replied: -10, Answer: record.OK})
}

func (d draft) limit(nodes int, ids ...string) {
	for _, id := range ids {
		d.submit(id).Caps = map[string]int{"lab": nodes}
	}
}

type verdicts map[string]struct {
	blamed bool
	change func(draft)
}

func (all verdicts) check(t *testing.T, from func() draft, words string) {
	t.Helper()
	for name, c := range all {
		d := from()
		c.change(d)
		if report := Check(d.Record).String(); strings.Contains(report, words) != c.blamed {
			t.Errorf("%s:\n%v", name, report)
		}
	}
}

func TestADelayIsBlamedBesideReservationsAndCaps(t *testing.T) {
	verdicts{
		"a short slot":            {true, func(d draft) { d.reserve(1, 1130, 100, 0) }},
		"a long slot comes first": {false, func(d draft) { d.reserve(1, 1130, 90000, 0) }},
		"slots leave it no gap":   {false, func(d draft) { d.reserve(1, 1130, 100, 150) }},
		"a long one is refused": {true, func(d draft) {
			d.reserve(1, 1130, 90000, 0)
			d.Reserves[0].Answer = record.Refused
		}},
		"its cap has room": {true, func(d draft) { d.limit(9, "first", "high") }},
		"it is capped":     {false, func(d draft) { d.limit(8, "first", "high") }},
	}.check(t, overtaken, "which ranks higher")
}

func TestIdlenessIsBlamedBesideReservationsAndCaps(t *testing.T) {
	// "low" wants three of seven idle nodes for 50 s, and waits.
	waiting := func() draft {
		d := overtaken()
		d.Runs, d.Finals[2].State, d.submit("low").Limit, d.submit("low").Pieces[0].Nodes = d.Runs[:1], record.Pending, 50, 3
		return d
	}
	verdicts{
		"beside a slot": {true, func(d draft) { d.reserve(4, 500, 1000, 2000) }},
		"before a slot": {true, func(d draft) { d.reserve(7, 1100, 1000, 2000) }},
		"into a slot":   {false, func(d draft) { d.reserve(5, 1050, 1000, 0) }},
		"a borrower": {true, func(d draft) {
			d.reserve(7, 500, 1000, 0)
			d.submit("low").Preemptible = true
		}},
		"its cap has room": {true, func(d draft) { d.limit(4, "first", "low") }},
		"it is capped":     {false, func(d draft) { d.limit(3, "first", "low") }},
		"behind a capped job": {true, func(d draft) {
			d.limit(8, "first", "high")
			d.submit("low").Limit = 86400
		}},
	}.check(t, waiting, "though it fitted")
}

func TestAPassWithBorrowersIsPlannedAgain(t *testing.T) {
	for _, borrows := range []bool{false, true} {
		idle := []*wire.Pass_Span{{Until: 100 * second, Take: []int32{5, 0}}}
		pass := &wire.Pass{Capacity: []int32{5, 3}, Spans: idle, Lent: idle, Entries: []*wire.Pass_Entry{
			entry(1, []string{"ann"}, []float64{0}, 4, 50, 100), entry(2, []string{"bob"}, []float64{0}, 4, 50, 0),
		}}
		pass.Entries[1].Borrows = borrows
		if err := replan(pass); (err == nil) != borrows {
			t.Errorf("borrows is %v: got %v", borrows, err)
		}
	}
	d := good()
	d.Passes[0].Plan.Lent = []*wire.Pass_Span{{Until: second, Take: []int32{1, 0}}}
	if report := Check(d.Record).String(); !strings.Contains(report, "only 0 are reserved") {
		t.Error(report)
	}
}
