package explore

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/facility"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/slurmsim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/jobspec"
)

// BridgedSeeds is a bit of the seed. With it, the site's clusters keep their own Slurm, or all
// but one do. Their nodes are not in the site file, so such a seed has judges of its own.
const BridgedSeeds = 1 << 32

const (
	// bridgedArrivals is how many seconds work arrives and faults begin for.
	bridgedArrivals = 200
	// bridgedDrain is how long the work may then take.
	bridgedDrain = 3 * 3600
)

// A bridgedRun is one such seed as it is played.
type bridgedRun struct {
	dice
	site   *site.Site
	sim    *sim.Sim
	clock  simClock
	slurms []*slurmCluster
	aimed  map[sim.Step]int
	// tables are added to its site file.
	tables string
	// rough is set if the seed has faults.
	rough bool
	// plain keeps Slurm's default settings. Crashed is set once some Slurm has.
	plain, crashed bool
	// fillers are the ordinary jobs that have run under a limit.
	fillers []*filler
	// outageEnds is when its long outage does, in seconds. mayLoseEnds is set if Slurm may have lost a receipt.
	outageEnds  float64
	mayLoseEnds bool
	workflows   []*bridgedWorkflow
	witnesses   []*wire.Witness
	notices     []notice
	// unanswered counts the submissions and cancellations that are yet to succeed.
	unanswered int
	wrong      []error
}

type slurmCluster struct {
	*slurmsim.Cluster
	pilots   *slurmsim.Pilots
	group    int
	facility *facility.Facility
	// returns has the times at which its whole bridge comes back from being down.
	returns []float64
}

type bridgedWorkflow struct {
	spec *tuttiv1.JobSpec
	id   uint64
	home int
	// cancelled is when that was first asked for, or zero.
	cancelled core.Time
	answers   []bridgedAnswer
}

// A bridgedAnswer is a state that a client was told.
type bridgedAnswer struct {
	asked, told core.Time
	state       tuttiv1.State
}

// simClock is the simulator's time as a slurmsim.Clock.
type simClock struct{ *sim.Sim }

func (c simClock) Now() core.Time { return c.Zero() + core.TimeOf(c.Sim.Now()) }

// After allows for the simulator's rounding to microseconds.
func (c simClock) After(d time.Duration, event func()) {
	c.At(c.Sim.Now()+(d+2*time.Microsecond).Seconds(), event)
}

func runBridged(seed uint64, log io.Writer) Result {
	r := &bridgedRun{dice: dice{rand.New(rand.NewPCG(seed, 1))}, aimed: map[sim.Step]int{}}
	return Result{Seed: seed, Aimed: r.aimed, Err: r.play(seed, log)}
}

func (r *bridgedRun) play(seed uint64, log io.Writer) error {
	if err := r.setUp(seed, log); err != nil {
		return err
	}
	defer r.sim.Close()
	r.planCentres(dice{rand.New(rand.NewPCG(seed, 9))}, seed&choiceSeeds != 0)
	for _, c := range r.slurms {
		for range pick(r.dice, 0, 3, 10, 25) {
			r.sim.At(pick(r.dice, 0, r.seconds(0, bridgedArrivals)), func() { r.runOrdinaryJob(c) })
		}
	}
	for i := range r.between(1, 6) {
		r.planWorkflow(i)
	}
	r.addPartitions(dice{rand.New(rand.NewPCG(seed, 12))})
	r.addStageIns(dice{rand.New(rand.NewPCG(seed, 11))})
	if seed&choiceSeeds != 0 {
		r.addChoices(dice{rand.New(rand.NewPCG(seed, 7))})
	}
	if seed&serviceSeeds != 0 {
		r.addServices(dice{rand.New(rand.NewPCG(seed, 36))})
	}
	if seed&urgentSeeds != 0 {
		r.addUrgency(dice{rand.New(rand.NewPCG(seed, 50))})
	}
	r.rough = r.chance(0.85)
	if seed&AccountSeeds != 0 && seed&urgentSeeds == 0 {
		r.planAccounts(dice{rand.New(rand.NewPCG(seed, 56))})
	}
	if d := (dice{rand.New(rand.NewPCG(seed, 42))}); seed&facilitySeeds != 0 {
		for _, w := range r.workflows {
			w.home = pick(d, r.site.Facilities...).Group
			if first := w.spec.Pieces[0]; first.Partition != "" {
				w.home = r.site.FacilityOf(r.site.Cluster(first.Cluster).Group).Group // A guest may name none.
			}
		}
		if r.rough {
			r.planBorders(d)
		}
	}
	if r.rough {
		r.planFaults()
		r.planSickNodes(dice{rand.New(rand.NewPCG(seed, 10))})
		r.planLongOutage(dice{rand.New(rand.NewPCG(seed, 8))})
	}
	r.sim.RunUntil(bridgedArrivals + 100)
	r.sim.RunUntil(max(r.sim.Now(), r.outageEnds))
	r.sim.Heal()
	finals, err := r.drain()
	if err = errors.Join(r.sim.Err(), err); err != nil {
		return err
	}
	r.sim.RunUntil(r.sim.Now() + 30)
	r.checkNothingIsLeft()
	for i, w := range r.workflows {
		r.judge(w, finals[i])
	}
	return errors.Join(append(r.wrong, r.sim.Err())...)
}

