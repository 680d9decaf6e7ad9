package judge

import (
	"testing"

	"tutti/check/record"
)

// The try for 110 is given up at 108.2, with no fault in sight, and the workflow runs at 108.3.
func TestAFaultAfterATryIsOverHidesNothing(t *testing.T) {
	for _, lost := range []float64{108.6, 111, 114} {
		f := honest()
		f.erase(flow, 0)
		f.run(flow, 2, 108.3, "a02", "b01")
		f.end(flow).History = []record.Event{{At: 91, T: 110}, {At: 108.2}, {At: 108.3, T: 108.3}, {At: 108.4}, {At: 110.3}}
		f.end(flow).Attempts = 2
		f.fault(record.Kill, lost, lost+1, "a-agent-1")
		if len(Judge(&f.Record).failures[realRestart]) == 0 {
			t.Errorf("an agent that was killed at %g is an excuse", lost)
		}
	}
}
