package explore

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// In seeds with this bit one scheduler loses all its disks, and is restored alone.
const restoreSeeds = 1 << 54

// A setback is such a loss. The backup was asked for at taken, and the scheduler is started again at back.
// A parent with partners has resumed them all by resumed.
type setback struct {
	group                                  int
	taken, lost, back, resumed, releasedAt float64
	// released has the reasons for which the jobs that an admin then released were held, by their ids.
	released map[string]string
}

const setbackSite = "[[cluster]]\nname = '%[1]s'\nnodes_per_agent = 2\n[[cluster.nodes]]\nnames = '%[1]s[1-8]'\ncpus = 1\nmemory = '1G'\n"

func (r *run) playRestore(seed uint64, log io.Writer) (*record.Record, error) {
	siteFile, clusters := "name = 'restored'\n", []string{"a", "b", "c"}
	if r.hasFacilities() {
		clusters = []string{"ash", "beech", "cedar"}
	}
	for _, name := range clusters {
		siteFile += fmt.Sprintf(setbackSite, name)
	}
	err := r.prepare(siteFile, r.drawAroundALoss, log)
	if err == nil {
		r.sim, err = sim.New(r.site, r.trace, sim.Options{Seed: seed, Full: true, Log: log, Ahead: r.ahead, OtherUsers: users})
	}
	if err != nil {
		return nil, err
	}
	defer r.sim.Close()
	s := r.planSetback()
	r.sim.Start()
	if r.hasFacilities() && s.group == core.ParentGroup {
		if err := r.resumePartners(s); err != nil {
			return nil, err
		}
	}
	if r.releasesRestored() {
		r.releaseRestored(s)
	}
	r.sim.RunUntil(r.trace.Stop)
	r.sim.Heal()
	r.healedAt = r.sim.Now()
	r.awaitLateJobs()
	played, finishErr := r.sim.Finish() // This finds the numbers of the jobs whose submissions had no answer.
	if played == nil {
		return nil, finishErr
	}
	jobs, err := r.readFates(played)
	if err := errors.Join(err, finishErr); err != nil {
		return nil, err
	}
	for _, submit := range played.Submits {
		if problem := s.judge(played, submit, jobs); problem != "" {
			err = errors.Join(err, fmt.Errorf("%s %s, after %+v: %v", submit.ID, problem, *s, jobs[submit.ID].GetSummary()))
		}
	}
	s.explain(played, jobs)
	return played, err
}

// drawAroundALoss leaves time for every job to run after the restore.
func (r *run) drawAroundALoss() *trace.Trace {
	var lines []*trace.Line
	for i := range r.between(15, 35) {
		runtime := r.scale(1, 150)
		line := &trace.Line{At: r.seconds(0, 90), ID: fmt.Sprint("j", i), User: pick(r.dice, users...), Runtime: &runtime, Limit: runtime + r.seconds(1, 20)}
		clusters := r.Perm(len(r.site.Clusters))
		for _, c := range clusters[:pick(r.dice, 1, 2, 2, 3)] {
			line.Pieces = append(line.Pieces, trace.Piece{Cluster: r.site.Clusters[c].Name, Nodes: int32(r.between(1, 2))})
		}
		if r.chance(0.3) {
			line.Pieces[0].Or = []trace.Piece{{Cluster: r.site.Clusters[clusters[2]].Name, Nodes: int32(r.between(1, 3))}}
		}
		if r.chance(0.3) {
			line.Begin = new(line.At + r.seconds(1, 60))
		}
		line.NoRequeue, lines = r.chance(0.2), append(lines, line)
	}
	return inOrder(lines, 900)
}

// awaitLateJobs lets those end that other features have drawn for near the stop.
func (r *run) awaitLateJobs() {
	deadline := r.sim.Now() + timeInTurn(r.trace.Lines)
	underWay := func(job *tuttiv1.Summary) bool {
		return job.State == tuttiv1.State_STATE_RUNNING || job.State == tuttiv1.State_STATE_PROMISED && job.Start < r.sim.Zero().Seconds()+deadline
	}
	for group := 0; group < r.site.Groups() && r.sim.Now() < deadline && r.sim.Err() == nil; group++ {
		// Finish reports a scheduler that does not answer.
		if listing, _ := sim.Ask[*tuttiv1.ListResponse](r.sim, group, &tuttiv1.ListRequest{SkipEstimates: true}); slices.ContainsFunc(listing.GetJobs(), underWay) {
			r.sim.RunUntil(r.sim.Now() + overtime)
			group = -1
		}
	}
}

