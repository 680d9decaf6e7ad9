package explore

import (
	"cmp"
	"hash/fnv"
	"iter"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/scriptsim"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// ScriptSeeds is a bit of the seed. With it, every piece has a script, which runs under a watchdog on a simulated machine.
const ScriptSeeds = 1 << 44

// hasScripts is false of the narrow sorts of seed, whose judges know exactly what each job does.
func (r *run) hasScripts() bool {
	return r.seed&ScriptSeeds != 0 && r.seed&(focusedSeeds|restoreSeeds) == 0 && !hasLongQueues(r.seed)
}

// WithScripts gives them to some share of the seeds.
func WithScripts(seeds iter.Seq[uint64], share float64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for seed := range seeds {
			if (dice{rand.New(rand.NewPCG(seed, 64))}).chance(share) {
				seed |= ScriptSeeds
			}
			if !yield(seed) {
				return
			}
		}
	}
}

// fitPrologs leaves each cluster one prolog and epilog, for all its nodes and from the start, as a site file does.
func (r *run) fitPrologs() {
	r.trace.Lines = slices.DeleteFunc(r.trace.Lines, func(line *trace.Line) bool { return line.Kind() == trace.KindProlog && line.At >= 0 })
	for _, line := range r.trace.Lines {
		for _, cluster := range r.site.Clusters {
			if line.Kind() == trace.KindProlog && slices.Contains(expand(line.Prolog), cluster.Nodes[0].Name) {
				var names []string
				for _, node := range cluster.Nodes {
					names = append(names, node.Name)
				}
				line.Prolog = hostlist.Compress(names)
			}
		}
	}
}

// addScripts gives each piece of a submission one that does what the line says, each in a way of its own.
func (r *run) addScripts(line *trace.Line, spec *tuttiv1.JobSpec) {
	name := fnv.New64a()
	name.Write([]byte(line.ID))
	d := dice{rand.New(rand.NewPCG(r.seed, name.Sum64()))}
	longest := slices.IndexFunc(spec.Pieces, func(piece *tuttiv1.Piece) bool { return !piece.Service })
	hetjob := r.mayBeHetjob(line) && d.chance(0.3)
	for i, piece := range spec.Pieces {
		program := drawManners(d, line, piece)
		program.Work, program.Exit, program.Serves, program.ReadyAfter = *line.Runtime, line.Exit, piece.Service, piece.ReadyAfter
		switch limit := jobspec.LimitOf(spec, piece); {
		case piece.Service:
			program.Work, program.Exit = 0, 0
		case i != longest && d.chance(0.3):
			program.Work, program.Exit = max(program.ReadyAfter, d.seconds(0, program.Work)), 0
		case program.Work > limit && d.chance(0.3):
			program.Work = limit + d.sign()*d.scale(0.001, 0.5)
		}
		for _, needed := range jobspec.Needs(spec.Pieces, i) {
			if spec.Pieces[needed].Service {
				program.Services = append(program.Services, needed)
			}
		}
		if program.Requeues || program.Trap != nil && program.Trap.Requeues {
			r.meddled += float64(max(1, line.Tasks)) * (min(line.Limit, *line.Runtime) + *cmp.Or(line.Grace, new(0.0)))
		}
		if jobspec.CheckSized(r.site.Cluster(piece.Cluster), piece, true) != nil {
			piece.Cpus = 1 // A script must say that a slice will do.
		}
		piece.Script = &tuttiv1.Script{Text: program.Text(), Hetjob: hetjob}
		if piece.ReadyAfter != 0 {
			piece.Script.Ready, piece.ReadyAfter = "ready", 0
		}
		if limit := piece.PrepareLimit; limit != 0 {
			piece.Script.Prepare = scriptsim.Program{Work: limit * d.seconds(0.1, 0.6), Ignores: d.chance(0.3)}.Text()
		}
		for _, option := range piece.Or { // One at another site inherits nothing.
			option.Script, option.PrepareLimit = proto.CloneOf(piece.Script), piece.PrepareLimit
		}
	}
	spec.Runtime, spec.ExitCode = nil, 0
}

// mayBeHetjob reports whether a line's pieces can share one script.
func (r *run) mayBeHetjob(line *trace.Line) bool {
	return len(line.Pieces) > 1 && line.Tasks == 0 && !r.hasFacilities() && !slices.ContainsFunc(line.Pieces, func(p trace.Piece) bool {
		return p.Service || p.Needs != nil || p.ReadyAfter != 0 || p.OnNodeLoss != "" || p.Limit != 0 || p.Or != nil
	})
}

