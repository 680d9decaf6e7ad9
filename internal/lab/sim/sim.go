// Package sim runs the real parent, child and agent code in virtual time. The
// same site, trace and seed give the same record.
//
// Without process faults, the state machines are wired straight to each other. With
// them, every replica runs its real Raft, storage, sessions and clock, over a
// simulated network and disks.
//
// [Play] plays a trace. A scripted test calls [New], aims faults with [Sim.On]
// and [Sim.At], and then calls [Sim.Start], [Sim.RunUntil] and [Sim.Finish].
package sim

import (
	"cmp"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/facility"
	"tutti/internal/lab/record"
	"tutti/internal/lab/slurmsim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/child"
	"tutti/internal/scheduling/parent"
)

// epoch is the true time at which a simulated site is switched on.
const epoch = core.Time(1_800_000_000 * time.Second)

// Vouching says who speaks for the wall clocks after a boot.
type Vouching int

// An admin speaks for any clock, and a time server for one that is right.
const (
	ByAdmin Vouching = iota
	ByTimeServer
	ByNobody
)

// Options are a simulation's settings. The zero value is a valid one.
type Options struct {
	Seed uint64
	// Full runs replicas, sessions and clocks even if the trace has no process
	// fault or silent node failure. Scripted faults need it.
	Full bool
	// Firewall keeps agents from reaching their arbiters, so that a silent machine's work waits for the long fence.
	Firewall bool
	// Reserved asks for each ordinary job's reserved start after its submission, which plans the whole queue.
	Reserved bool
	// CheckEnvelopes fails the run if a process changes an envelope that it has sent.
	CheckEnvelopes bool
	// LogBytes is replica.Config.LogBytes. A few KiB makes followers fetch snapshots.
	LogBytes uint64
	Vouching Vouching
	// KeepTallies has a rollback take only the data folder back, so that its replica can tell.
	KeepTallies bool
	// Log receives a line for each fault, request, message and witness.
	Log io.Writer
	// SlurmSite has the settings of the clusters that keep their own Slurm, which the simulator then plays.
	SlurmSite slurmsim.Site
	// Slurms has, by group, those that the caller plays itself.
	Slurms map[int]bridge.Slurm
	// Switching, if set, is asked each time that a cluster with the key power_off is to switch a host list off.
	Switching func(nodes string) Switching
	// Ahead has, by name, how far each facility's wall clocks are ahead of the true time.
	Ahead map[string]time.Duration
	// OtherUsers may use other facilities, as those of the trace's jobs may.
	OtherUsers []string
	// Scripts, if set, gives scripts to the submission of each job line. Each agent then has a machine that runs them. It needs Full.
	Scripts func(*trace.Line, *tuttiv1.JobSpec)
	// Files, if set, lets agents copy what jobs stage. It needs Full.
	Files Files
	// Witness, if set, is shown each witness.
	Witness func(*wire.Witness)
	// Progress is told the share of the trace that Play has played.
	Progress func(share float64)
}

// A backend is a site's processes, in one of the two modes.
type backend interface {
	// call puts a request to a group, as an admin, and calls done once.
	call(group int, user string, request proto.Message, done func(proto.Message, error))
	// onAgent makes a change to an agent, if it is up.
	onAgent(peer core.Peer, change func(*agent.Agent))
}

// A Sim is one simulated site. It belongs to one goroutine. Its exported methods
// take and give times in seconds from the trace's zero.
type Sim struct {
	longestBatch int

	loop
	site    *site.Site
	trace   *trace.Trace
	options Options
	random  *rand.Rand
	builder *record.Builder
	zero    core.Time

	facilities *facility.Map
	backend    backend
	// full is the backend, in full mode.
	full *full
	// slurms has, by group, those that it plays.
	slurms []*slurmCluster

	// open counts the requests that have no answer yet.
	open int
	// keys counts the keys that have been made up.
	keys int
	// unanswered holds, for each such submission, the lines that need its number.
	unanswered map[string][]*trace.Line
	faults     []*fault
	// stopped is set once the trace has ended, after which no fault begins.
	stopped bool
	outages outages
	copies  copies
	// sicknesses are in the order of trace.Sicknesses.
	sicknesses []*outages
	prologs    map[core.Peer][]prologSetting
	// agentOf is filled in when it is first needed.
	agentOf  map[string]core.Peer
	watchers []func(Sighting) bool
	// logged holds the witnesses that the log has shown. Each replica repeats them.
	logged map[string]bool
}