// planSetback also takes leaders and links away while the restored scheduler finds its feet.
func (r *run) planSetback() *setback {
	s := &setback{group: pick(r.dice, core.ParentGroup, core.ParentGroup, 1), taken: r.seconds(1, 60), releasedAt: math.Inf(1)}
	gap, outage := r.scale(0.01, 60), r.scale(1, 120)
	r.sim.At(s.taken, func() {
		r.sim.BackUp(s.group, func(b *sim.Backup) {
			s.lost = r.sim.Now() + gap
			s.back = s.lost + outage
			r.sim.At(s.lost, func() { r.sim.Restore(b, outage) })
			for range r.between(0, 3) {
				upset := &trace.Line{Fault: trace.Kill, Target: r.site.GroupName(r.IntN(r.site.Groups())), Who: trace.Leader, For: r.seconds(1, 30)}
				if r.chance(0.5) {
					upset.Fault, upset.Who = sim.Unlink, trace.AllReplicas
				}
				r.sim.At(s.back+r.seconds(-1, 5), func() { r.sim.Inject(upset) })
			}
		})
	})
	return s
}

// resumePartners plays on until the restored parent's admin has resumed each partnership.
func (r *run) resumePartners(s *setback) error {
	for (s.back == 0 || r.sim.Now() < s.back) && r.sim.Err() == nil {
		r.sim.RunUntil(r.sim.Now() + 1)
	}
	for _, partner := range r.site.Facilities[1:] {
		r.sim.RunUntil(r.sim.Now() + r.scale(0.1, 60))
		request := &tuttiv1.PartnersRequest{Name: partner.Name, Change: &tuttiv1.PartnersRequest_Resume{Resume: true}}
		_, err := sim.Ask[*tuttiv1.PartnersResponse](r.sim, s.group, request)
		if connect.CodeOf(err) == connect.CodeUnavailable {
			r.sim.RunUntil(max(r.sim.Now(), r.sim.FaultsEnd()))
			_, err = sim.Ask[*tuttiv1.PartnersResponse](r.sim, s.group, request)
		}
		if err != nil {
			return fmt.Errorf("resuming %s: %w", partner.Name, err)
		}
	}
	s.resumed = r.sim.Now()
	return nil
}

// readFates returns the jobs that are known, by their ids in the trace. It fails if two have one number.
func (r *run) readFates(played *record.Record) (map[string]*tuttiv1.Job, error) {
	jobs, owners := map[string]*tuttiv1.Job{}, map[uint64]string{}
	var ids []string
	for _, submit := range played.Submits {
		ids = append(ids, submit.ID, submit.Array)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		number := r.sim.Number(id)
		if number == 0 {
			continue
		} else if other, taken := owners[number]; taken {
			return nil, fmt.Errorf("%s and %s were both given the id %d", other, id, number)
		}
		response, err := sim.Ask[*tuttiv1.GetResponse](r.sim, core.GroupOf(number), &tuttiv1.GetRequest{Id: number})
		jobs[id], owners[number] = response.GetJob(), id
		if gone := jobspec.ExpiredIn(err); err != nil && gone == nil {
			return nil, fmt.Errorf("%s: %w", id, err)
		} else if err != nil && gone.State != tuttiv1.State_STATE_UNKNOWN {
			jobs[id] = asExpired(played, id, gone.State)
		}
	}
	return jobs, nil
}

// expired stands for the reason of a job that is no longer kept.
const expired = "expired"

