package bridge

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// Restore returns what a row of a backup that was taken at some time becomes, and whether it is kept. Only
// a hold that has had go is, if its workflow is underway, and only to be charged for: it ends at the backup.
// The state replaces the backup's, and its era must be beyond that of any earlier restore.
func Restore(key core.Key, value []byte, taken core.Time, state *rows.BridgeState, underway map[uint64]bool) (_ []byte, keep bool, _ error) {
	if key == StateKey {
		value, err := proto.Marshal(state)
		return value, true, err
	} else if key.Table() != tableHolds {
		return nil, false, nil
	}
	row := &rows.BridgeHold{}
	if err := proto.Unmarshal(value, row); err != nil || !underway[row.Part.GetJob()] || row.Phase < going || len(row.Pieces) == 0 {
		return nil, false, err
	}
	row.Phase, row.Tasks = ended, nil
	for i, saved := range row.Pieces {
		// Its pilot may be working for the site of which this one is a copy.
		saved.Job, saved.Submitted = 0, 0
		status := saved.Status
		if status.Ended != 0 {
			continue
		}
		if p := (piece{row: saved}); !p.settled() {
			status.Outcome, status.Detail, status.CostsTry = wire.Outcome_OUTCOME_NODE_FAILURE, "the site was restored from a backup", false
		}
		saved.Provisional, status.Ended = false, max(int64(taken), status.Started)
		charge(saved, row.Part.Pieces[i].Nodes)
	}
	value, err := proto.Marshal(row)
	return value, true, err
}
