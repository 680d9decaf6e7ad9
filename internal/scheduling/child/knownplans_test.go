package child

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
)

func TestKnownEveryQuestionOfAPlanHasAGoroutineOfItsOwn(t *testing.T) {
	const questions, threads = 200, 8
	r := newRig(t)
	for range 3 {
		r.submit(spec("u", 16, 9000, 9000))
	}
	r.until(1)
	for i := range questions {
		part := r.partOf(0, "u", 4, time.Duration(i+1)*time.Minute)
		r.link.Receive(&wire.ToChild{Body: &wire.ToChild_Ask{Ask: &wire.Ask{Id: uint64(i + 1), Part: part, Dry: true, Precise: true}}})
		r.Advance()
	}
	var wrong error
	if n := r.host.InBackground(); n >= threads {
		wrong = fmt.Errorf("%d plans of the whole queue compete with the leader's loop", n)
	}
	knownbug.Expect(t, "Q44", wrong)
}
