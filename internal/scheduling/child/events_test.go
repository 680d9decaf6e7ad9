package child

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

func TestASignalIsListedAfterTheStartOfTheRunThatGotIt(t *testing.T) {
	noted := []*tuttiv1.Event{{At: 9, Text: "requeued: before the clock was put back"}, {At: 7, Text: "ann sent SIGUSR1"}}
	got := withAttempt(noted, &wire.RunStatus{Started: int64(5 * time.Second), Nodes: "a1"})
	if len(got) != 3 || got[0] != noted[0] || got[1].Text != "started on a1" {
		t.Errorf("the history is %v", got)
	}
}
