package parent

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

// A workflow is archived as soon as its run has a verdict, so its nodes are free and it cannot run again. While its
// results are copied, the archive says that it is running, and the verdict waits in a row of this table.
// It enters the history and the bills only with that verdict.
const resultsTable = 'f'

// notHome begins the part of a reason that says where results have stayed.
const notHome = "its results are not all home: "

type results struct {
	row *rows.ParentResults
	// copies is nil until it has begun, and summary until it is needed. The summary is the archive's, with their progress.
	copies  copies
	summary *tuttiv1.Summary
	begin   timers.Timer
}

// withholds reports whether the workflow's end has yet to be told. res may be nil.
func (res *results) withholds() bool { return res != nil && res.row.State != 0 }

func (r *runner) loadResults(value []byte) error {
	row := &rows.ParentResults{}
	err := proto.Unmarshal(value, row)
	r.staging.results[row.Job] = &results{row: row}
	return err
}

func restoreResults(value []byte) ([]byte, error) {
	row := &rows.ParentResults{}
	if err := proto.Unmarshal(value, row); err != nil {
		return nil, err
	}
	row.Restored = true
	return proto.Marshal(row)
}

// distrustResults is restoreResults for a parent that finds that its data has gone back.
func (r *runner) distrustResults() {
	for _, id := range slices.Sorted(maps.Keys(r.staging.results)) {
		res := r.staging.results[id]
		res.row.Restored = true
		r.env.Put(core.NumberKey(resultsTable, id), res.row)
		r.beginResultsSoon(res)
	}
}

// startStaging begins a leader's term.
func (p *Parent) startStaging() {
	for _, id := range slices.Sorted(maps.Keys(p.staging.inputs)) {
		p.followInputs(p.live[id])
	}
	for _, id := range slices.Sorted(maps.Keys(p.staging.results)) {
		p.running.beginResultsSoon(p.staging.results[id])
	}
}

// mayHaveResults reports whether a workflow that is about to finish has run, and has a stage_out.
func (r *runner) mayHaveResults(w *workflow) bool {
	if w.asked.StageDir == "" || !r.mayHaveRun(w) && jobspec.Restarts(w.row.Attempt, w.row.FalseStarts) == 0 {
		return false
	}
	return r.resultsOfJob(w.job()) != nil
}

// awaitResults withholds the end of a workflow that is about to be archived, or says where its results stay. It returns the reason to give.
func (r *runner) awaitResults(w *workflow, state tuttiv1.State, reason string) string {
	switch {
	case !r.mayHaveResults(w):
	case state == tuttiv1.State_STATE_CANCELLED:
		return withTrouble(w.id, reason, "a cancel does not wait for them")
	default:
		r.addResults(&rows.ParentResults{Job: w.id, State: state, Reason: reason})
	}
	return reason
}

func withTrouble(id uint64, reason, trouble string) string {
	return strings.TrimPrefix(fmt.Sprintf("%s; %s%s; `tutti fetch %d` tries again", reason, notHome, trouble, id), "; ")
}

func (r *runner) addResults(row *rows.ParentResults) {
	row.Id = r.env.Random()
	r.env.Put(core.NumberKey(resultsTable, row.Job), row)
	r.staging.results[row.Job] = &results{row: row}
	r.beginResultsSoon(r.staging.results[row.Job])
}

func (r *runner) beginResultsSoon(res *results) {
	r.timers.Set(&res.begin, r.env.Now(), func() {
		if res.row.Restored {
			r.settleResults(res, "the site was restored while they were being copied", tuttiv1.State_STATE_FAILED)
			return
		}
		res.copies = r.resultsOfJob(r.stored(res.row.Job))
		res.copies.begin(r.staging.queue, res.row.Id, func() { r.hearOfResults(res) })
		r.hearOfResults(res)
	})
}

// resultsOfJob returns the transfers of the pieces that a job, which may be nil, last had.
func (r *runner) resultsOfJob(job *tuttiv1.Job) (all copies) {
	if job.GetSpec().GetStageDir() == "" {
		return nil
	}
	spec := r.lobby.WithScripts(r.lobby.Scripts.FillChosen(job.Summary.Id, job.Spec), job.Summary.ArrayId)
	for _, piece := range spec.Pieces {
		if len(piece.Script.GetStageOut()) > 0 {
			all = append(all, r.transferOf(spec, piece, piece.Script, true))
		}
	}
	return all
}

func (r *runner) hearOfResults(res *results) {
	if res.copies.finished() {
		r.settleResults(res, "", tuttiv1.State_STATE_FAILED)
		return
	}
	if res.summary = proto.CloneOf(r.summaryWith(res)); res.summary != nil {
		var reason string
		if res.summary.Staging, reason = res.copies.describe(r.env.Now()); res.withholds() {
			res.summary.State, res.summary.Reason, res.summary.Ended = tuttiv1.State_STATE_RUNNING, reason, 0
		}
	}
}

