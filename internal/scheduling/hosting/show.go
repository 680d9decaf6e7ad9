package hosting

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// To this site's own users and admins a guest is a job of the parent's, which they can see, and which its user here or an admin can cancel.

// Job describes a live guest, or returns nil.
func (h *Host) Job(id uint64) *tuttiv1.Job {
	if g := h.byID[id]; g != nil {
		return g.job()
	}
	return nil
}

// Summaries describes the live guests that a listing admits, in order.
func (h *Host) Summaries(admits func(id uint64, user string) bool) (all []*tuttiv1.Summary) {
	for _, g := range sorted(h.byID) {
		if admits(g.row.Id, g.row.Part.User) && !g.finished() {
			all = append(all, g.job().Summary)
		}
	}
	return all
}

// Cancel ends a live guest.
func (h *Host) Cancel(id uint64, reason string) { h.byID[id].dismiss(reason) }

// GuestComment begins the comment of every guest.
const GuestComment = "a guest: job "

func (g *guest) bareJob() *tuttiv1.Job {
	part, partner := g.row.Part, g.partnership.Name
	spec := g.specOf(part)
	spec.User, spec.Account, spec.Priority, spec.Urgent, spec.ForParent = part.User, part.Account, int32(part.Priority), part.Evicts, true
	spec.Name = g.nameOf(g.row.HomeJob)
	spec.Comment = GuestComment + fmt.Sprintf("%d of %s at %s", g.row.HomeJob, g.row.HomeUser, partner)
	return &tuttiv1.Job{Spec: spec, Summary: jobspec.Summarize(g.row.Id, spec, core.Time(part.Submitted).Seconds())}
}

func (g *guest) job() *tuttiv1.Job {
	if g.finished() {
		return g.finalJob()
	}
	job := g.bareJob()
	s := job.Summary
	s.State, s.Cause, s.Reason = tuttiv1.State_STATE_WAITING, tuttiv1.Cause_CAUSE_RESOURCES, "its start is for "+g.partnership.Name+" to agree"
	if numbers := g.attemptNumbers(); len(numbers) > 0 {
		job.Attempt = numbers[len(numbers)-1]
		g.showAttempt(job, g.attempts[job.Attempt])
	}
	switch {
	case g.row.Dismissed != "":
		s.State, s.Cause, s.Reason, s.Silence = tuttiv1.State_STATE_CANCELLED, 0, g.row.Dismissed, nil
	case !g.child.up:
		s.State, s.Reason, s.Silence = tuttiv1.State_STATE_UNKNOWN, "cluster "+g.cluster.Name+" is out of reach of the parent scheduler", &tuttiv1.Silence{}
	}
	return job
}

func (g *guest) showAttempt(job *tuttiv1.Job, a *attempt) {
	s := job.Summary
	if a.ended() || a.report.GetRevision() == 0 {
		return
	}
	s.State, s.Start = tuttiv1.State_STATE_PROMISED, core.Time(a.report.Start).Seconds()
	job.Runs = g.runsOf(a.report)
	var silence *tuttiv1.Silence
	for _, run := range a.report.Pieces {
		s.Nodes, silence = append(s.Nodes, run.Nodes), jobspec.JoinSilences(silence, jobspec.Unknown(run, g.env.Now()))
		if run.Started != 0 {
			s.State, s.Cause, s.Reason = tuttiv1.State_STATE_RUNNING, 0, ""
		}
	}
	if silence != nil {
		jobspec.ShowUnknown(s, silence)
	}
}

func (g *guest) runsOf(report *wire.Report) (runs []*tuttiv1.PieceRun) {
	pieces := g.row.Part.Pieces
	for i, run := range report.Pieces {
		runs = append(runs, jobspec.PieceRun(pieces[min(i, len(pieces)-1)].Nodes, run))
	}
	return runs
}

// finalJob is the guest as the parent's archive has a workflow. Its attempt is left at zero, so that no late report is taken for one of its.
func (g *guest) finalJob() *tuttiv1.Job {
	job, row, now := g.bareJob(), g.row, g.env.Now().Seconds()
	s := job.Summary
	s.State, s.Recorded, s.NodeSeconds = cmp.Or(row.State, tuttiv1.State_STATE_CANCELLED), now, row.Earlier
	if row.Dismissed != "" {
		s.State, s.Reason = tuttiv1.State_STATE_CANCELLED, row.Dismissed
	}
	for _, charge := range row.Charges {
		s.NodeSeconds += charge.NodeSeconds
	}
	if len(row.Runs) == len(job.Spec.Pieces) {
		job.Runs = row.Runs
		s.NodeSeconds = max(0, s.NodeSeconds-usedBy(row.Runs))
	}
	for _, run := range row.Runs {
		s.Start, job.Ended = min(cmp.Or(s.Start, run.Started), cmp.Or(run.Started, s.Start)), max(job.Ended, run.Ended)
	}
	job.Ended, job.ExitCode = cmp.Or(job.Ended, now), row.ExitCode
	return job
}

// WasGuest reports whether an archived job is a guest's, whose charges its host has already counted.
func WasGuest(job *tuttiv1.Job) bool {
	return job.GetAttempt() == 0 && strings.HasPrefix(job.GetSpec().GetComment(), GuestComment)
}

func usedBy(runs []*tuttiv1.PieceRun) (nodeSeconds float64) {
	for _, run := range runs {
		nodeSeconds += run.GetNodeSeconds()
	}
	return nodeSeconds
}

// lastCharged returns the last attempt that used anything, or 0. No hold may have its number again.
func (g *guest) lastCharged() uint32 {
	if n := len(g.row.Charges); n > 0 {
		return g.row.Charges[n-1].Attempt
	}
	return 0
}

// charge saves what an attempt that has ended used. A later report may correct that.
func (g *guest) charge(report *wire.Report) {
	row, runs := g.row, g.runsOf(report)
	i := slices.IndexFunc(row.Charges, func(c *rows.Guest_Charge) bool { return c.Attempt == report.Attempt })
	used := usedBy(runs)
	for _, stageIn := range report.StageIns {
		used += stageIn.GetNodeSeconds()
	}
	switch {
	case i >= 0:
		row.Charges[i].NodeSeconds = used
	case used == 0:
		return
	case report.Attempt > g.lastCharged():
		row.Charges = append(row.Charges, &rows.Guest_Charge{Attempt: report.Attempt, NodeSeconds: used})
	default:
		// It was slower to end than the next.
		row.Charges = slices.Insert(row.Charges, 0, &rows.Guest_Charge{Attempt: report.Attempt, NodeSeconds: used})
	}
	if len(row.Charges) > 2*mostAttempts {
		row.Earlier, row.Charges = row.Earlier+row.Charges[0].NodeSeconds, row.Charges[1:]
	}
	if report.Attempt == g.lastCharged() {
		row.Runs = runs
		row.State, row.ExitCode = outcomeOf(report.Pieces)
	}
	g.billed = false
	g.save()
}

// outcomeOf returns how an attempt's pieces here ended. One that was lost counts as cancelled, should no other follow.
func outcomeOf(runs []*wire.RunStatus) (_ tuttiv1.State, exitCode int32) {
	for _, run := range runs {
		if run.Released && run.Outcome != wire.Outcome_OUTCOME_COMPLETED || jobspec.Lost(run.Outcome) {
			return tuttiv1.State_STATE_CANCELLED, 0
		} else if run.Outcome != wire.Outcome_OUTCOME_COMPLETED {
			return jobspec.StateOf(run.Outcome), run.ExitCode
		}
	}
	return tuttiv1.State_STATE_COMPLETED, 0
}