// drawManners returns how a script takes SIGTERM and the loss of its tasks, what it leaves behind, and whether it asks to be requeued.
func drawManners(d dice, line *trace.Line, piece *tuttiv1.Piece) (program scriptsim.Program) {
	grace := *cmp.Or(line.Grace, new(core.KillGrace.Seconds()))
	switch {
	case d.chance(0.15):
		program.Ignores = true
	case d.chance(0.6):
		program.Trap = &scriptsim.Trap{Takes: grace * d.scale(0.001, 0.8), Exit: pick[int32](d, 0, 0, 1), Requeues: d.chance(0.15)}
	}
	program.Requeues = !piece.Service && d.chance(0.05)
	if !jobspec.Outlives(piece.OnNodeLoss) && d.chance(0.5) {
		program.OnLoss = new(pick[int32](d, 0, 1))
	}
	if d.chance(0.15) {
		program.Daemon = d.scale(0.01, 10)
	}
	return program
}

// Losses take something that a machine knew. Its other faults only keep that back.
var (
	losses        = []string{trace.Wipe, trace.Rollback, trace.Die, sim.KillWatchdogs}
	machineFaults = append([]string{trace.Kill, trace.Kill, trace.Kill, trace.Pause, trace.Isolate}, losses...)
)

// aimAtExits has machines and owners act just as some scripts come to the end of their work.
func (r *run) aimAtExits(d dice) {
	left, eagerness := d.between(1, 4), pick(d, 0.1, 0.3, 0.7)
	r.sim.OnStart(func(start sim.Start) {
		exit := r.sim.Now() + start.Work
		if start.Work == 0 || exit > r.trace.Stop || left == 0 || !d.chance(eagerness) {
			return
		}
		left--
		around := func() float64 { return max(r.sim.Now(), exit+d.sign()*d.scale(0.001, 3)) }
		if r.roughness < oneLoss || d.chance(0.2) {
			r.sim.At(around(), func() { r.meddle(d, start) })
			return
		}
		from, lasts := around(), pick(d, d.scale(0.01, 3), d.seconds(1, 8), d.seconds(8, 40))
		r.sim.At(from, func() { r.strikeMachine(d, pick(d, machineFaults...), start.Agent, lasts) })
		if d.chance(0.5) {
			r.sim.At(from+d.seconds(0, lasts), func() { r.strikeMachine(d, pick(d, losses...), start.Agent, d.scale(0.01, 10)) })
		}
		if d.chance(0.4) {
			r.sim.At(from+d.seconds(0, lasts), func() { r.meddle(d, start) })
		}
	})
}

// strikeMachine begins a fault on an agent, or on all of its machine.
func (r *run) strikeMachine(d dice, kind string, victim core.Addr, seconds float64) {
	if kind == trace.Die || kind == trace.Pause && d.chance(0.5) {
		r.sim.Inject(&trace.Line{NodeDown: r.nodesOf(victim.Group, victim.Agent)[0], How: kind, For: seconds})
	} else {
		r.sim.Strike(&trace.Line{Fault: kind, Target: r.site.GroupName(victim.Group), Who: trace.OneAgent, For: seconds}, victim)
	}
}

// meddle has the owner of a process cancel or requeue its job, or restart its piece.
func (r *run) meddle(d dice, start sim.Start) {
	jobs := slices.Concat(r.trace.Lines, r.extra)
	i := slices.IndexFunc(jobs, func(line *trace.Line) bool {
		return line.Kind() == trace.KindJob && line.Tasks == 0 && r.sim.Number(line.ID) == start.Job
	})
	if i < 0 || r.sim.Now() >= r.trace.Stop {
		return
	}
	job := jobs[i]
	r.meddled += job.Limit + *cmp.Or(job.Grace, new(0.0))
	switch d.IntN(4) {
	case 0:
		r.sim.Send(&trace.Line{At: r.sim.Now(), Cancel: job.ID})
	case 1:
		r.sim.Send(&trace.Line{At: r.sim.Now(), Update: job.ID, Requeue: true})
	default:
		r.sim.Restart(start.Job, start.Piece)
	}
}
