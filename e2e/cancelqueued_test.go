package e2e

import (
	"errors"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
)

func TestCancelQueuedEndsOnlyWhatHasNotStarted(t *testing.T) {
	_, s := newOperatedSite(t, smallSite)
	for _, scripts := range [][]string{{"sleep 100"}, {"sleep 100", "sleep 100"}} {
		started := s.running(s.spec(1, time.Hour, scripts...)).Summary.Id
		if _, err := s.client.CancelQueued(s.ctx, started); !errors.Is(err, client.ErrRefused) {
			t.Errorf("a running job gave %v", err)
		}
		if job := must(s.client.Peek(s.ctx, started))(t).Summary; job.State != tuttiv1.State_STATE_RUNNING {
			t.Errorf("it left %v", job)
		}

		later := s.spec(1, time.Hour, scripts...)
		later.Begin = float64(time.Now().Add(time.Hour).Unix())
		queued := s.submit(later).Id
		for range 2 {
			if job := must(s.client.CancelQueued(s.ctx, queued))(t); job.State != tuttiv1.State_STATE_CANCELLED {
				t.Errorf("it left %v", job)
			}
		}

		later.Key, later.Array = "", &tuttiv1.Array{Indices: "1-2"}
		if _, err := s.client.CancelQueued(s.ctx, s.submit(later).Id); !errors.Is(err, client.ErrRefused) {
			t.Errorf("an array gave %v", err)
		}
	}
}
