package parent

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/stowage"
	"tutti/internal/scheduling/transfers"
	"tutti/internal/text/units"
)

// A workflow is archived as soon as its run has a verdict, so its nodes are free and it cannot run again. While its
// results are copied, the archive says that it is running, and the verdict waits in a row of this table.
// It enters the history and the bills only with that verdict.
const resultsTable = 'f'

type results struct {
	row *rows.ParentResults
	// copies is nil until it has begun, and summary until it is needed. The summary is the archive's, with their progress.
	copies  copies
	summary *tuttiv1.Summary
	begin   timers.Timer
	// cutShort has that of each copy's result.
	cutShort []bool
}

// excuse says why a workflow may end as its run did though one copy has not found all that was named, or returns "".
func (res *results) excuse(i int) string {
	switch t := res.copies[i]; {
	case !t.Report.GetMissing() || !res.withholds():
	case res.cutShort[i]:
		return "its cancelled piece on " + t.Far.Cluster + " had not made all its results"
	case res.row.MayBeHome && t.Report.AtHome:
		return "some results are no longer on " + t.Far.Cluster + ", and came home before the restore"
	}
	return ""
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
		w := p.live[id]
		p.buildLater(w.asked.User, func() { p.beginInputs(w) })
	}
	for _, id := range slices.Sorted(maps.Keys(p.staging.results)) {
		res := p.staging.results[id]
		p.buildLater(resultsLine, func() { p.running.beginResults(res) })
	}
}

// awaitResults withholds the end of a workflow that is about to be archived, or says that its results stay.
func (r *runner) awaitResults(w *workflow, job *tuttiv1.Job) {
	switch all, err := r.resultsOfJob(job); {
	case all == nil && err == nil:
	case job.Summary.State == tuttiv1.State_STATE_CANCELLED:
		job.Summary.Staging = &tuttiv1.Staging{Results: true, Trouble: "a cancel does not wait for them"}
	case w.row.Ticket.GetInputs() != 0 && w.row.Ticket.GetRestored() == 0: // What its folder has may be from a run that a restore has lost, or from anything.
	default:
		r.addResults(&rows.ParentResults{Job: w.id, State: job.Summary.State, Reason: job.Summary.Reason, MayBeHome: w.row.Ticket.GetRestored() != 0})
	}
}

func (r *runner) addResults(row *rows.ParentResults) {
	row.Id = r.env.Random()
	r.env.Put(core.NumberKey(resultsTable, row.Job), row)
	r.staging.results[row.Job] = &results{row: row}
	r.beginResultsSoon(r.staging.results[row.Job])
}

func (r *runner) beginResultsSoon(res *results) {
	r.timers.Set(&res.begin, r.env.Now(), func() { r.build(resultsLine, func() { r.beginResults(res) }) })
}

func (r *runner) beginResults(res *results) {
	if r.staging.results[res.row.Job] != res {
		return
	}
	if res.row.Restored {
		r.settleResults(res, "the site was restored while they were being copied", tuttiv1.State_STATE_FAILED)
		return
	}
	if res.copies != nil {
		return
	}
	all, err := r.resultsOfJob(r.stored(res.row.Job))
	if err != nil {
		r.settleResults(res, err.Error(), tuttiv1.State_STATE_FAILED)
		return
	}
	for i, result := range all {
		result.ID, result.Fetch = res.row.Id+uint64(i), !res.withholds()
		res.copies, res.cutShort = append(res.copies, result.Transfer), append(res.cutShort, result.cutShort)
	}
	res.copies.begin(r, func() { r.hearOfResults(res) })
	r.hearOfResults(res)
}

// A result is the transfer of one piece's stage_out. The piece was cut short if it was cancelled by itself.
type result struct {
	*transfers.Transfer
	cutShort bool
}

// resultsOfJob returns those of the pieces that have run, of a job which may be nil.
func (r *runner) resultsOfJob(job *tuttiv1.Job) (all []result, _ error) {
	if !jobspec.HasResults(job.GetSpec()) || job.Ran != nil && !slices.ContainsFunc(job.Ran, hasRun) {
		return nil, nil
	}
	if slices.ContainsFunc(job.Ran, (*tuttiv1.Ran).GetGuessed) {
		return nil, errPlaceUnknown
	}
	asked, pieces := r.lastRuns(job)
	if stowage.Unreadable(asked) {
		return nil, errors.New(unreadableScripts)
	}
	home := r.homeOf(asked)
	for i, piece := range pieces {
		if paths := piece.GetScript().GetStageOut(); len(paths) > 0 {
			t := transferOf(asked.User, home, piece, piece.Script)
			t.Results, t.Paths, t.Job, t.Array = true, jobspec.CleanPaths(paths), job.Summary.Id, job.Summary.ArrayId
			t.Submitted = core.TimeOf(job.Summary.Submitted)
			all = append(all, result{t, job.Ran != nil && job.Ran[i].Cancelled})
		}
	}
	return all, nil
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
	s, note := job.Summary, func(text, detail string) {
		job.History = append(jobspec.Trim(job.History, 1, maxHistory-1), &tuttiv1.Event{At: r.env.Now().Seconds(), Text: text, Detail: cutShort(detail)})
	}
	forgetTrouble(job)
	s.Staging = res.copies.sum()
	s.Staging.Trouble = trouble
	whole := true
	for i, t := range res.copies {
		switch excuse := res.excuse(i); {
		case t.Report.GetTrouble() == "":
		case excuse != "":
			whole, s.Reason = false, also(s.Reason, excuse)
			note(excuse, t.Report.Trouble)
		case s.Staging.Trouble == "":
			s.Staging.Trouble, job.Detail = "the copy from "+t.Far.Cluster+" failed", cutShort(t.Report.Trouble)
		}
		if t.Report.GetNote() != "" {
			note("of its results from "+t.Far.Cluster, t.Report.Note)
		}
	}
	switch {
	case s.Staging.Trouble == "" && whole:
		note("its results are home: "+units.FormatBytes(s.Staging.Bytes), "")
	case s.Staging.Trouble != "" && s.State == tuttiv1.State_STATE_COMPLETED && res.withholds() && otherwise != s.State:
		s.State, s.Reason = otherwise, "its run succeeded"
	}
	if res.withholds() {
		s.Recorded = r.env.Now().Seconds()
		note(jobspec.Word(s.State), "")
		r.publishEnd(job, r.dying[id].GetTicket())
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
	case jobspec.IsLost(job.Summary):
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d lost its scripts in a restore: any results are still in the folders in which it ran", id)
	case !jobspec.HasResults(job.Spec):
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d has no stage_out", id)
	case !jobspec.Finished(job.Summary.State):
		return connect.Errorf(connect.CodeFailedPrecondition, "job %d has not finished, and its results will come by themselves when it does", id)
	case len(p.running.dying[id].GetGroups()) > 0:
		return connect.Errorf(connect.CodeUnavailable, "job %d may still be stopping, and writing its results", id)
	default:
		if all, err := p.running.resultsOfJob(job); all == nil && err == nil {
			return connect.Errorf(connect.CodeFailedPrecondition, "job %d has no results, since no script with a stage_out has run", id)
		}
		p.running.addResults(&rows.ParentResults{Job: id})
	}
	p.env.Reply(call, &tuttiv1.UpdateResponse{Job: p.summaryOf(id)}, nil)
	return nil
}
