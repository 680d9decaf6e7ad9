package web

import (
	"fmt"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

// marks are a few words each, on what sets a job or a piece apart.
type marks []string

func (m *marks) addIf(present bool, text string) {
	if present {
		*m = append(*m, term.Escape(text))
	}
}

var causeMarks = map[tuttiv1.Cause]string{
	tuttiv1.Cause_CAUSE_HELD:               "held",
	tuttiv1.Cause_CAUSE_HELD_BY_ADMIN:      "held",
	tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES:   "held",
	tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE: "held",
	tuttiv1.Cause_CAUSE_STAGING:            "staging",
	tuttiv1.Cause_CAUSE_CAPPED:             "capped",
}

func marksOfJob(job *tuttiv1.Summary) (m marks) {
	m.addIf(causeMarks[job.Cause] != "", causeMarks[job.Cause])
	m.addIf(job.Urgent, "urgent")
	m.addIf(job.Preemptible, "preemptible")
	m.addIf(job.Deadline != 0, "deadline")
	m.addIf(job.Reservation != "", "in "+job.Reservation)
	return m
}

func marksOfPiece(asked *tuttiv1.Piece, run *tuttiv1.PieceRun) (m marks) {
	needs := strings.Join(asked.Needs, ", ")
	m.addIf(asked.Service, "service")
	m.addIf(run.GetReady(), "ready")
	m.addIf(needs != "" && !run.GetWaiting(), "needs "+needs)
	m.addIf(run.GetWaiting() && run.GetEnded() == 0, "its script waits for "+needs)
	m.addIf(run.GetWaiting() && run.GetEnded() != 0, "its script never began")
	m.addIf(run.GetDismissed() == tuttiv1.State_STATE_CANCELLED, "cancelled")
	m.addIf(jobspec.Outlives(asked.OnNodeLoss), "on node loss: "+jobspec.NodeLossWord(asked.OnNodeLoss))
	m.addIf(asked.Exclude != "", "not on "+asked.Exclude)
	m.addIf(run.GetHostJob() != 0, fmt.Sprintf("job %d there", run.GetHostJob()))
	return m
}
