package bridge

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

func TestRestoreChargesARunningPieceUpToTheBackup(t *testing.T) {
	f := started(t)
	h := f.book.find(1000, 1)
	saved, err := proto.Marshal(h.row)
	if err != nil {
		t.Fatal(err)
	}
	if _, keep, err := Restore(h.key(), saved, at(85), nil); keep || err != nil {
		t.Errorf("the hold of a workflow that is not underway is kept: %v", err)
	}
	value, keep, err := Restore(h.key(), saved, at(85), map[uint64]bool{1000: true})
	row := &rows.BridgeHold{}
	if !keep || err != nil || proto.Unmarshal(value, row) != nil {
		t.Fatalf("the hold is lost: %v", err)
	}
	want := 2 * at(85).Sub(core.Time(f.piece().Started)).Seconds()
	if status := row.Pieces[0].Status; row.Phase != ended || status.GetNodeSeconds() != want || status.Outcome != wire.Outcome_OUTCOME_NODE_FAILURE {
		t.Errorf("the hold is %v", row)
	}
}
