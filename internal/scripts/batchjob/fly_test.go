package batchjob

import (
	"testing"

	"tutti/internal/contract/wire"
)

func TestATicketOfAnOlderBridgeStartsNothing(t *testing.T) {
	f := &flight{ticket: &wire.PilotTicket{Token: "t"}}
	if err := f.prepare(t.TempDir()); err == nil {
		t.Error("the pilot would come to its gate")
	}
	if f.ticket.Name = "tutti-0-1000-1-1-0"; f.prepare(t.TempDir()) != nil {
		t.Error("a present ticket is refused")
	}
}
