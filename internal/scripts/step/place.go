package step

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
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
	// Overlap shares CPUs with other steps, where the step would wait its turn.
	Overlap bool
}

type task struct {
	jobenv.Place
	node int32 // its position in the roster
	// local is its number on its node, and siblings has the ranks of all there.
	local    int
	siblings *[]string
	// relay marks an srun that stands for another piece's tasks.
	relay bool
}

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
	tasks := cmp.Or(s.Tasks, nodes*max(1, s.PerNode))
	switch {
	case len(candidates) < max(1, s.MinNodes):
		return nil, nil, fmt.Errorf("the step needs %d of the job's nodes, and can have only %d", max(1, s.MinNodes), len(candidates))
	case s.PerNode > 0 && tasks > nodes*s.PerNode:
		return nil, nil, fmt.Errorf("%d tasks do not fit on %d nodes with at most %d on each", tasks, nodes, s.PerNode)
	case tasks > nodes*MaxPerAgent:
		return nil, nil, fmt.Errorf("%d tasks on %d nodes is over the limit of %d on each", tasks, nodes, MaxPerAgent)
	}
	if nodes = min(nodes, tasks); nodes < included {
		candidates, included = candidates[:included], 0
	}
	counts := jobenv.Spread(tasks, nodes)
	claim := &wire.Claim{Candidates: candidates, Required: int32(included), Cpus: make([]int32, nodes)}
	for i, count := range counts {
		if !s.Overlap {
			claim.Cpus[i] = count * int32(max(1, s.CPUsPerTask))
		}
	}
	return claim, counts, nil
}

// place waits for the step's turn, and returns its tasks by rank, and its number.
func (j *Job) place(s *Shape) ([]*task, int, error) {
	claim, counts, err := s.claim(j.names)
	if err != nil {
		return nil, 0, err
	}
	grant := &wire.Grant{}
	j.link.Send(claim)
	hint := time.AfterFunc(time.Minute, func() {
		j.Warn("still waiting for CPUs that the job's other steps have; --overlap would share them")
	})
	defer hint.Stop()
	if err := j.link.Receive(grant); err != nil {
		return nil, 0, fmt.Errorf("the job ended before the step's turn came: %w", err)
	}
	countOn := map[int32]int32{}
	for i, node := range grant.Nodes {
		countOn[node] = counts[i]
	}
	var tasks []*task
	for id, node := range slices.Sorted(slices.Values(grant.Nodes)) {
		place, siblings := jobenv.Place{Step: int(grant.Step), NodeID: id, Node: j.names[node]}, new([]string)
		for local := range int(countOn[node]) {
			tasks = append(tasks, &task{Place: place, node: node, local: local, siblings: siblings})
		}
	}
	if s.Cyclic {
		slices.SortStableFunc(tasks, func(a, b *task) int { return a.local - b.local })
	}
	for rank, t := range tasks {
		t.Rank, *t.siblings = rank, append(*t.siblings, strconv.Itoa(rank))
	}
	return tasks, int(grant.Step), nil
}

// stepVariables are what every task of a step is told.
func stepVariables(tasks []*task, number, cpusPerTask int) []string {
	var names []string
	var counts []int32
	for _, t := range tasks {
		if t.local == 0 {
			names, counts = append(names, t.Node), append(counts, int32(len(*t.siblings)))
		}
	}
	var env []string
	set := func(value any, names ...string) {
		for _, name := range names {
			env = append(env, fmt.Sprint(name, "=", value))
		}
	}
	set(number, "SLURM_STEP_ID", "SLURM_STEPID")
	set(len(tasks), "TUTTI_TASKS", "SLURM_NTASKS", "SLURM_NPROCS", "SLURM_STEP_NUM_TASKS")
	set(len(names), "SLURM_NNODES", "SLURM_STEP_NUM_NODES")
	set(hostlist.Compress(names), "SLURM_STEP_NODELIST")
	set(jobenv.Runs(counts), "SLURM_TASKS_PER_NODE", "SLURM_STEP_TASKS_PER_NODE")
	if cpusPerTask > 0 {
		set(cpusPerTask, "SLURM_CPUS_PER_TASK")
	}
	return env
}

// variables are what one task is told besides.
func (t *task) variables(cpus int32) []string {
	return []string{
		fmt.Sprint("TUTTI_RANK=", t.Rank), "TUTTI_NODE=" + t.Node,
		fmt.Sprint("SLURM_PROCID=", t.Rank), fmt.Sprint("SLURM_LOCALID=", t.local), fmt.Sprint("SLURM_NODEID=", t.NodeID),
		"SLURMD_NODENAME=" + t.Node, "SLURM_GTIDS=" + strings.Join(*t.siblings, ","), fmt.Sprint("SLURM_CPUS_ON_NODE=", cpus),
	}
}