// asExpired returns what the record has of such a job.
func asExpired(played *record.Record, id string, state tuttiv1.State) *tuttiv1.Job {
	job := &tuttiv1.Job{Summary: &tuttiv1.Summary{State: state, Reason: expired}}
	for _, e := range played.Expiries {
		if e.ID == id {
			job.Summary.NodeSeconds = e.NodeSeconds
		}
	}
	for _, run := range played.Runs {
		if run.ID == id {
			job.Attempt = max(job.Attempt, run.Attempt)
		}
	}
	return job
}

// lacks reports whether the backup may lack a job.
func (s *setback) lacks(submit record.Submit) bool {
	return core.GroupOf(submit.Job) == s.group && submit.Replied >= s.taken && submit.Due <= s.lost
}

// doubtedAsGuest reports whether a workflow is held at its home, and its host's backup may lack it.
func (s *setback) doubtedAsGuest(played *record.Record, submit record.Submit, job *tuttiv1.Summary) bool {
	return slices.Contains(submit.Hosts, played.Site.Clusters[0].Facility) && strings.HasPrefix(job.Reason, "it may have completed") && submit.Replied >= s.taken
}

// doubtedForAService reports whether a workflow is held, and a service of its lost its lease too near the end of its work to tell which came first.
func doubtedForAService(played *record.Record, submit record.Submit, job *tuttiv1.Summary) bool {
	worked, lost := math.Inf(-1), math.Inf(1)
	for _, run := range played.Runs {
		switch {
		case run.ID != submit.ID:
		case !submit.Pieces[*run.Piece].Service:
			worked = max(worked, *run.End)
		case run.Outcome == record.KilledAlone:
			lost = min(lost, *run.End)
		}
	}
	return strings.HasPrefix(job.Reason, "it may have completed") && math.Abs(lost-worked) <= jobspec.Simultaneous.Seconds()
}

// judge says what is wrong with a job's fate, if anything.
func (s *setback) judge(played *record.Record, submit record.Submit, jobs map[string]*tuttiv1.Job) string {
	job := jobs[submit.ID]
	var completed []uint32
	least, most := staged(played, submit)
	var outlasted, forgotten, cutShort bool
	pieces := map[[2]int]bool{}
	for _, run := range played.Runs {
		if run.ID != submit.ID {
			continue
		} else if run.End == nil {
			return "is still running"
		}
		if problem := s.judgeRun(played, submit, run); problem != "" {
			return problem
		}
		used := float64(len(expand(run.Nodes))) * (*run.End - run.Start)
		smallest, largest := portions(played, run, submit)
		if s.lacks(submit) && played.Site.FacilityOf(run.Cluster) != submit.Home {
			smallest = 0 // Its host charges for it, and may have been heard too late.
		}
		least, most, outlasted = least+used*smallest, most+used*largest, outlasted || *run.End > s.lost && run.Start < s.releasedAt && played.Site.FacilityOf(run.Cluster) == submit.Home
		forgotten = forgotten || s.taken-core.StartWindow.Seconds() <= *run.End && *run.End <= s.lost
		if key := [2]int{int(run.Attempt), *run.Piece}; didItsPart(played, submit, run) && !pieces[key] {
			pieces[key], completed = true, append(completed, run.Attempt)
			cutShort = cutShort || wasLastWork(played, submit, run) || cancelledUnheard(played, run)
		}
	}
	completions, requeues := wholeAttempts(completed, len(submit.Pieces)), int(requeuesOf(played, submit.ID))
	if s.released[submit.ID] != "" && forgotten && !outlasted {
		requeues++ // Nothing could know of its first run's end.
	}
	// A run that outlasts the parent's loss is known to its cluster. A partner's word alone makes no workflow.
	known := submit.Job != 0 && (core.GroupOf(submit.Job) != s.group || s.group == core.ParentGroup && outlasted)
	switch summary := job.GetSummary(); {
	case completions > 1+requeues:
		return "completed twice"
	case job == nil && submit.Job != 0 && (known || !s.lacks(submit)):
		return "is lost"
	case job == nil, submit.Book && *submit.Begin > played.Stop.At && summary.State == tuttiv1.State_STATE_PROMISED:
	case !jobspec.Finished(summary.State) && !jobspec.Held(summary.Cause) && !awaitsAdmin(played, submit, jobs):
		return "has neither finished nor been held"
	case summary.State == tuttiv1.State_STATE_COMPLETED && completions == 0:
		return "is said to have completed"
	case known && s.group == core.ParentGroup && completions > requeues && summary.State != tuttiv1.State_STATE_COMPLETED && !s.reportedAsEnded(played, submit, summary) &&
		(summary.State != tuttiv1.State_STATE_CANCELLED || !cutShort) && !s.doubtedAsGuest(played, submit, summary) && !doubtedForAService(played, submit, summary):
		return "completed, as its clusters knew"
	case known && s.group == core.ParentGroup && job.Attempt == 1 && (summary.NodeSeconds < least-1 || summary.NodeSeconds > most+1):
		return fmt.Sprintf("used from %.1f to %.1f node-seconds", least, most)
	}
	return ""
}

