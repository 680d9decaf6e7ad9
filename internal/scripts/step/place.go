package step

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/hostlist"
)

// MaxPerAgent is the most tasks that one step may start on one agent's machine.
const MaxPerAgent = 1024

// A Shape says how many tasks a step has, and where. What is zero is worked out
// from the rest. With nothing set, there is one task on each node.
type Shape struct {
	Tasks, MinNodes, MaxNodes, PerNode, CPUsPerTask int
	// Include and Exclude name nodes, and Relative skips the job's first ones.
	Include, Exclude []string
	Relative         int
	// Cyclic deals ranks round the nodes, where they would fill one after another.
	Cyclic bool
	// Overlap shares CPUs and GPUs with other steps, where the step would wait its turn. Overcommit shares only CPUs.
	Overlap, Overcommit bool
	GPUs                GPUs
}

type task struct {
	jobenv.Place
	node int32 // its position in the roster
	// local is its number on its node, and siblings has the ranks of all there.
	local    int
	siblings *[]string
	part     *Part
	// gpus are the devices that its step has on its node.
	gpus []int32
}

func (t *task) String() string { return fmt.Sprintf("task %d on %s", t.Rank, t.Node) }

// candidates lists the nodes that a step may have, with the included ones first.
func (s *Shape) candidates(names []string) (nodes []int32, included int, err error) {
	wanted := map[string]bool{}
	for _, name := range s.Exclude {
		wanted[name] = false
	}
	for _, name := range s.Include {
		wanted[name] = true
	}
	var others []int32
	for i, name := range names {
		if in, named := wanted[name]; in {
			nodes = append(nodes, int32(i))
			delete(wanted, name)
		} else if !named && i >= s.Relative {
			others = append(others, int32(i))
		}
	}
	if i := slices.IndexFunc(s.Include, func(name string) bool { return wanted[name] }); i >= 0 {
		return nil, 0, fmt.Errorf("%.80q is not one of the job's nodes, which are %.200s", s.Include[i], hostlist.Compress(names))
	}
	return append(nodes, others...), len(nodes), nil
}

// claim works out what to ask the watchdog for, and how many tasks each node gets.
func (s *Shape) claim(names []string) (*wire.Claim, []int32, error) {
	candidates, included, err := s.candidates(names)
	if err != nil {
		return nil, nil, err
	}
	nodes := min(cmp.Or(s.MaxNodes, included, len(candidates)), len(candidates))
	if s.Tasks > 0 && s.PerNode > 0 && s.MinNodes == 0 && included == 0 {
		nodes = min(nodes, (s.Tasks-1)/s.PerNode+1)
	}
	if s.GPUs.Total > 0 && s.MaxNodes+included+s.PerNode == 0 {
		nodes = min(nodes, s.GPUs.Total)
	}
	tasks := cmp.Or(s.Tasks, nodes*max(1, s.PerNode))
	switch {
	case len(candidates) < max(1, s.MinNodes):
		return nil, nil, fmt.Errorf("the step needs %d of the job's nodes, and can have only %d", max(1, s.MinNodes), len(candidates))
	case s.PerNode > 0 && tasks > nodes*s.PerNode:
		return nil, nil, fmt.Errorf("%d tasks do not fit on %d nodes with at most %d on each", tasks, nodes, s.PerNode)
	case tasks > nodes*MaxPerAgent:
		return nil, nil, fmt.Errorf("%d tasks on %d nodes is over the limit of %d on each", tasks, nodes, MaxPerAgent)
	}
	nodes = min(nodes, tasks)
	if nodes < included {
		candidates, included = candidates[:included], 0
	}
	counts := jobenv.Spread(tasks, nodes)
	claim := &wire.Claim{Candidates: candidates, Required: int32(included), Cpus: make([]int32, nodes)}
	for i, count := range counts {
		if !s.Overlap && !s.Overcommit {
			claim.Cpus[i] = count * int32(max(1, s.CPUsPerTask))
		}
	}
	return claim, counts, s.GPUs.claim(claim, counts, s.Overlap)
}

func (p *Part) ownClaim() (*wire.Claim, []int32, error) {
	p.GPUs.has = func(node int32) int32 { return GPUsOn(p.layout, node) }
	p.Include, p.Exclude = p.asNamed(p.Include), p.asNamed(p.Exclude)
	return p.claim(p.names)
}

// awaitTurn gives up after the part's patience. The claim then goes with its connection.
func (p *Part) awaitTurn(claim *wire.Claim) (*wire.Grant, error) {
	if p.Patience == 0 {
		return p.await(claim)
	}
	patience := time.AfterFunc(p.Patience, func() { p.allocator.Close() })
	grant := &wire.Grant{}
	p.link.Send(claim)
	err := p.link.Receive(grant)
	if !patience.Stop() {
		return nil, errors.New("the job's other steps have the CPUs or GPUs, and --immediate allows no longer wait")
	}
	return grant, p.missedTurn(grant, err)
}

// place waits for a part's turn, and returns its tasks by rank, and the step's number in its
// group. It counts ranks and nodes on from those of the parts before.
func (j *Job) place(p *Part, firstRank, firstNode int) ([]*task, int, error) {
	claim, counts, err := p.ownClaim()
	if err != nil {
		return nil, 0, err
	}
	hint := time.AfterFunc(time.Minute, func() {
		j.Warn("still waiting for CPUs or GPUs that the job's other steps have; --overlap would share them")
	})
	defer hint.Stop()
	grant, err := p.awaitTurn(claim)
	if err != nil {
		return nil, 0, err
	}
	turnOf, gpus := map[int32]int{}, p.GPUs.granted(grant, counts, p.Overlap)
	for i, node := range grant.Nodes {
		turnOf[node] = i
	}
	var tasks []*task
	for id, node := range slices.Sorted(slices.Values(grant.Nodes)) {
		place, siblings := jobenv.Place{NodeID: firstNode + id, Node: p.names[node], Group: p.hetGroup()}, new([]string)
		for local := range int(counts[turnOf[node]]) {
			tasks = append(tasks, &task{Place: place, node: node, local: local, siblings: siblings, part: p, gpus: gpus[turnOf[node]]})
		}
	}
	if p.Cyclic {
		slices.SortStableFunc(tasks, func(a, b *task) int { return a.local - b.local })
	}
	for i, t := range tasks {
		t.Rank, *t.siblings = firstRank+i, append(*t.siblings, strconv.Itoa(firstRank+i))
	}
	return tasks, int(grant.Step), nil
}

// placeAll places the parts in the order of their groups, so that two steps never wait for each other.
// The caller's own group numbers every step, even one that has no task there.
func (j *Job) placeAll(parts []*Part) (tasks []*task, err error) {
	if divided(parts) {
		if err := divide(parts); err != nil {
			return nil, err
		}
	}
	number := -1
	for _, p := range parts {
		names, _ := nodesOf(tasks)
		placed, numberThere, err := j.place(p, len(tasks), len(names))
		if err != nil {
			return nil, err
		}
		tasks = append(tasks, placed...)
		if p.Group == j.own {
			number = numberThere
		}
	}
	if number < 0 {
		grant, err := j.own.await(&wire.Claim{})
		if err != nil {
			return nil, err
		}
		number = int(grant.Step)
	}
	for _, t := range tasks {
		t.Step = number
	}
	return tasks, nil
}

// nodesOf lists the nodes that have tasks, and how many each has.
func nodesOf(tasks []*task) (names []string, counts []int32) {
	for _, t := range tasks {
		if t.local == 0 {
			names, counts = append(names, t.Node), append(counts, int32(len(*t.siblings)))
		}
	}
	return names, counts
}
