package explore

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/scriptsim"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// stagingSeeds is a bit of the seed. With it, workflows have stage_in and stage_out. No trace can say so, and
// they have a judge of their own. Of the other bits, only that for partner sites counts.
const stagingSeeds = 1 << 58

// stagedFor is how many seconds of submissions and faults such a seed has.
const stagedFor = 60

// A stagedJob is one of those workflows, and what has been seen of it.
type stagedJob struct {
	spec  *tuttiv1.JobSpec
	group int
	exit  int32
	// id is zero until a submission has been answered. Task is the same, unless the job is an array of one.
	id, task uint64
	// after is the job that it waits for, or nil.
	after           *stagedJob
	inputs, results []*stagedPath
	cancelled       bool
	// end is the first final state that was shown.
	end tuttiv1.State
}

// A stagedPath is one piece's stage_in or stage_out.
type stagedPath struct {
	takes   time.Duration
	trouble string
	// triedAt is when it was first worked on, and copiedAt when it first arrived. They are zero until then.
	triedAt, copiedAt float64
}

// A stagedRun implements sim.Files.
type stagedRun struct {
	*run
	jobs  []*stagedJob
	paths map[string]*stagedPath
	// promises and starts have, by id, the times of those.
	promises, starts map[uint64][]float64
	wrong            []error
	over             bool
}

func (s *stagedRun) Size(order *wire.CopyOrder) time.Duration {
	path := s.paths[order.Paths[0]]
	if path.triedAt == 0 {
		path.triedAt = s.sim.Now()
	}
	return path.takes
}

func (s *stagedRun) Copied(order *wire.CopyOrder) string {
	path := s.paths[order.Paths[0]]
	if path.trouble == "" && path.copiedAt == 0 {
		path.copiedAt = s.sim.Now()
	}
	return path.trouble
}

func (s *stagedRun) blame(job *stagedJob, format string, args ...any) {
	s.wrong = append(s.wrong, fmt.Errorf("%s %s", job.spec.Name, fmt.Sprintf(format, args...)))
}

func runStaging(seed uint64, log io.Writer) Result {
	s := &stagedRun{
		run:   newRun(seed & (facilitySeeds | stagingSeeds)),
		paths: map[string]*stagedPath{}, promises: map[uint64][]float64{}, starts: map[uint64][]float64{},
	}
	s.dice = dice{rand.New(rand.NewPCG(seed, 58))}
	return Result{Seed: seed, Aimed: s.aimed, Err: s.play(seed, log)}
}

func (s *stagedRun) play(seed uint64, log io.Writer) (err error) {
	s.roughness = s.Float64()
	if err := s.prepare(s.drawPair(2, 4), func() *trace.Trace { return &trace.Trace{Stop: stagedFor} }, log); err != nil {
		return err
	}
	s.sim, err = sim.New(s.site, s.trace, sim.Options{
		Seed: seed, Full: true, Log: log, Ahead: s.ahead, OtherUsers: users, Files: s, Witness: s.witness, Scripts: func(*trace.Line, *tuttiv1.JobSpec) {},
	})
	if err != nil {
		return err
	}
	defer s.sim.Close()
	idleRows := s.liveRows()
	for i := range s.between(2, 8) {
		job := s.drawJob(fmt.Sprint("job", i))
		s.jobs, s.meddled = append(s.jobs, job), s.meddled+120
		s.sim.At(s.seconds(0.1, stagedFor/2), func() { s.submit(job) })
	}
	if s.planFaults(seed % unsavedSeeds); s.hasFacilities() && s.roughness >= oneLoss {
		s.planBorders(s.dice)
	}
	s.sim.Start()
	s.sim.RunUntil(stagedFor)
	s.sim.RunUntil(min(s.sim.FaultsEnd(), stagedFor+overtime))
	s.blind = findBlindness(s.sim.Faults(), s.site.Groups())
	s.sim.Heal()
	s.healedAt = s.sim.Now()
	s.await(func() bool { return !slices.ContainsFunc(s.jobs, func(job *stagedJob) bool { return job.end == 0 }) })
	for _, job := range s.jobs {
		s.judge(job)
	}
	s.over = true
	return errors.Join(append(s.wrong, s.drain(idleRows), s.sim.Err())...)
}