func (r *bridgedRun) setUp(seed uint64, log io.Writer) (err error) {
	text, clusters, mixed := "name = 'bridged'\n", r.between(2, 3), r.chance(0.35)
	for i := range clusters {
		text += fmt.Sprintf("[[cluster]]\nname = '%c'\n", 'a'+i)
		if mixed && i == 0 {
			text += "[[cluster.nodes]]\nnames = 'a[1-8]'\ncpus = 1\nmemory = '1G'\n"
		} else {
			text += "[cluster.slurm]\nconf = '/slurm.conf'\nurgent_partition = '" + slurmsim.Urgent + "'\n"
		}
	}
	if seed&urgentSeeds != 0 {
		text += urgentAccountTable
	}
	var facilities string
	var ahead map[string]time.Duration
	if seed&facilitySeeds != 0 {
		facilities, ahead = facilityTables(dice{rand.New(rand.NewPCG(seed, 41))}, clusters)
	}
	if r.site, err = site.Parse("site.toml", []byte(text+facilities+r.tables)); err != nil {
		return err
	}
	witness := func(w *wire.Witness) { r.witnesses = append(r.witnesses, w) }
	options := sim.Options{Seed: seed, Full: true, Log: log, Witness: witness, Slurms: map[int]bridge.Slurm{}, Ahead: ahead, OtherUsers: bridgedUsers}
	for _, cluster := range r.site.Clusters {
		if cluster.Slurm != nil {
			// It does not answer until the simulator exists to give it a clock.
			c := &slurmCluster{Cluster: &slurmsim.Cluster{CutOff: true}, group: cluster.Group}
			r.slurms, options.Slurms[cluster.Group] = append(r.slurms, c), c
		}
	}
	if r.sim, err = sim.New(r.site, &trace.Trace{}, options); err != nil {
		return err
	}
	r.clock = simClock{r.sim}
	for _, c := range r.slurms {
		c.facility = r.sim.Facility(c.group)
		clock := facilityClock{r.clock, c.facility.Ahead}
		c.pilots = &slurmsim.Pilots{
			Clock: clock, Random: r.Rand, Replicas: len(r.site.Replicas(c.group)),
			Witness: func(w *wire.Witness) {
				w = c.facility.Witness(w)
				w.At -= int64(clock.ahead)
				witness(w)
			},
			Call: func(replica int, call *wire.PilotCall, done func(proto.Message, error)) {
				r.sim.CallReplica(core.Addr{Peer: core.Peer{Group: c.group}, Replica: replica}, "", call, done)
			},
		}
		c.Cluster = slurmsim.New(slurmsim.Config{
			Name: r.site.GroupName(c.group), Nodes: pick(r.dice, 8, 12), Clock: clock, Seed: r.Uint64(), Pilot: c.pilots.Program, GuardsGiveUp: c.pilots.GuardsGiveUp,
			Priorities: pick(r.dice, nil, map[string]int64{"ann": 30, "bob": 20, "cyd": 10}),
		})
	}
	r.sim.Start()
	return nil
}

var bridgedUsers = []string{"ann", "bob", "cyd"}

func (r *bridgedRun) user() string { return pick(r.dice, bridgedUsers...) }

// runOrdinaryJob gives Slurm a job. A quarter run to their limits, and half of those ignore SIGTERM.
func (r *bridgedRun) runOrdinaryJob(c *slurmCluster) {
	limit := time.Duration(r.between(1, 3)) * time.Minute
	runtime := time.Duration(r.Float64() * float64(limit))
	if r.chance(0.25) {
		runtime = time.Hour
	}
	user := r.user()
	c.Run(user, r.between(1, 4), limit, r.countedAgainstLimit(c, user, slurmsim.Sleep(r.clock, runtime, r.chance(0.5))))
}