// judgeRun holds a run to the rule of a restore. One that began before it must stop, and none follows unless someone has asked for that.
func (s *setback) judgeRun(played *record.Record, submit record.Submit, run record.Run) string {
	own := submit.Job != 0 && core.GroupOf(submit.Job) == s.group
	releases := func(u record.Update) bool {
		return (u.ID == submit.ID || u.ID == submit.Array) && u.Held != nil && !*u.Held && u.Replied > s.back && u.Sent < run.Start
	}
	if own && submit.Replied < s.lost && run.Start > s.back+core.StartWindow.Seconds() && !slices.ContainsFunc(played.Updates, releases) {
		return fmt.Sprintf("started at %.3f, and nobody had released it", run.Start)
	}
	calm := max(s.back, s.resumed)
	for _, f := range played.Faults {
		if f.At < *run.End {
			calm = max(calm, f.At+f.For)
		}
	}
	told, onIt := cmp.Or(run.Told, run.End), s.group != core.ParentGroup && run.Cluster == played.Site.Clusters[s.group-1].Name
	if (own || onIt) && run.Start < s.lost && !submit.Pieces[*run.Piece].Service && *told > calm+oldRunsStopWithin {
		return fmt.Sprintf("ran on until %.3f", *told)
	}
	return ""
}

// oldRunsStopWithin is in seconds, and counts from when no fault keeps a restored scheduler from their nodes.
const oldRunsStopWithin = 10

// reportedAsEnded reports whether a job is held apart with the word that it had exited with 0. One that the backup lacks may fail
// with that word instead, but only if a piece was at a partner's, or did not come to its own end.
func (s *setback) reportedAsEnded(played *record.Record, submit record.Submit, job *tuttiv1.Summary) bool {
	told := strings.Contains(job.Reason, "had exited with 0")
	unsound := len(submit.Hosts) > 0 || slices.ContainsFunc(played.Runs, func(run record.Run) bool { return run.ID == submit.ID && run.Outcome != record.Completed })
	return told && job.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES || s.lacks(submit) && unsound && failedAsLost(job) && (told || job.Reason == expired)
}

// awaitsAdmin reports whether a job has asked to keep waiting in vain, or waits for one that is held, lost or waiting. That one is judged too.
func awaitsAdmin(played *record.Record, submit record.Submit, jobs map[string]*tuttiv1.Job) bool {
	cause := jobs[submit.ID].Summary.Cause
	hopeless := func(id string) bool {
		reason := jobs[id].GetSummary().GetReason()
		return strings.Contains(reason, jobspec.NeverMet) || strings.Contains(reason, jobspec.NeedsLost)
	}
	return submit.KeepWaiting && (hopeless(submit.ID) || hopeless(submit.Array)) || awaitsLost(played, submit, jobs) || slices.ContainsFunc(played.Submits, func(other record.Submit) bool {
		awaited := cause == tuttiv1.Cause_CAUSE_DEPENDENCY && mayAwait(played, submit, other) ||
			cause == tuttiv1.Cause_CAUSE_THROTTLE && other.Array == submit.Array && jobspec.Held(jobs[other.ID].GetSummary().GetCause())
		return awaited && !jobspec.Finished(jobs[other.ID].GetSummary().GetState())
	})
}

