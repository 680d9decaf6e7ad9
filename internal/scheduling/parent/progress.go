package parent

import (
	"cmp"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
)

// showProgress tells users each part's phase, from when the first has nodes to prepare. Nothing is decided by it.
func (n *negotiator) showProgress(w *workflow) {
	preparing := func(pt *part) bool { return pt.report.GetProgress() != "" && !pt.ready() && pt.report.Pieces == nil }
	if w.row.State != tuttiv1.State_STATE_PROMISED || !slices.ContainsFunc(w.parts, preparing) {
		return
	}
	phases := make([]string, len(w.parts))
	for i, pt := range w.parts {
		phases[i] = pt.name() + ": " + cmp.Or(pt.report.GetProgress(), "committed")
	}
	if reason := strings.Join(phases, "; "); reason != w.summary.Reason {
		n.show(w, w.start(), reason)
	}
}
