package step

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// GPUs says which of the job's GPUs a step's tasks see. With no ask, they see what their caller
// does, and keep none from other steps.
type GPUs struct {
	// OnNode is how many the job has on each node.
	OnNode int
	// has returns how many there are on the node at a position in the roster, which may be fewer.
	has func(node int32) int32
	// Total and PerNode are shared by the tasks of a node, unless they are bound.
	Total, PerNode int
	// PerTask gives each task its own, and TasksPer gives one to so many neighbours.
	PerTask, TasksPer int
	// None hides them all.
	None bool
	// Bind, if set, chooses a task's devices among its step's on the node. Local is its number there.
	Bind func(devices []int32, local int) []int32
}

// Asks reports whether the step wants GPUs of its own.
func (g GPUs) Asks() bool { return g.Total+g.PerNode+g.PerTask+g.TasksPer > 0 }

// chooses reports whether tasks are to see other devices than their caller does.
func (g GPUs) chooses() bool { return g.Asks() || g.None || g.Bind != nil && g.OnNode > 0 }

// replaces matches the caller's entries that the step's choice of devices outdates.
func (g GPUs) replaces(entry string) bool {
	return g.chooses() && jobenv.PicksGPUs(entry) && !strings.HasPrefix(entry, "SLURM_JOB_GPUS=")
}

// needs returns how many GPUs nodes with these numbers of tasks must have free, or nil for no ask.
func (g GPUs) needs(counts []int32) []int32 {
	if !g.Asks() {
		return nil
	}
	needs := jobenv.Spread(g.Total, len(counts))
	for i, tasks := range counts {
		need := max(int(needs[i]), g.PerNode, g.PerTask*int(tasks))
		if g.TasksPer > 0 {
			need = max(need, (int(tasks)+g.TasksPer-1)/g.TasksPer)
		}
		needs[i] = int32(min(need, 1<<30))
	}
	return needs
}

// claim adds the GPUs to a claim.
func (g GPUs) claim(claim *wire.Claim, counts []int32, overlap bool) error {
	needs := g.needs(counts)
	switch {
	case needs == nil:
	case g.OnNode == 0:
		return errors.New("the step asks for GPUs, and its job has none")
	case int(needs[0]) > g.OnNode:
		return fmt.Errorf("the step needs %d GPUs on a node, and its job has %d on each", needs[0], g.OnNode)
	case slices.Contains(needs, 0):
		return fmt.Errorf("%d GPUs cannot be spread over %d nodes", g.Total, len(needs))
	default:
		lacks := func(node int32) bool { return g.has(node) < needs[0] }
		named := slices.ContainsFunc(claim.Candidates[:claim.Required], lacks)
		if claim.Candidates = slices.DeleteFunc(claim.Candidates, lacks); named || len(claim.Candidates) < len(needs) {
			return fmt.Errorf("the step needs %d GPUs on a node, and some of its nodes have fewer", needs[0])
		}
		if !overlap {
			claim.Gpus, claim.GpusOnNode = needs, int32(g.OnNode)
		}
	}
	return nil
}

// granted returns the step's devices on each node of a grant. A step that overlaps has the
// first ones, and one that only binds has them all.
func (g GPUs) granted(grant *wire.Grant, counts []int32, overlap bool) [][]int32 {
	all := make([]int32, g.OnNode)
	for i := range all {
		all[i] = int32(i)
	}
	devices, needs, rest := make([][]int32, len(counts)), g.needs(counts), grant.Gpus
	for i := range devices {
		switch {
		case needs != nil && overlap:
			devices[i] = all[:needs[i]]
		case needs != nil:
			devices[i], rest = rest[:needs[i]], rest[needs[i]:]
		case g.Bind != nil:
			devices[i] = all[:min(len(all), int(g.has(grant.Nodes[i])))]
		}
	}
	return devices
}

// BindEach gives each task so many devices, and begins again when they run out.
func BindEach(each int) func([]int32, int) []int32 {
	return func(devices []int32, local int) (own []int32) {
		for i := range min(each, len(devices)) {
			own = append(own, devices[(local*each+i)%len(devices)])
		}
		return own
	}
}

// BindShared gives one device to so many neighbouring tasks.
func BindShared(tasks int) func([]int32, int) []int32 {
	return func(devices []int32, local int) []int32 { return BindEach(1)(devices, local/tasks) }
}

// variables are what a task is told of its step's devices on its node.
func (g GPUs) variables(devices []int32, local int) []string {
	own := devices
	switch {
	case !g.chooses():
		return nil
	case g.None, len(devices) == 0:
		own, devices = nil, nil
	case g.Bind != nil:
		own = g.Bind(devices, local)
	case g.PerTask+g.TasksPer > 0:
		own = BindEach(max(1, g.PerTask))(devices, local/cmp.Or(g.TasksPer, 1))
	}
	var env entries
	// AMD's libraries heed the first, and would count its numbers among those that their own list leaves.
	env.set(numbers(own), "CUDA_VISIBLE_DEVICES", "ZE_AFFINITY_MASK")
	env.set(numbers(devices), "SLURM_STEP_GPUS")
	env.set(len(devices), "SLURM_GPUS_ON_NODE")
	return env
}

func numbers(list []int32) string {
	words := make([]string, len(list))
	for i, n := range list {
		words[i] = strconv.Itoa(int(n))
	}
	return strings.Join(words, ",")
}
