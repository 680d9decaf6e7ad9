package explore

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"tutti/internal/contract/core"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// In the seeds that follow those with long queues, agents are behind relays. Half of them
// lose only relays, which must cost nothing. The rest have every fault, and a few lose machines.
const (
	relaySeeds = queueSeeds + queueCount
	relayCount = 96
	// perRelay makes blocks of three relays and three other agents.
	perRelay = 6
)

func hasRelays(seed uint64) bool { return (seed-relaySeeds)%seedCycle < relayCount }

// agentSteps are those that pass through relays.
var agentSteps = []sim.Step{sim.Arm, sim.AgentGo, sim.AgentLease, sim.AgentKill, sim.RunEnded}

func (r *run) playRelays(seed uint64, log io.Writer) (*record.Record, error) {
	options := sim.Options{Seed: seed, Full: true, CheckEnvelopes: r.chance(0.05), Log: log}
	switch {
	case seed%2 == 0:
		return r.playLostRelays(options, log)
	case seed%16 == 1:
		text := strings.ReplaceAll(r.drawMachines(), "nodes_per_agent = 1\n", fmt.Sprintf("nodes_per_agent = 1\nagents_per_relay = %d\n", r.between(3, perRelay)))
		if err := r.prepare(text, r.drawFailures, log); err != nil {
			return nil, err
		}
		return r.play(options, func() {})
	}
	r.roughness = gateSiege + (1-gateSiege)*r.Float64()
	if err := r.prepare(r.drawRelaySite("2m", ""), r.drawTrace, log); err != nil {
		return nil, err
	}
	return r.play(options, func() {
		r.planFaults(seed)
		for range r.between(1, 4) {
			r.aim(agentSteps, func(seen sim.Sighting) { r.strike(seen.Relay) })
		}
		if r.chance(0.3) {
			r.planSevering(r.dice)
		}
	})
}

// drawRelaySite adds a line to the nodes of the agents that are not relays.
func (r *run) drawRelaySite(nodeTimeout, forOthers string) string {
	text := fmt.Sprintf("name = \"relays\"\n\n[policy]\nnode_timeout = %q\n", nodeTimeout)
	for _, name := range []string{"ash", "beech"} {
		text += fmt.Sprintf("\n[[cluster]]\nname = %q\nnodes_per_agent = 1\nagents_per_relay = %d\n", name, perRelay)
		for block := range r.between(1, 2) {
			first, last := block*perRelay+1, (block+1)*perRelay
			text += fmt.Sprintf(nodeTable+nodeTable+forOthers+nodeTable, name, first, first+1, name, first+2, last-1, name, last, last)
		}
	}
	return text
}

// playLostRelays keeps jobs off the relays' own nodes, and then takes away relays and a leader.
func (r *run) playLostRelays(options sim.Options, log io.Writer) (*record.Record, error) {
	r.roughness = calm
	draw := func() *trace.Trace {
		t := r.drawTrace()
		for _, line := range t.Lines {
			line.Priority = 0 // Nothing else may cost a job an attempt.
			for i := range line.Pieces {
				piece := &line.Pieces[i]
				piece.GPUs, piece.Nodes = 1, min(piece.Nodes, int32(len(r.site.Cluster(piece.Cluster).Nodes)/2/len(line.Pieces)))
			}
		}
		return t
	}
	if err := r.prepare(r.drawRelaySite("5s", "gpus = 1\n"), draw, log); err != nil {
		return nil, err
	}
	played, err := r.play(options, func() {
		for range r.between(1, 3) {
			r.aim(agentSteps, r.loseRelays)
		}
		if r.chance(0.3) {
			r.aim(agentSteps, r.loseLeader)
		}
	})
	if err != nil {
		return played, err
	}
	if i := slices.IndexFunc(played.Runs, func(run record.Run) bool { return run.Attempt > 1+triesAskedOf(played, run.ID) }); i >= 0 {
		err = fmt.Errorf("%s had to be tried again, though none of its nodes was lost", played.Runs[i].ID)
	}
	return played, err
}

// triesAskedOf counts the requests that may each have cost a job an attempt: requeues, and new dependencies.
func triesAskedOf(played *record.Record, id string) uint32 {
	count := requeuesOf(played, id)
	for _, u := range played.Updates {
		if u.ID == id && u.After != nil && u.Answer != record.Refused {
			count++
		}
	}
	return count
}

// loseLeader submits nothing meanwhile, since that might be given a relay's node.
func (r *run) loseLeader(seen sim.Sighting) {
	group, kind := seen.Relay.Group, pick(r.dice, trace.Kill, trace.Pause, trace.Isolate, sim.PowerCut)
	r.sim.Inject(&trace.Line{Fault: kind, Target: r.site.GroupName(group), Who: trace.Leader, For: r.duration()})
}

// loseRelays strikes the relay that carries a message, and sometimes its spares too.
func (r *run) loseRelays(seen sim.Sighting) {
	block := r.site.Group(seen.Relay.Group).BlockOf(seen.Relay.Agent)
	spares := pick(r.dice, 0, 0, 0.5, 1)
	for _, relay := range block.Relays {
		if relay == seen.Relay.Agent || r.chance(spares) {
			kind := pick(r.dice, trace.Kill, trace.Pause, trace.Isolate, sim.PowerCut, sim.Deaf, sim.Mute)
			r.strikeOne(&trace.Line{Fault: kind, For: r.duration()}, core.Addr{Peer: core.Peer{Group: seen.Relay.Group, Agent: relay}})
		}
	}
}
