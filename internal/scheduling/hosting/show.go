package hosting

import (
	"cmp"
	"fmt"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// To this site's own users and admins a guest is a job of the parent's, which they can see, and which its user here or an admin can cancel.

// Job describes a live guest, or returns nil.
func (h *Host) Job(id uint64) *tuttiv1.Job {
	if g := h.byID[id]; g != nil && g.row.WrittenOff == "" {
		return g.job()
	}
	return nil
}

// Summaries describes the live guests that a listing admits, in order.
func (h *Host) Summaries(admits func(id uint64, user string) bool) (all []*tuttiv1.Summary) {
	for _, g := range sorted(h.byID) {
		if admits(g.row.Id, g.row.Part.User) && !g.over() {
			all = append(all, g.job().Summary)
		}
	}
	return all
}

// Cancel ends a live guest. One that has completed here keeps that verdict, and only cannot run again.
func (h *Host) Cancel(id uint64, reason string) {
	g := h.byID[id]
	if !g.active() && g.row.State == tuttiv1.State_STATE_COMPLETED {
		g.writeOff(reason)
	}
	g.dismiss(reason)
}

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
	if g.over() {
		return g.finalJob()
	}
	job := g.bareJob()
	s := job.Summary
	s.State, s.Cause, s.Reason = tuttiv1.State_STATE_WAITING, tuttiv1.Cause_CAUSE_RESOURCES, "its start is for "+g.partnership.Name+" to agree"
	if g.withdrawn && !g.active() {
		s.Cause, s.Reason = tuttiv1.Cause_CAUSE_HELD, g.partnership.Name+" has set it aside, and may have it run again"
	}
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
	// Its workflow may yet lose another piece, and run again. So it has no final state before that has.
	done := cameToItsEnd(a.report) && !g.active()
	if !done && (a.ended() || a.report.GetRevision() == 0) {
		return
	}
	s.State, s.Start = tuttiv1.State_STATE_PROMISED, core.Time(a.report.Start).Seconds()
	job.Runs = g.runsOf(a.report)
	var silence *tuttiv1.Silence
	for piece, run := range a.report.Pieces {
		s.Portions = jobspec.WithPortion(s.Portions, piece, run.Portion)
		s.Nodes, silence = append(s.Nodes, run.Nodes), jobspec.JoinSilences(silence, jobspec.Unknown(run, g.env.Now()))
		if run.Started != 0 {
			s.State, s.Cause, s.Reason = tuttiv1.State_STATE_RUNNING, 0, ""
		}
	}
	if s.State == tuttiv1.State_STATE_RUNNING && !done {
		if jobspec.ShowStops(s, a.released); a.released {
			s.Reason = "stopping: " + g.partnership.Name + " has ended this run"
		}
	}
	if done {
		s.Reason = "its pieces here have ended, and the rest of its workflow has not"
	} else if silence != nil {
		jobspec.ShowUnknown(s, silence)
	}
}

func (g *guest) runsOf(report *wire.Report) (runs []*tuttiv1.PieceRun) {
	pieces := g.row.Part.Pieces
	for i, run := range report.Pieces {
		nodes := pieces[min(i, len(pieces)-1)].Nodes
		if run.Ended != 0 && run.Started != 0 { // The part may since have been queued again, at another size.
			had, _ := hostlist.Expand(cmp.Or(run.Changes.GetFirstNodes(), run.Nodes)) // Its own cluster wrote the list.
			nodes = cmp.Or(int32(len(had)), nodes)
		}
		runs = append(runs, jobspec.PieceRun(nodes, run))
	}
	return runs
}

// finalJob is the guest as the parent's archive has a workflow. Its attempt is left at zero, so that no late report is taken for one of its.
func (g *guest) finalJob() *tuttiv1.Job {
	job, row, now := g.bareJob(), g.row, g.env.Now().Seconds()
	s := job.Summary
	s.State, s.Recorded, s.NodeSeconds = cmp.Or(row.State, tuttiv1.State_STATE_CANCELLED), now, row.Earlier
	if row.WrittenOff == "" && row.Dismissed != "" {
		s.State, s.Reason = tuttiv1.State_STATE_CANCELLED, row.Dismissed
	} else if s.State == tuttiv1.State_STATE_CANCELLED {
		s.Reason = row.WrittenOff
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
