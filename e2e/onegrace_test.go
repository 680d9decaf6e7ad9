package e2e

import (
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestATaskHasOneGraceThoughItsJobIsStoppedInIt(t *testing.T) {
	s := newSite(t)
	// The step is stopped 4 s before the job. Its task counts the half seconds that it has from then.
	id := s.submit(s.spec(1, time.Hour, `$TUTTI run sh -c 'trap told=1 TERM; echo > up; until [ $told ]; do sleep 0.05; done
		trap "" TERM; while :; do echo tick >> ticks; sleep 0.5; done' &
		until [ -e up ]; do sleep 0.1; done; kill $!; until [ -e ticks ]; do sleep 0.05; done; sleep 4`)).Id
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if ticks := strings.Count(s.read("ticks"), "tick"); ticks > 16 {
		t.Errorf("it lasted for %d half seconds", ticks)
	}
}
