package parent

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/core"
)

// offered submits a workflow of eight pieces, for which a and b have ample room from 100 s, and expects holds at a time.
func (r *rig) offered(start float64) {
	r.Helper()
	r.submit(spec(slices.Repeat([]string{"a", "b"}, 4)...))
	r.expect("a ask, b ask")
	job := r.sent[0].Message.GetToChild().GetAsk().Part.Job
	r.quote(a, job, room(100, 100))
	r.quote(b, job, room(100, 100))
	r.expect(fmt.Sprintf("a hold 1.1 at %g, b hold 1.1 at %[1]g", start))
}

func TestNoMoreStartsAreHeldForOneInstantThanCanBeMade(t *testing.T) {
	r := newRig(t)
	for range mostStarting / 8 {
		r.offered(100)
	}
	r.offered(102)

	r.answerHold(a, 1, false)
	r.transcript()
	r.offered(100)
	r.offered(102)
}

func TestACrowdsExtensionsAreSpreadOverBeats(t *testing.T) {
	const now, workflows = 7, 50_000
	var all beats
	pieces := map[int64]int{}
	for i := range workflows {
		n := all.book(now, 2)
		if pieces[n] += 2; n < now || n >= now+beatsAhead || n != now && 2*i < piecesInBeat {
			t.Fatalf("workflow %d has beat %d", i, n)
		}
	}
	for n := int64(now); n < now+beatsAhead; n++ {
		if pieces[n] > 2*workflows/beatsAhead+2 {
			t.Errorf("beat %d has %d pieces", n, pieces[n])
		}
	}
	steps := 2 * time.Minute / (beatsAhead * leasePeriod)
	if lease := steps * core.LeaseStep; lease < 12*time.Minute {
		t.Errorf("after two minutes, a lease of %v would not outlast a ten-minute outage", lease)
	}
}

func TestABookingIsRefusedForAnInstantThatHasAllTheStartsThatCanBeMade(t *testing.T) {
	r := newRig(t)
	for range mostStarting / 8 {
		r.offered(100)
	}
	for begin, fits := range map[float64]bool{100: false, 102: true} {
		s := spec("a", "b")
		s.Book, s.Begin, s.Account = true, core.Time(at(begin)).Seconds(), "beam"
		if err := r.lobby.MayBook(s); (err == nil) != fits {
			t.Errorf("a booking for %g s got %v", begin, err)
		}
	}
}
