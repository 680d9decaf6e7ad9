package fleet

import (
	"slices"

	"tutti/internal/contract/wire"
)

// A restore may forget a stage-in. No leader renews its fence after that, and its agent stops it once it is heard.

// MayHaveForgottenStageIns reports whether the term is so young that such a one could still be running.
func (f *Fleet) MayHaveForgottenStageIns() bool { return f.env.Now() < f.stageInStopped(grant{}) }

// HasForgottenStageIn reports whether an agent has told of such a one, and that may not have stopped.
func (f *Fleet) HasForgottenStageIn() bool {
	return len(f.unrecorded) > 0 && f.MayHaveForgottenStageIns()
}

// noteUnrecorded takes what an inventory says of a node that runs a stage-in.
func (f *Fleet) noteUnrecorded(n int32, steps *wire.NodeSteps) {
	if !slices.ContainsFunc(f.pool.nodes[n].stageIns, func(st *stageIn) bool { return st.row.Berth == steps.Berth }) {
		f.unrecorded[n] = true
	}
}
