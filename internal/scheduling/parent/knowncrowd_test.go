package parent

import (
	"fmt"
	"testing"

	"tutti/internal/contract/knownbug"
)

func TestKnownTheLastOfAHugeCrowdStartLate(t *testing.T) {
	r := newRig(t)
	for _, start := range []float64{100, 102, 104} {
		for range mostStarting / 8 {
			r.offered(start)
		}
	}
	r.submit(spec("a", "b"))
	r.expect("a ask, b ask")
	job := r.sent[0].Message.GetToChild().GetAsk().Part.Job
	r.quote(a, job, room(100, 100))
	r.quote(b, job, room(100, 100))
	var wrong error
	if late := since(r.drain()[0].Message.GetToChild().GetHold().Start) - 100; late > 5 {
		wrong = fmt.Errorf("it is held for %g s after its clusters have room", late)
	}
	knownbug.Expect(t, "E85", wrong)
}
