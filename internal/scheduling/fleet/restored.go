package fleet

import (
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// Restore returns what a row of a backup becomes, if it is kept.
func Restore(key core.Key, value []byte, now core.Time) ([]byte, error) {
	row, err := RunOf(key, value)
	if err != nil || !row.GetScripted() {
		return value, err
	}
	row.Restored = true
	skipSignals(row, row.Status, now)
	return proto.Marshal(row)
}

// A run is taken to have had no more signals than signalsAtOnce, and signalsEachSecond since its start.
const signalsAtOnce, signalsEachSecond = 1 << 16, 64

// skipSignals numbers a run's next signal past any that a restore has lost. Its watchdogs would take it for a repeat.
func skipSignals(row *rows.FleetRun, status *wire.RunStatus, now core.Time) {
	most := signalsAtOnce + signalsEachSecond*max(0, now.Sub(core.Time(row.Start)).Seconds())
	row.Signals = &wire.Signals{Count: max(row.Signals.GetCount(), uint32(min(most, math.MaxUint32-signalsAtOnce)))}
	status.Signals = row.Signals.Count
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

// HasStrays reports whether KillStrays would find any of a job's.
func (f *Fleet) HasStrays(job uint64) bool {
	return slices.ContainsFunc(f.strayOn[job], func(p *peer) bool { return len(p.forgotten(func(other uint64) bool { return other == job })) > 0 })
}