// await mends what the faults have left to an owner or an admin, until done or for as long as the jobs could need.
func (s *stagedRun) await(done func() bool) {
	for deadline := s.sim.Now() + recoveryTime + s.meddled; !done() && s.sim.Now() < deadline && s.sim.Err() == nil; s.sim.RunUntil(s.sim.Now() + lookGap) {
		for _, job := range s.jobs {
			got, _ := sim.Ask[*tuttiv1.GetResponse](s.sim, job.group, &tuttiv1.GetRequest{Id: job.id, SkipEstimates: true}) // The next look tries again.
			if jobspec.Held(got.GetJob().GetSummary().GetCause()) {
				_, _ = sim.Ask[*tuttiv1.UpdateResponse](s.sim, job.group, &tuttiv1.UpdateRequest{Id: job.id, Held: new(false), Rerun: true}) // Likewise.
			}
		}
	}
}

func (s *stagedRun) witness(w *wire.Witness) {
	switch w.Kind {
	case wire.Witness_KIND_PROMISE:
		s.promises[w.Job] = append(s.promises[w.Job], s.sim.Now())
	case wire.Witness_KIND_RUN_STARTED:
		s.starts[w.Job] = append(s.starts[w.Job], s.sim.Now())
	}
}

func (s *stagedRun) drawJob(name string) *stagedJob {
	job := &stagedJob{spec: &tuttiv1.JobSpec{Name: name, Key: name, User: pick(s.dice, users...), StageDir: "/home", Limit: 100}, exit: pick[int32](s.dice, 0, 0, 0, 3)}
	draw := func(what string, piece int) ([]string, *stagedPath) {
		path := &stagedPath{takes: core.DurationOf(pick(s.dice, 0, s.seconds(0, 4), s.seconds(4, 20)))}
		if s.chance(0.07) {
			path.trouble = "the disk is full"
		}
		name := fmt.Sprint(name, what, piece)
		s.paths[name] = path
		return []string{name}, path
	}
	for i, cluster := range pick(s.dice, []string{"ash"}, []string{"beech"}, []string{"ash", "beech"}, []string{"beech", "beech"}) {
		script := &tuttiv1.Script{Text: scriptsim.Program{Work: s.seconds(0.1, 10), Exit: job.exit}.Text(), Dir: "/work"}
		job.inputs, job.results = append(job.inputs, nil), append(job.results, nil)
		script.StageIn, job.inputs[i] = draw("in", i)
		script.StageOut, job.results[i] = draw("out", i)
		job.spec.Pieces = append(job.spec.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: 1, Script: script})
	}
	if s.chance(0.3) {
		job.spec.Array = &tuttiv1.Array{Indices: "0"}
	}
	if s.hasFacilities() {
		job.group = pick(s.dice, s.site.Facilities...).Group
	}
	if len(s.jobs) > 0 && s.chance(0.3) {
		job.after = pick(s.dice, s.jobs...)
		job.group = job.after.group
	}
	return job
}

// submit tries until it is answered. It then watches the job, and may cancel, hold or requeue it.
func (s *stagedRun) submit(job *stagedJob) {
	again := func() { s.sim.At(s.sim.Now()+1, func() { s.submit(job) }) }
	if job.after != nil && job.after.id == 0 {
		again()
		return
	} else if job.after != nil {
		job.spec.After = []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_ANY, Job: job.after.id}}
	}
	s.sim.Call(job.group, job.spec.User, &tuttiv1.SubmitRequest{Spec: proto.CloneOf(job.spec)}, func(answer proto.Message, err error) {
		if err != nil {
			job.spec.Refusals = max(job.spec.Refusals, jobspec.StaleTryIn(err).GetRefusals())
			again()
			return
		}
		job.id = answer.(*tuttiv1.SubmitResponse).Job.Id
		if job.task = job.id; job.spec.Array != nil {
			job.task = jobspec.TaskID(job.id, 0)
		}
		s.watch(job)
		request := pick[proto.Message](s.dice, nil, nil, nil, nil, &tuttiv1.CancelRequest{Id: job.id},
			&tuttiv1.UpdateRequest{Id: job.id, Held: new(true)}, &tuttiv1.UpdateRequest{Id: job.id, Requeue: true})
		if request != nil {
			_, job.cancelled = request.(*tuttiv1.CancelRequest)
			s.sim.At(s.sim.Now()+s.seconds(0, 30), func() { s.sim.Call(job.group, job.spec.User, request, func(proto.Message, error) {}) })
		}
	})
}

func allCopied(paths []*stagedPath, by float64) bool {
	return !slices.ContainsFunc(paths, func(p *stagedPath) bool { return p.copiedAt == 0 || p.copiedAt > by })
}

func anyTrouble(paths []*stagedPath) bool {
	return slices.ContainsFunc(paths, func(p *stagedPath) bool { return p.trouble != "" })
}

