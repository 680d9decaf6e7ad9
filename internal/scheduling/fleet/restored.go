package fleet

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Restore returns what a row of a backup becomes, if it is kept.
func Restore(key core.Key, value []byte) ([]byte, error) {
	row, err := RunOf(key, value)
	if err != nil || !row.GetScripted() {
		return value, err
	}
	row.Restored = true
	return proto.Marshal(row)
}

// hearRestored takes an agent's account of any share.
func (f *Fleet) hearRestored(s *share, state *wire.ShareState) {
	if r := s.run; r.row.Restored && s.row.Lead && state.Phase == wire.ShareState_PHASE_RUNNING && state.Stopped == 0 {
		r.row.Restored = false
		f.save(r)
	}
}

// refuseRestart ends a restored run whose script would start again. Its job is then held, like any other of the backup's.
func (f *Fleet) refuseRestart(r *Run) {
	if r.row.Restored && r.row.RestartBy != 0 {
		addLoss(r.row.Losses, &wire.End{Outcome: wire.Outcome_OUTCOME_NODE_FAILURE, At: int64(f.env.Now()), Detail: "its script was gone after a restore"})
		f.judge(r)
	}
}
