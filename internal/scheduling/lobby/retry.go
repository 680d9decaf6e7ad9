package lobby

import (
	"fmt"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// Retry takes the exit code with which an attempt has failed, and reports whether the job's retry_on newly asks for another.
// That is a recall like any other, so the caller only has to judge the attempt again.
func (l *Lobby) Retry(id uint64, spec *tuttiv1.JobSpec, attempt uint32, exitCode int32) bool {
	if !slices.Contains(spec.RetryOn, exitCode) {
		return false
	}
	job, ok := l.changeable(id)
	if !ok || Recalled(job.Ticket, attempt) || job.Ticket.GetRetries() >= jobspec.RetriesOf(spec) || l.env.Now() > l.host.LastStart(id) {
		return false
	}
	t := revised(job.Ticket)
	t.Retries++
	by := fmt.Sprintf("its retry_on (exit code %d, retry %d of %d)", exitCode, t.Retries, jobspec.RetriesOf(spec))
	t.Recall = &rows.Recall{Attempt: attempt, By: by, Hold: t.Recall.GetHold(), Heeded: t.Recall.GetHeeded()}
	l.host.SetTicket(id, t)
	return true
}