// settleResults follows the last of the copies, or ends them for some trouble. A workflow whose end was withheld completes
// only if they all succeeded, and has the other state if not.
func (r *runner) settleResults(res *results, trouble string, otherwise tuttiv1.State) {
	id, job := res.row.Job, r.stored(res.row.Job)
	r.timers.Stop(&res.begin)
	res.copies.drop(r.staging.queue)
	delete(r.staging.results, id)
	r.env.Delete(core.NumberKey(resultsTable, id))
	if job == nil { // It has expired.
		return
	}
	s, note := job.Summary, func(text string) {
		job.History = append(jobspec.Trim(job.History, 1, maxHistory-1), &tuttiv1.Event{At: r.env.Now().Seconds(), Text: text})
	}
	s.Staging = res.copies.sum()
	s.Staging.Trouble = trouble
	for _, t := range res.copies {
		if why := t.Report.GetTrouble(); why != "" && s.Staging.Trouble == "" {
			s.Staging.Trouble = "from " + t.Far.Cluster + ", " + cutShort(why)
		}
		if left := t.Report.GetLeftOut(); left != "" {
			note("left out of its results from " + t.Far.Cluster + ": " + cutShort(left))
		}
	}
	s.Reason, _, _ = strings.Cut(s.Reason, notHome)
	s.Reason = strings.TrimSuffix(s.Reason, "; ")
	if s.Staging.Trouble == "" {
		note("its results are home: " + units.FormatBytes(s.Staging.Bytes))
	} else {
		if s.State == tuttiv1.State_STATE_COMPLETED && res.withholds() {
			s.State, s.Reason = otherwise, "its run succeeded"
		}
		s.Reason = withTrouble(id, s.Reason, s.Staging.Trouble)
	}
	if res.withholds() {
		s.Recorded = r.env.Now().Seconds()
		note(jobspec.Word(s.State))
		r.publishEnd(job)
	}
	r.keep(job)
	if d := r.dying[id]; d != nil && res.withholds() {
		if d.State = s.State; !r.endIfGone(d) {
			r.env.Put(core.NumberKey(dyingTable, id), d)
		}
	}
}

// cancelResults is the lobby's CancelFinished.
func (r *runner) cancelResults(id uint64, reason string) {
	if res := r.staging.results[id]; res != nil {
		r.settleResults(res, "the copy was "+reason, tuttiv1.State_STATE_CANCELLED)
	}
}

// keep saves a workflow in the archive, as clients are to see it. stored undoes that.
func (g *registry) keep(job *tuttiv1.Job) {
	if g.staging.results[job.Summary.Id].withholds() {
		job = proto.CloneOf(job)
		job.Summary.State, job.Summary.Reason, job.Summary.Recorded = tuttiv1.State_STATE_RUNNING, "its results are being copied", 0
	}
	g.lobby.History.Put(job.Summary.Id, job)
}

// showResults gives a finished job, which may be nil, the progress of its results, and hides an end that is withheld.
func (g *registry) showResults(job *tuttiv1.Job) *tuttiv1.Job {
	res := g.staging.results[job.GetSummary().GetId()]
	if res == nil {
		return job
	}
	s := job.Summary
	s.Staging = cmp.Or(res.summary.GetStaging(), &tuttiv1.Staging{Active: true, Results: true})
	if res.withholds() {
		s.State, s.Reason, s.Ended, job.Ended = tuttiv1.State_STATE_RUNNING, cmp.Or(res.summary.GetReason(), "its results are being copied"), 0, 0
	}
	return job
}

// summaryWith returns the workflow's, or nil if it has expired. A listing may come before the copies have begun.
func (g *registry) summaryWith(res *results) *tuttiv1.Summary {
	if res.summary == nil {
		res.summary = g.showResults(g.finished(res.row.Job)).GetSummary()
	}
	return res.summary
}

// listResults adds the workflows whose ends are withheld. Those that a request names are read from the archive anyway.
func (g *registry) listResults(ls *listing) {
	for _, id := range slices.Sorted(maps.Keys(g.staging.results)) {
		if res := g.staging.results[id]; res.withholds() && g.summaryWith(res) != nil && ls.admits(res.summary.User) {
			if ls.unknown[id] = res.summary; len(ls.request.Ids) == 0 && !ls.request.Stopping {
				ls.live = append(ls.live, res.summary)
			}
		}
	}
}

// fetch copies a finished workflow's results again. Its state stays as it is.
func (p *Parent) fetch(call *core.Call, id uint64) error {
	job := p.lookUp(id)
	if job == nil && p.lobby.Describe(id) != nil {
		return connect.Errorf(connect.CodeInvalidArgument, "job %d is an array: name one task, as in %[1]d_4", id)
	} else if job == nil {
		return p.lobby.Absent(id)
	}
	switch err := jobspec.MayFetch(job.Summary.User, call.User, call.Admin); {
	case err != nil:
		return err
	case p.staging.results[id] != nil:
	case p.running.resultsOfJob(job) == nil:
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d has no stage_out", id)
	case !jobspec.Finished(job.Summary.State):
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d has not finished, and its results will come by themselves when it does", id)
	case len(p.running.dying[id].GetGroups()) > 0:
		return connect.Errorf(connect.CodeUnavailable, "job %d may still be stopping, and writing its results", id)
	default:
		p.running.addResults(&rows.ParentResults{Job: id})
	}
	p.env.Reply(call, &tuttiv1.UpdateResponse{Job: p.summaryOf(id)}, nil)
	return nil
}

// publishEnd tells of the last entry in the history of a workflow that is dying.
func (r *runner) publishEnd(job *tuttiv1.Job) {
	id, entry := job.Summary.Id, job.History[len(job.History)-1]
	r.lobby.Publish(id, job.Spec, r.dying[id].GetTicket(), &tuttiv1.JobEvent{Event: entry.Text, Time: entry.At, ExitCode: job.ExitCode, Reason: job.Summary.Reason})
}
