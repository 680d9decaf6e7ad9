package e2e

import (
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
)

func TestANewLimitThatEqualsTheLongestGoesToEveryPiece(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	for _, array := range []*tuttiv1.Array{nil, {Indices: "1"}} {
		spec := s.spec(1, time.Minute, "true", "true")
		spec.Held, spec.Array, spec.Pieces[1].Limit = true, array, 2
		id := s.submit(spec).Id
		sh.run(0, "limit", "--to", "1m", fmt.Sprint(id))
		if array != nil {
			id += 1000
		}
		if piece := must(s.client.Peek(s.ctx, id))(t).Spec.Pieces[1]; piece.Limit == 2 {
			t.Errorf("job %d still has %v", id, piece)
		}
	}
}

const bookingSite = smallSite + `
[[account]]
name = "beam"
users = ["eve"]
booking_node_hours = 3
`

func bookingOf(nodes int32, in, limit time.Duration) *tuttiv1.JobSpec {
	spec := simulated(nodes, limit, "ash")
	spec.User, spec.Book, spec.Begin, spec.Limit = "eve", true, float64(time.Now().Add(in).Unix()), limit.Seconds()
	return spec
}

func TestBookingsMayFillAnAllowanceExactly(t *testing.T) {
	_, s := newOperatedSite(t, bookingSite)
	for i := range 16 {
		_, err := s.client.Submit(s.ctx, bookingOf(1, time.Duration(i+1)*time.Hour, 12*time.Minute))
		if (err == nil) != (i < 15) {
			t.Errorf("booking %d gave %v", i+1, err)
		}
	}
}

func TestABookingOfTheHighestPriorityTakesNoPromisedNodes(t *testing.T) {
	_, s := newOperatedSite(t, bookingSite)
	s.running(simulated(4, 10*time.Minute, "ash"))
	promised := s.submit(simulated(4, time.Hour, "ash", "birch")).Id
	s.await(promised, "its promise", inState(tuttiv1.State_STATE_PROMISED))
	booking := bookingOf(1, 30*time.Minute, time.Hour)
	booking.Priority = math.MaxInt32
	if job, err := s.client.Submit(s.ctx, booking); !errors.Is(err, client.ErrRefused) {
		t.Errorf("it gave %v, %v", job, err)
	}
}

func TestACancelledJobThatIsStillStoppingIsNotCountedForMaxJobs(t *testing.T) {
	_, s := newOperatedSite(t, smallSite+"[policy]\nmax_jobs = 1\n")
	for range 2 {
		id := s.running(s.spec(1, time.Hour, "trap '' TERM; touch up; sleep 100")).Summary.Id
		if _, err := s.client.Submit(s.ctx, s.spec(1, time.Hour, "true")); !errors.Is(err, client.ErrRefused) {
			t.Fatalf("a job past the limit gave %v", err)
		}
		must(s.client.Cancel(s.ctx, id))(t)
	}
}

func TestTheParentSaysWhichAccountsTheSiteLacks(t *testing.T) {
	_, s := newOperatedSite(t, bookingSite)
	for name, want := range map[string]bool{"beam": false, "Beam": true} {
		if lacks := must(s.client.LacksAccount(s.ctx, name))(t); lacks != want {
			t.Errorf("for %s it says %v", name, lacks)
		}
	}
}
