package jobspec

import (
	"cmp"
	"fmt"
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/text/units"
)

const cappedMark = " at once (max_nodes)"

// WhyCapped is the reason of a job that waits for a cap.
func WhyCapped(c site.Cap) string {
	return fmt.Sprintf("%s may have %s of a cluster%s", c.Holder(), units.Count(c.Nodes, "node"), cappedMark)
}

// ShowCapped gives a waiting job with that reason its cause.
func ShowCapped(s *tuttiv1.Summary) {
	if strings.HasSuffix(s.Reason, cappedMark) {
		s.Cause = tuttiv1.Cause_CAUSE_CAPPED
	}
}

// mostNodes returns the most that some pieces may take of a cluster or, if that is empty, in all.
func mostNodes(pieces []*tuttiv1.Piece, cluster string) (nodes int) {
	for i := range pieces {
		var most int32
		for option := range EveryOption(pieces[i : i+1]) {
			if cluster == "" || option.Cluster == cluster {
				most = max(most, option.Nodes, option.MaxNodes)
			}
		}
		nodes += int(most)
	}
	return nodes
}

// OverCap refuses a checked job that could pass a cap by itself.
func OverCap(s *site.Site, spec *tuttiv1.JobSpec) error {
	for _, c := range s.Caps(spec.User, spec.Account) {
		if nodes := mostNodes(spec.Pieces, ""); c.JobNodes > 0 && nodes > c.JobNodes {
			return connect.Errorf(connect.CodeFailedPrecondition, "%s may have %s in one job (max_job_nodes), not %d", c.Holder(), units.Count(c.JobNodes, "node"), nodes)
		}
		if limit := longestStageIn(spec.Pieces); c.JobLimit > 0 && limit > max(c.JobLimit, UsualPrepareLimit) {
			return connect.Errorf(connect.CodeFailedPrecondition, "%s may have a prepare_limit of %s (max_job_limit), not %s", c.Holder(), units.FormatDuration(c.JobLimit), units.FormatDuration(limit))
		}
		if limit := core.DurationOf(cmp.Or(LongestLimit(spec), spec.Limit)); c.JobLimit > 0 && limit > c.JobLimit {
			return connect.Errorf(connect.CodeFailedPrecondition, "%s may have a time limit of %s (max_job_limit), not %s",
				c.Holder(), units.FormatDuration(c.JobLimit), units.FormatDuration(limit))
		}
		for option := range EveryOption(spec.Pieces) {
			if c.Nodes == 0 || spec.Book || spec.Urgent || spec.Reservation != "" {
				break
			}
			if nodes := mostNodes(spec.Pieces, option.Cluster); nodes > c.Nodes {
				return connect.Errorf(connect.CodeFailedPrecondition, "%s, not %d of %s", WhyCapped(c), nodes, option.Cluster)
			}
		}
	}
	return nil
}
