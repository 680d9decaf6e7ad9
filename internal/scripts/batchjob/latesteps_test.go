package batchjob

import (
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/watchdog"
)

func TestAStepThatIsBeingLaunchedIsNamedThoughSlurmFirstFailsToListIt(t *testing.T) {
	t.Parallel()
	const scontrol = `[ -e "$0.asked" ] || { : >"$0.asked"; exit 1; }; echo "StepId=7.3 UserId=5 SrunHost:Pid=ash1:$PPID"`
	events := make(chan func(), 1)
	s := &guardedScripts{
		ticket: &wire.PilotTicket{Commands: fakeCommand(t, "scontrol", scontrol)},
		post:   func(event func()) { events <- event }, guards: &guards{orders: make(chan string, 4)},
	}
	s.terminateStepsBefore(watchdog.Now().Add(time.Hour))
	select {
	case event := <-events:
		event()
	case <-time.After(2 * slowAnswer):
	}
	if orders := len(s.guards.orders); orders != 2 {
		t.Errorf("the guards have had %d orders", orders)
	}
}
