package sbatch

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// signals returns each part's --signal, or nil. As in Slurm, a part without one takes that
// of the part before. One for the script counts in the first part, where the script runs.
func (r *reader) signals(parts []part) []*tuttiv1.Warning {
	warnings := make([]*tuttiv1.Warning, len(parts))
	for i, p := range parts {
		own := value(r, p, "signal", jobspec.ParseWarning)
		warnings[i] = cmp.Or(own, warnings[max(0, i-1)])
		if own.GetSignal().GetTarget() != tuttiv1.Signal_TARGET_SCRIPT {
			continue
		}
		warnings[0] = cmp.Or(warnings[0], own)
		if !proto.Equal(warnings[0], own) {
			r.warn(p["signal"].at, "%s is ignored, because the script runs in the first part, which has another", p["signal"])
		}
	}
	return warnings
}
