package audit

import (
	"slices"
	"strings"
	"testing"

	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
)

// missed is the good record, with a booking for 500 that lost its hold at 330 and failed.
func missed() draft {
	d := good()
	d.addJob("booked", "bea", 300, record.Failed, trace.Piece{Cluster: "b", Nodes: 8})
	s := d.submit("booked")
	s.Book, s.Begin, s.Answer, s.Start, s.Priority, s.NoRequeue = true, new(500.0), record.Promised, new(500.0), 1, true
	d.Promises = append(d.Promises, record.Promise{ID: "booked", Attempt: 1, Revision: 1, At: 300.05, Start: 500})
	d.Holds = append(d.Holds, record.Hold{ID: "booked", Attempt: 1, Revision: 1, Cluster: "b", Count: 8, Placed: 300, Released: new(330.0)})
	return d
}

func TestOnlyAFaultAtItsStartExcusesAMissedBooking(t *testing.T) {
	outage := func(target string, seconds float64) func(draft) {
		return func(d draft) {
			d.Faults = append(d.Faults, record.Fault{At: 305, For: seconds, Fault: trace.Kill, Target: target, Who: trace.AllReplicas})
		}
	}
	upkeep := func(lines ...trace.Upkeep) func(draft) {
		return func(d draft) {
			for i, line := range lines {
				at := 330 + 10*float64(i)
				d.Upkeep = append(d.Upkeep, record.Upkeep{Upkeep: line, Cluster: "b", Due: at, Sent: at, Replied: at, Answer: record.OK})
			}
		}
	}
	for name, c := range map[string]struct {
		cause   func(draft)
		excused bool
	}{
		"nothing":                  {func(draft) {}, false},
		"an outage that was over":  {outage(trace.Parent, 150), false},
		"another cluster's outage": {outage("a", 300), false},
		"a drain that was undone":  {upkeep(trace.Upkeep{Drain: "b1"}, trace.Upkeep{Resume: "b1"}), false},
		"a drain after its start": {func(d draft) {
			d.Upkeep = append(d.Upkeep, record.Upkeep{Upkeep: trace.Upkeep{Drain: "b1"}, Cluster: "b", Due: 510, Sent: 510, Replied: 510, Answer: record.OK})
		}, false},
		"an outage": {outage(trace.Parent, 300), true},
		"a drain":   {upkeep(trace.Upkeep{Drain: "b1"}), true},
	} {
		d := missed()
		c.cause(d)
		if report := Check(d.Record); report.OK() != c.excused || strings.Contains(report.String(), "was booked for") == c.excused {
			t.Errorf("after %s:\n%v", name, report)
		}
	}
}

func TestARefusedBookingMayOnlyBeInTheHistory(t *testing.T) {
	d := missed()
	d.submit("booked").Answer, d.submit("booked").Start = record.Refused, nil
	if report := Check(d.Record); !strings.Contains(report.String(), "was refused, but exists") {
		t.Errorf("it was promised a start:\n%v", report)
	}
	d.Promises = slices.DeleteFunc(d.Promises, func(p record.Promise) bool { return p.ID == "booked" })
	if report := Check(d.Record); !report.OK() {
		t.Error(report)
	}
	d.Finals[len(d.Finals)-1].State = record.Pending
	if report := Check(d.Record); !strings.Contains(report.String(), "was refused, but exists") {
		t.Errorf("it still waits:\n%v", report)
	}
}

func TestADrainExcusesTheRefusalOfAnAgreedBookingOnlyIfItCameBetween(t *testing.T) {
	for name, c := range map[string]struct {
		cluster           string
		drained, released float64
		excused           bool
	}{
		"between":               {"b", 300.1, 300.1, true},
		"on another cluster":    {"a", 300.1, 300.1, false},
		"before the hold":       {"b", 299, 300.1, false},
		"after the refusal":     {"b", 301, 301, false},
		"the hold outlasted it": {"b", 300.1, 330, false},
	} {
		d := missed()
		s := d.submit("booked")
		s.Answer, s.Start, s.Replied, d.Holds[len(d.Holds)-1].Released = record.Refused, nil, 300.3, &c.released
		d.Upkeep = []record.Upkeep{{Upkeep: trace.Upkeep{Drain: c.cluster + "1"}, Cluster: c.cluster, Sent: c.drained, Replied: c.drained + 0.1, Answer: record.OK}}
		if report := Check(d.Record); strings.Contains(report.String(), "was refused, but exists") == c.excused {
			t.Errorf("%s:\n%v", name, report)
		}
	}
}

func TestOnlyAWindowInItsTimeExcusesTheRefusalOfAnAgreedBooking(t *testing.T) {
	for begin, excused := range map[float64]bool{500: true, 310: false, 90000: false} {
		d := missed()
		s := d.submit("booked")
		s.Answer, s.Start, s.Replied, d.Holds[len(d.Holds)-1].Released = record.Refused, nil, 300.3, new(300.1)
		d.keepUp(300.1, trace.Upkeep{Maintenance: "b1"}, begin)
		d.Upkeep[len(d.Upkeep)-1].Cluster = "b"
		if report := Check(d.Record); strings.Contains(report.String(), "was refused, but exists") == excused {
			t.Errorf("a window from %v:\n%v", begin, report)
		}
	}
}

func TestABookingThatAnOutageMadeLateMayFailOnlyForWantOfRoom(t *testing.T) {
	for limit, blamed := range map[float64]bool{20: false, 300: true} {
		d := missed()
		d.submit("booked").Limit = limit
		d.Faults = append(d.Faults, record.Fault{At: 305, For: 200, Fault: trace.Kill, Target: trace.Parent, Who: trace.AllReplicas})
		if report := Check(d.Record); report.OK() == blamed || strings.Contains(report.String(), "room in its booked time") != blamed {
			t.Errorf("with a limit of %v:\n%v", limit, report)
		}
	}
}
