package audit

import (
	"fmt"
	"slices"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/plan/reference"
)

// checkSpared refuses an entry that counts against nobody, unless it has yet to begin, is one of several choices or lacks nodes.
func (r *roll) checkSpared(pass *wire.Pass) error {
	for _, e := range pass.Entries {
		j := r.numbered[e.Job]
		if !e.Spared || j == nil || j.chooses() || or(j.submit.Begin, -never) > r.now || r.isUnsaved(j, e, pass) {
			continue
		}
		// The stand-in of a silent run has a begin time that the record does not show.
		if !e.Part && e.NotBefore > pass.Now && !j.submit.NoRequeue && r.maySeemSilent() {
			continue
		}
		if reference.Spare(needsOf(e), pass.Capacity) >= 0 {
			return fmt.Errorf("%q is not counted against its owner, though it only waits for its turn", j.id)
		}
	}
	return nil
}

// maySeemSilent reports whether the cluster may lack word of one of its machines.
func (r *roll) maySeemSilent() bool {
	return slices.ContainsFunc(r.faults, func(o outage) bool {
		return o.does(down|cut|silent|nodeLost, []string{r.cluster}) && o.from <= r.now+lag && o.back >= r.now-lag
	})
}

// keptInTurn refuses room that is said to be kept only after entries which rank below its job, since those could take it.
func keptInTurn(pass *wire.Pass) error {
	for _, span := range pass.Spans {
		if span.After == 0 {
			continue
		}
		own := slices.IndexFunc(pass.Entries, func(e *wire.Pass_Entry) bool { return e.Job == span.Job })
		if int(span.After) > len(pass.Entries) || own >= 0 && int(span.After) > own+1 {
			return fmt.Errorf("the room of job %d is kept only after entries of lower rank", span.Job)
		}
	}
	return nil
}
