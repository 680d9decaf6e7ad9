package scenarios

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/trace"
)

// The database is ready after 100 s of the limit of 200 s.
func TestATimeoutIsALossOnlyIfAnOutageKeptAPieceWaiting(t *testing.T) {
	for name, test := range map[string]struct {
		group             string
		from, until, work float64
		want              tuttiv1.State
		attempts          uint32
	}{
		"the parent is back in time to cue it": {parent, 90, 180, 50, tuttiv1.State_STATE_COMPLETED, 2},
		"its own scheduler is never back":      {"b", 90, 300, 50, tuttiv1.State_STATE_COMPLETED, 2},
		"nor is the database's":                {"a", 90, 300, 50, tuttiv1.State_STATE_COMPLETED, 2},
		"it is too long anyway":                {parent, 90, 180, 150, tuttiv1.State_STATE_TIMEOUT, 2},
		"the outage is before the cue":         {"a", 20, 90, 150, tuttiv1.State_STATE_TIMEOUT, 1},
		"the outage is after it":               {"b", 110, 300, 150, tuttiv1.State_STATE_TIMEOUT, 1},
	} {
		for where, more := range map[string]string{" at home": "", " at a partner": twoSites} {
			if more != "" && test.group != parent && test.from != 20 {
				continue // One of each outcome shows that times are converted.
			}
			t.Run(name+where, func(t *testing.T) {
				t.Parallel()
				s, w := stageAnd(t, more), job("w", "ann", test.work, on("a", 1), on("b", 2))
				w.Limit, w.Pieces[1].Needs = 200, []string{"db"}
				w.Pieces[0].Name, w.Pieces[0].Service, w.Pieces[0].ReadyAfter = "db", true, 100
				s.send(0, w)
				outage := fault(trace.Kill, test.group, trace.AllReplicas, test.until-test.from)
				if more != "" && test.group == parent {
					outage.Target = "north"
				}
				s.At(test.from, func() { s.Inject(outage) })
				s.RunUntil(520)
				if got := s.wantFate("w", test.want, ""); got.Attempt != test.attempts {
					t.Errorf("want %d attempts, got %v", test.attempts, got.History)
				}
				s.finish(521)
			})
		}
	}
}
