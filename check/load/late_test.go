package load

import (
	"path/filepath"
	"testing"
	"time"

	"tutti/check/record"
)

func TestTheUsersStayOnOnlyIfAllThatIsLeftStartsLate(t *testing.T) {
	path := filepath.Join(t.TempDir(), record.CallsFile)
	calls, err := record.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	at, timer := record.Now()+100, time.NewTimer(time.Hour)
	timer.Stop()
	p := &player{calls: calls, closing: &closing{at, timer}}
	late := record.Seen{ID: 1000, State: record.Promised, T: at + 50}
	for _, step := range []struct {
		name  string
		queue []record.Seen
		stays bool
	}{
		{"beside a waiting job", []record.Seen{late, {State: record.Waiting}}, false},
		{"beside an early start", []record.Seen{late, {State: record.Promised, T: at - 50}}, false},
		{"alone", []record.Seen{late}, true},
		{"a second time", []record.Seen{late}, false},
	} {
		if p.awaitLateStarts(record.Call{Outcome: record.OK, Jobs: step.queue}); timer.Stop() != step.stays {
			t.Errorf("%s: staying on should be %v", step.name, step.stays)
		}
	}
	if err := calls.Close(); err != nil {
		t.Fatal(err)
	}
	if told, err := record.Lines[record.Call](path); err != nil || len(told) != 1 || told[0].ID != late.ID || told[0].From != late.T {
		t.Errorf("the judge is told %v, %v", told, err)
	}
}