// watch asks for the job's state again and again, by itself and in listings.
func (s *stagedRun) watch(job *stagedJob) {
	var request proto.Message = &tuttiv1.GetRequest{Id: job.id, SkipEstimates: true}
	if s.chance(0.5) {
		request = &tuttiv1.ListRequest{Ids: pick(s.dice, []uint64{job.id}, nil), SkipEstimates: true}
	}
	endBefore := job.end
	s.sim.Call(job.group, job.spec.User, request, func(answer proto.Message, err error) {
		var shown *tuttiv1.Summary
		switch answer := answer.(type) {
		case *tuttiv1.GetResponse:
			shown = answer.GetJob().GetSummary()
		case *tuttiv1.ListResponse:
			if i := slices.IndexFunc(answer.GetJobs(), func(other *tuttiv1.Summary) bool { return other.Id == job.task }); i >= 0 {
				shown = answer.Jobs[i]
			} else if err == nil && s.stillComing(job) {
				s.blame(job, "was not listed at %.3f, before its results were home", s.sim.Now())
			}
		}
		switch state := shown.GetState(); {
		case shown == nil:
		case endBefore != 0 && state != endBefore:
			s.blame(job, "was %s, and then %s", jobspec.Word(endBefore), jobspec.Word(state))
		case jobspec.Finished(state) && s.stillComing(job):
			s.blame(job, "was %s at %.3f, before its results were home", jobspec.Word(state), s.sim.Now())
		case jobspec.Finished(state):
			job.end = state
		}
		if !s.over && len(s.wrong) == 0 {
			s.sim.At(s.sim.Now()+s.seconds(0.1, 2), func() { s.watch(job) })
		}
	})
}

// stillComing reports whether a job has yet to be given a final state, whatever becomes of it.
func (s *stagedRun) stillComing(job *stagedJob) bool {
	return job.end == 0 && !job.cancelled && !anyTrouble(job.inputs) && !anyTrouble(job.results) && !allCopied(job.results, s.sim.Now())
}

// judge follows the end of all jobs.
func (s *stagedRun) judge(job *stagedJob) {
	starts := s.starts[job.task]
	want := tuttiv1.State_STATE_COMPLETED
	if anyTrouble(job.inputs) || anyTrouble(job.results) || job.exit != 0 {
		want = tuttiv1.State_STATE_FAILED
	}
	switch {
	case job.end == 0:
		s.blame(job, "has not finished %.0f s after every fault healed", s.sim.Now()-s.healedAt)
		return
	case job.end != want && (!job.cancelled || job.end != tuttiv1.State_STATE_CANCELLED):
		s.blame(job, "is %s, and not %s", jobspec.Word(job.end), jobspec.Word(want))
	case job.end == tuttiv1.State_STATE_COMPLETED && (starts == nil || !allCopied(job.results, s.sim.Now())):
		s.blame(job, "has completed without its results")
	}
	if all := slices.Concat(s.promises[job.task], starts); all != nil && !allCopied(job.inputs, slices.Min(all)) {
		s.blame(job, "was promised or started at %.3f, before its inputs had arrived", slices.Min(all))
	}
	for _, path := range job.results {
		if path.triedAt != 0 && starts != nil && slices.Max(starts) > path.triedAt {
			s.blame(job, "started at %.3f, after its results had begun to come at %.3f", slices.Max(starts), path.triedAt)
		}
	}
	for _, path := range job.inputs {
		if a := job.after; a != nil && path.triedAt != 0 && a.end == tuttiv1.State_STATE_COMPLETED && !allCopied(a.results, path.triedAt) {
			s.blame(job, "had its inputs read at %.3f, before the results of %s were home", path.triedAt, a.spec.Name)
		}
	}
	if starts != nil && !allCopied(job.results, s.sim.Now()) {
		s.fetch(job)
	}
}

// fetch demands that a job whose results have stayed says so, and that they can come once the trouble is mended.
func (s *stagedRun) fetch(job *stagedJob) {
	got, err := sim.Ask[*tuttiv1.GetResponse](s.sim, job.group, &tuttiv1.GetRequest{Id: job.task})
	if err == nil && !strings.Contains(got.Job.Summary.Reason, "tutti fetch") {
		s.blame(job, "does not say that its results have stayed: %s", got.Job.Summary.Reason)
	}
	for _, path := range job.results {
		path.trouble = ""
	}
	asked := false
	s.await(func() bool {
		if !asked {
			_, err = sim.Ask[*tuttiv1.UpdateResponse](s.sim, job.group, &tuttiv1.UpdateRequest{Id: job.task, Fetch: true})
			asked = err == nil
		}
		return allCopied(job.results, s.sim.Now())
	})
	if !allCopied(job.results, s.sim.Now()) {
		s.blame(job, "has results that cannot be fetched: %v", err)
	}
}