// awaitsLost reports whether a job says that it needs one which a restore has lost, and it did depend on one that is so.
func awaitsLost(played *record.Record, submit record.Submit, jobs map[string]*tuttiv1.Job) bool {
	return strings.HasPrefix(jobs[submit.ID].Summary.Reason, jobspec.NeedsLost) && slices.ContainsFunc(played.Submits, func(other record.Submit) bool {
		named := mayAwait(played, submit, other) || other.Array != "" && slices.ContainsFunc(submit.After(), func(id string) bool { return strings.HasPrefix(id, other.Array+"_") })
		return named && (jobs[other.ID] == nil || failedAsLost(jobs[other.ID].Summary) || jobspec.IsLost(jobs[other.ID].Summary) || other.Array != "" && jobs[other.Array] == nil)
	})
}

// mayAwait reports whether a job ever depended on another, or on its array.
func mayAwait(played *record.Record, submit, other record.Submit) bool {
	after := submit.After()
	for _, u := range played.Updates {
		if u.After != nil && (u.ID == submit.ID || u.ID == submit.Array) {
			after = append(after, u.After.After()...)
		}
	}
	return slices.Contains(after, other.ID) || slices.Contains(after, other.Array) || other.Singleton == submit.Singleton && other.Singleton != "" && other.Due < submit.Due
}

// didItsPart reports whether a run completed, or was cancelled by itself, or was a service's and lasted until all the work had ended.
// For the last two some work of its attempt must have completed.
func didItsPart(played *record.Record, submit record.Submit, run record.Run) bool {
	worked, outlived := false, submit.Pieces[*run.Piece].Service
	for _, other := range played.Runs {
		if other.ID == run.ID && other.Attempt == run.Attempt && other.End != nil && !submit.Pieces[*other.Piece].Service {
			worked, outlived = worked || other.Outcome == record.Completed, outlived && (*other.End <= *run.End || run.Outcome == record.NodeFailure && submit.Pieces[*run.Piece].OnNodeLoss != "")
		}
	}
	return run.Outcome == record.Completed || worked && (outlived || cancelOf(played, run) != nil)
}

// cancelOf returns a cancel of a run's piece that may have been taken in its attempt, or nil.
func cancelOf(played *record.Record, run record.Run) *record.Cancel {
	for _, c := range played.Cancels {
		later := func(other record.Run) bool {
			return other.ID == run.ID && other.Attempt > run.Attempt && other.Start < c.Due
		}
		if c.ID == run.ID && c.Piece != nil && *c.Piece == *run.Piece && c.Answer != record.Refused && run.Start <= c.Replied && !slices.ContainsFunc(played.Runs, later) {
			return &c
		}
	}
	return nil
}

// wasLastWork reports whether a run was cancelled when no other work went on. That cancels its job, even if it completes before the word reaches it.
func wasLastWork(played *record.Record, submit record.Submit, run record.Run) bool {
	c := cancelOf(played, run)
	return c != nil && (run.Outcome != record.Completed || c.Replied < *run.End || endedUnheard(played, run, c.Replied)) && !submit.Pieces[*run.Piece].Service && !slices.ContainsFunc(played.Runs, func(other record.Run) bool {
		return other.ID == run.ID && other.Attempt == run.Attempt && other.Outcome == record.Completed && *other.End > c.Replied &&
			!submit.Pieces[*other.Piece].Service && cancelOf(played, other) == nil
	})
}

// cancelledUnheard reports whether a cancel of a run's whole job was granted before its end could be known.
func cancelledUnheard(played *record.Record, run record.Run) bool {
	return slices.ContainsFunc(played.Cancels, func(c record.Cancel) bool {
		return c.ID == run.ID && c.Piece == nil && c.Answer == record.OK && endedUnheard(played, run, c.Replied)
	})
}

// endedUnheard reports whether a run's cluster was cut off from the parent from before the run's end until some time.
func endedUnheard(played *record.Record, run record.Run, until float64) bool {
	return slices.ContainsFunc(played.Faults, func(f record.Fault) bool {
		return f.Fault == sim.Unlink && f.Who == trace.AllReplicas && f.Target == run.Cluster && f.At <= *run.End && until <= f.At+f.For
	})
}