// Play plays a whole trace, and returns its record.
func Play(s *site.Site, t *trace.Trace, options Options) (*record.Record, error) {
	sim, err := New(s, t, options)
	if err != nil {
		return nil, err
	}
	defer sim.Close()
	sim.Start()
	const steps = 1000
	for step := 1.0; step <= steps && options.Progress != nil; step++ {
		sim.RunUntil(t.Stop * step / steps)
		options.Progress(step / steps)
	}
	return sim.Finish()
}

// New switches a site on, and runs it until just before the trace's zero.
func New(s *site.Site, t *trace.Trace, options Options) (*Sim, error) {
	withNodes := cmp.Or(options.SlurmSite.WithNodes, s)
	sim := &Sim{
		outages:    outages{verb: "goes down", set: (*agent.Agent).SetDown},
		sicknesses: newSicknesses(), prologs: map[core.Peer][]prologSetting{},
		site: withNodes, trace: t, options: options, random: rand.New(rand.NewPCG(options.Seed, 0)),
		builder: record.NewBuilder(withNodes), unanswered: map[string][]*trace.Line{}, logged: map[string]bool{},
	}
	sim.facilities = facility.Split(s)
	for _, f := range sim.facilities.All {
		f.Ahead = options.Ahead[f.Site.Name]
	}
	sim.now, sim.zero = epoch, epoch.Add(time.Second)
	sim.startSlurms()
	if sim.wantsFull() {
		sim.full = newFull(sim)
		sim.backend = sim.full
		sim.full.warmUp()
	} else {
		sim.backend = newDirect(sim)
	}
	sim.makePartners()
	// Backlog lines are a nanosecond apart, so that submit times keep their order.
	backlog, _ := t.Split()
	if sim.full != nil {
		sim.tellRelayedOfPrologs(backlog)
	}
	sim.run(sim.zero-core.Time(len(backlog)), nil)
	if sim.err != nil {
		sim.Close()
		return nil, sim.err
	}
	return sim, nil
}

func (s *Sim) wantsFull() bool {
	return s.options.Full || slices.ContainsFunc(s.trace.Lines, (*trace.Line).StrikesProcesses)
}

// Close releases the simulated disks.
func (s *Sim) Close() {
	if s.full != nil {
		s.full.close()
	}
}

// Now returns the present time.
func (s *Sim) Now() float64 { return s.now.Sub(s.zero).Seconds() }

// Zero returns the trace's zero on the true clock, which the API's times count on.
func (s *Sim) Zero() core.Time { return s.zero }

// Err returns what stopped the simulation, such as a panic in the code under test.
func (s *Sim) Err() error { return s.err }

// At has event called at the given time. It may inject faults and send lines.
func (s *Sim) At(t float64, event func()) { s.at(s.time(t), event) }

// RunUntil runs the site up to the given time.
func (s *Sim) RunUntil(t float64) { s.run(s.time(t), nil) }

func (s *Sim) time(t float64) core.Time { return s.zero + core.TimeOf(t) }

func (s *Sim) newScheduler(env core.SchedulerEnv, group int) core.Scheduler {
	f := s.facilities.Of(group)
	if group == f.Parent() {
		return parent.New(hostingEnv{env, f}, f.Site)
	}
	if slurm := s.slurmOf(group); slurm != nil {
		return bridge.New(patientEnv{env, slurm}, f.Site, f.Local(group), slurm)
	}
	if slurm := s.options.Slurms[group]; slurm != nil {
		return bridge.New(env, f.Site, f.Local(group), slurm)
	}
	return child.New(env, f.Site, f.Local(group)).WithPowerSwitch(s.powerSwitch(env, group))
}

func (s *Sim) witness(w *wire.Witness) {
	s.logWitness(w)
	s.builder.Witness(w)
	if s.options.Witness != nil {
		s.options.Witness(w)
	}
}
