package explore

import (
	"fmt"
	"io"
	"math"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// Seeds with this bit aim faults at the machine of one long job, at its arbiters and at their scheduler.
const arbiterSeeds = 1 << 39

// rerunSlack is how long after the node timeout the work of a silent machine must be running again.
const rerunSlack = 10

// A siege is the faults of such a seed. They begin once the job is old enough to outlast an outage.
type siege struct {
	*run
	timeout float64
	// victim has one of the job's nodes, and idle lists its arbiters that have none.
	victim         core.Addr
	arbiters, idle []core.Addr
	// rerunBy is when the job must have started again, and stays is set if it must never be frozen.
	rerunBy float64
	stays   bool
}

func (r *run) playArbiters(seed uint64, log io.Writer) (*record.Record, error) {
	s := &siege{run: r, timeout: pick(r.dice, 30.0, 30, 120), rerunBy: math.Inf(1)}
	machines, relays := pick(r.dice, 2, 3, 4, 6, 9), pick(r.dice, "", "", "agents_per_relay = 2\n", "agents_per_relay = 4\n")
	text := fmt.Sprintf("name = \"arbiters\"\n\n[policy]\nnode_timeout = \"%gs\"\n", s.timeout)
	text += fmt.Sprintf("\n[[cluster]]\nname = \"ash\"\nnodes_per_agent = 1\n"+relays+nodeTable, "ash", 1, machines)
	text += fmt.Sprintf("\n[[cluster]]\nname = \"beech\"\nnodes_per_agent = 1\n"+nodeTable, "beech", 1, 2)
	begins := r.seconds(130, 160)
	draw := func() *trace.Trace {
		job := &trace.Line{ID: "long", User: users[0], Limit: 4 * 3600, Runtime: new(begins + 620)}
		job.Pieces = []trace.Piece{{Cluster: "ash", Nodes: int32(r.between(1, max(1, machines-2)))}, {Cluster: "beech", Nodes: 1}}[:r.between(1, 2)]
		return inOrder([]*trace.Line{job}, begins+700)
	}
	if err := r.prepare(text, draw, log); err != nil {
		return nil, err
	}
	played, err := r.play(sim.Options{Seed: seed, Full: true, Log: log}, func() { s.plan(begins) })
	if err == nil && seed&^(1<<11-1) == arbiterSeeds { // Other features add graces, prologs and faults of their own.
		err = s.check(played)
	}
	return played, err
}

func (s *siege) plan(begins float64) {
	ash, used := s.site.Cluster("ash"), []core.Addr(nil)
	s.sim.Watch(func(seen sim.Sighting) bool {
		if seen.Message.GetToAgent().GetStart() != nil && seen.To.Group == ash.Group && !slices.Contains(used, seen.To) {
			used = append(used, seen.To)
		}
		return false
	})
	s.sim.At(begins, func() {
		if used == nil {
			return
		}
		s.victim = pick(s.dice, used...)
		for _, number := range ash.DistrictOf(s.victim.Agent).ArbitersOf(s.victim.Agent) {
			arbiter := core.Addr{Peer: core.Peer{Group: ash.Group, Agent: number}}
			if s.arbiters = append(s.arbiters, arbiter); !slices.Contains(used, arbiter) {
				s.idle = append(s.idle, arbiter)
			}
		}
		pick(s.dice, s.planSilence, s.planSilence, s.planOutage, s.planConfusion, s.planConfusion)()
	})
}

func (s *siege) replicas() []core.Addr { return s.sim.Pick(s.victim.Group, trace.AllReplicas) }

func (s *siege) after(seconds float64, event func()) { s.sim.At(s.sim.Now()+seconds, event) }

// strikeAgent has a fault strike the whole machine, if a trace can say that.
func (s *siege) strikeAgent(agent core.Addr, fault string, seconds float64) {
	if slices.Contains([]string{trace.Die, trace.Isolate, trace.Pause}, fault) {
		s.sim.Inject(&trace.Line{NodeDown: s.nodesOf(agent.Group, agent.Agent)[0], How: fault, For: seconds})
	} else {
		s.sim.Strike(&trace.Line{Fault: fault, Target: "ash", Who: trace.OneAgent, For: seconds, By: s.sign() * 4000}, agent)
	}
}

func (s *siege) strikeScheduler(who string, seconds float64) {
	s.sim.Inject(&trace.Line{Fault: pick(s.dice, trace.Kill, trace.Pause, trace.Isolate), Target: "ash", Who: who, For: seconds})
}

func (s *siege) severBothWays(these, those []core.Addr, seconds float64) {
	s.sim.Sever(these, those, seconds)
	s.sim.Sever(those, these, seconds)
}

// planSilence silences the victim, and may add one fault that must not delay the rerun.
func (s *siege) planSilence() {
	lasts := s.timeout + s.seconds(20, 200)
	if s.rerunBy = s.sim.Now() + s.timeout + rerunSlack; !s.site.Cluster("ash").Relayed() && s.chance(0.25) {
		s.severBothWays([]core.Addr{s.victim}, s.replicas(), lasts)
	} else {
		s.strikeAgent(s.victim, pick(s.dice, trace.Die, trace.Die, trace.Isolate, trace.Pause, trace.Kill, sim.Deaf, sim.Mute), lasts)
	}
	s.after(s.seconds(10, s.timeout-10), func() {
		switch s.IntN(3) {
		case 0:
			s.strikeScheduler(trace.Leader, s.seconds(1, 100))
		case 1:
			if len(s.arbiters) == 3 && len(s.idle) > 0 {
				s.strikeAgent(pick(s.dice, s.idle...), pick(s.dice, trace.Die, trace.Isolate, trace.Pause), lasts)
			}
		}
	})
}

// planOutage takes the schedulers away for nearly ten minutes. An idle arbiter may restart, or fail if another is left.
func (s *siege) planOutage() {
	s.stays = true
	s.strikeScheduler(trace.AllReplicas, 590)
	if len(s.idle) > 0 && s.chance(0.7) {
		s.after(s.seconds(0, 400), func() {
			if arbiter := pick(s.dice, s.idle...); len(s.arbiters) > 1 && s.chance(0.7) {
				s.strikeAgent(arbiter, pick(s.dice, trace.Die, trace.Isolate, trace.Pause), s.seconds(10, 180))
			} else {
				s.strikeAgent(arbiter, trace.Kill, s.seconds(0.1, 5))
			}
		})
	}
}

// planConfusion cuts the victim off from its leader, and lets anything else happen. No two attempts may overlap.
func (s *siege) planConfusion() {
	victim, lasts := []core.Addr{s.victim}, s.seconds(2*s.timeout, 500)
	if leader, led := s.sim.Leader(s.victim.Group); led && s.chance(0.3) {
		// The leader sleeps, and wakes on the victim's side of the cut.
		s.sim.Strike(&trace.Line{Fault: trace.Pause, Target: "ash", Who: trace.Leader, For: s.seconds(s.timeout/2, s.timeout+5)}, leader)
		s.sim.Strike(&trace.Line{Fault: sim.Shun, Target: "ash", Who: trace.AllReplicas, For: lasts}, leader, s.victim)
	} else {
		s.severBothWays(victim, s.replicas(), lasts)
	}
	for range s.between(1, 5) {
		s.after(pick(s.dice, 0, s.seconds(0, 2*s.timeout), s.timeout+s.seconds(-3, 6)), func() {
			arbiter, seconds := []core.Addr{pick(s.dice, s.arbiters...)}, s.scale(0.5, 300)
			switch s.IntN(7) {
			case 0:
				s.sim.Sever(victim, arbiter, seconds)
			case 1:
				s.sim.Sever(arbiter, victim, seconds)
			case 2:
				s.severBothWays(arbiter, s.replicas(), seconds)
			case 3:
				s.severBothWays(s.arbiters, s.replicas(), seconds)
			case 4:
				s.strikeAgent(arbiter[0], pick(s.dice, trace.Kill, trace.Die, trace.Pause, sim.Drift), seconds)
			case 5:
				s.strikeScheduler(pick(s.dice, trace.Leader, trace.AllReplicas), seconds)
			case 6:
				s.strikeAgent(s.victim, pick(s.dice, sim.Drift, trace.Pause), seconds)
			}
		})
	}
}

func (s *siege) check(played *record.Record) error {
	again := math.Inf(1)
	for _, run := range played.Runs {
		if s.stays && (len(run.Frozen) > 0 || run.Attempt != played.Runs[0].Attempt) {
			return fmt.Errorf("an outage of under ten minutes froze or lost the job on %s", run.Nodes)
		}
		if run.Attempt > played.Runs[0].Attempt {
			again = min(again, run.Start)
		}
	}
	if again > s.rerunBy {
		return fmt.Errorf("the job of a silent machine ran again at %.1f s, and should have by %.1f s", again, s.rerunBy)
	}
	return nil
}