func (r *bridgedRun) planWorkflow(i int) {
	at, runtime := r.seconds(1, bridgedArrivals/2), pick(r.dice, r.seconds(1, 10), r.seconds(10, 100))
	w := &bridgedWorkflow{spec: &tuttiv1.JobSpec{
		Key: fmt.Sprint("w", i), User: r.user(), Limit: runtime + r.seconds(1, 60), Runtime: &runtime, FixedStart: r.chance(0.15),
	}}
	if r.chance(0.15) {
		w.spec.Begin = r.sim.Zero().Seconds() + at + r.seconds(0, 200)
	}
	first := r.IntN(len(r.site.Clusters))
	for piece := range pick(r.dice, 2, 2, 2, 3) {
		cluster := r.site.Clusters[(first+piece)%len(r.site.Clusters)]
		w.spec.Pieces = append(w.spec.Pieces, &tuttiv1.Piece{Cluster: cluster.Name, Nodes: int32(r.between(1, 4))})
	}
	r.workflows = append(r.workflows, w)
	r.sim.At(at, func() {
		r.insist(&tuttiv1.SubmitRequest{Spec: w.spec}, func(answer proto.Message) {
			w.id = answer.(*tuttiv1.SubmitResponse).Job.Id
			r.poll(w)
			if r.chance(0.15) {
				r.clock.After(core.DurationOf(r.scale(0.01, 150)), func() { r.cancel(w) })
			}
		})
	})
}

func (r *bridgedRun) cancel(w *bridgedWorkflow) {
	w.cancelled = r.clock.Now()
	r.insist(&tuttiv1.CancelRequest{Id: w.id}, func(proto.Message) {
		if !r.rough {
			r.clock.After(30*time.Second, func() { r.checkReleased(w) })
		}
	})
}

// decide does what the owner of a workflow that may have completed would, having looked at its output.
func (r *bridgedRun) decide(w *bridgedWorkflow, job *tuttiv1.Job) {
	if !r.mayLoseEnds && !r.lostOnlyItsService(w) {
		r.fail("workflow %d's end was lost for no reason: %v", w.id, job.History)
	}
	if r.completions(w, job) > 0 {
		r.cancel(w)
	} else {
		r.insist(&tuttiv1.UpdateRequest{Id: w.id, Held: new(false)}, func(proto.Message) {})
	}
}

// insist repeats a request to the parent until it succeeds.
func (r *bridgedRun) insist(request proto.Message, done func(proto.Message)) {
	r.unanswered++
	r.sim.Call(r.homeOf(request), "admin", request, func(answer proto.Message, err error) {
		if err == nil {
			r.unanswered--
			done(answer)
			return
		}
		r.clock.After(time.Second, func() {
			r.unanswered--
			r.insist(request, done)
		})
	})
}

// poll keeps asking for a workflow's state, until that is final.
func (r *bridgedRun) poll(w *bridgedWorkflow) {
	asked := r.clock.Now()
	r.sim.Call(w.home, "admin", &tuttiv1.GetRequest{Id: w.id, SkipEstimates: len(r.site.Facilities) == 0}, func(answer proto.Message, err error) {
		if err == nil {
			r.judgeDiscretion(answer.(*tuttiv1.GetResponse).Job)
			state := answer.(*tuttiv1.GetResponse).Job.Summary.State
			w.answers = append(w.answers, bridgedAnswer{asked, r.clock.Now(), state})
			if jobspec.Finished(state) {
				return
			}
		}
		r.clock.After(core.DurationOf(r.seconds(1, 5)), func() { r.poll(w) })
	})
}

// drain runs the site until every workflow has finished, and returns them.
func (r *bridgedRun) drain() (finals []*tuttiv1.Job, err error) {
	for end := r.sim.Now() + bridgedDrain; len(finals) < len(r.workflows) || r.unanswered > 0; r.sim.RunUntil(r.sim.Now() + 10) {
		w := r.workflows[min(len(finals), len(r.workflows)-1)]
		answer, err := sim.Ask[*tuttiv1.GetResponse](r.sim, w.home, &tuttiv1.GetRequest{Id: w.id})
		switch summary := answer.GetJob().GetSummary(); {
		case r.sim.Err() != nil || r.sim.Now() > end:
			return nil, fmt.Errorf("workflow %d never finished: %v (%w)", w.id, summary, err)
		case summary.GetCause() == tuttiv1.Cause_CAUSE_HELD || summary.GetCause() == tuttiv1.Cause_CAUSE_HELD_BY_ADMIN:
			r.insist(&tuttiv1.UpdateRequest{Id: w.id, Held: new(false)}, func(proto.Message) {})
		case strings.Contains(summary.GetReason(), "may have completed"):
			r.decide(w, answer.Job)
		case jobspec.Finished(summary.GetState()) && len(finals) < len(r.workflows):
			finals = append(finals, answer.Job)
		}
	}
	return finals, nil
}