// wholeAttempts counts those that are listed once for each piece.
func wholeAttempts(attempts []uint32, pieces int) (whole int) {
	slices.Sort(attempts)
	for i := pieces - 1; i < len(attempts); i++ {
		if attempts[i] == attempts[i+1-pieces] {
			whole++
		}
	}
	return whole
}

// laterSays picks out the answers in which the restored scheduler gave a job some state.
func (s *setback) laterSays(id, state string) func(record.Query) bool {
	return func(q record.Query) bool { return q.ID == id && q.State == state && q.Replied > s.back }
}

// failedAsLost reports whether a job which the backup lacks has failed for that.
func failedAsLost(job *tuttiv1.Summary) bool {
	return job.State == tuttiv1.State_STATE_FAILED && (job.Reason == expired || jobspec.IsLost(job))
}

// heldAt returns when a job was held for a restore. The parent holds a workflow only once a restored cluster has disowned its piece.
func (s *setback) heldAt(played *record.Record, id, reason string) float64 {
	for _, halt := range played.Halts {
		if s.group != core.ParentGroup && halt.ID == id && !halt.Lifted && halt.At > s.back && strings.Contains(halt.Reason, "restore") && strings.HasSuffix(reason, halt.Reason) {
			return halt.At
		}
	}
	at := s.back
	for _, run := range played.Runs { // One that had go before the loss may start just after the restore.
		if run.ID == id && run.Start <= s.lost+core.StartWindow.Seconds() {
			at = max(at, run.Start+record.MergeWithin.Seconds())
		}
	}
	return at
}

// explain puts what the restore did into the record, for the audit. It took back its word for the jobs that judge has let it forget, or fail as lost.
// It held others, of which it says that it does not know whether they have run. A cluster's holds went with its disks.
func (s *setback) explain(played *record.Record, jobs map[string]*tuttiv1.Job) {
	for i, submit := range played.Submits {
		job, final := jobs[submit.ID], slices.IndexFunc(played.Finals, func(f record.Final) bool { return f.ID == submit.ID })
		if s.lacks(submit) && (job == nil || failedAsLost(job.Summary)) {
			played.Submits[i].Answer, played.Submits[i].Start = record.Unknown, nil
			played.Finals = slices.Delete(played.Finals, final, final+1)
		} else if reason := s.released[submit.ID]; reason != "" {
			played.Halts = append(played.Halts, record.Halt{ID: submit.ID, At: s.heldAt(played, submit.ID, reason), Reason: reason})
			if summary := job.GetSummary(); summary.GetCause() == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES && strings.Contains(summary.Reason, "restore") {
				played.Finals[final].State = record.Unknown // The release set it apart.
			}
			played.Queries = slices.DeleteFunc(played.Queries, s.laterSays(submit.ID, record.Pending))
		} else if job != nil && jobspec.Held(job.Summary.Cause) && strings.Contains(job.Summary.Reason, "restore") {
			played.Halts = append(played.Halts, record.Halt{ID: submit.ID, At: s.heldAt(played, submit.ID, job.Summary.Reason), Reason: job.Summary.Reason})
			played.Finals[final].State = record.Unknown
			played.Queries = slices.DeleteFunc(played.Queries, s.laterSays(submit.ID, record.Pending))
		}
	}
	loss := slices.IndexFunc(played.Faults, func(f record.Fault) bool { return f.Fault == trace.Kill && f.Who == trace.AllReplicas })
	played.Faults[loss].Backup = &s.taken
	if s.resumed != 0 {
		played.Faults = append(played.Faults, record.Fault{At: s.back, For: s.resumed - s.back, Fault: sim.Severed, Target: played.Faults[loss].Target})
	}
	for i, hold := range played.Holds {
		if s.group != core.ParentGroup && hold.Cluster == played.Site.Clusters[s.group-1].Name && hold.Placed <= s.lost && hold.Released == nil {
			played.Holds[i].Released = &s.back
		}
	}
}
