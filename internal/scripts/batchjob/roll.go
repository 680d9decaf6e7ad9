package batchjob

import (
	"slices"
	"sync"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/watchdog"
)

const (
	// A guard shows that it is alive each beatPeriod, and its node is missing after quietTime.
	beatPeriod = time.Second
	quietTime  = 2*beatPeriod + beatPeriod/2
)

// A roll has the last word of each of the job's nodes. It outlasts a step of guards, and is kept off
// the loop, since a wide job has thousands of beats a second.
type roll struct {
	mu    sync.Mutex
	nodes []string
	heard map[string]core.Time
}

func newRoll(list string) *roll {
	r := &roll{nodes: jobenv.NodeNames(list), heard: map[string]core.Time{}}
	for _, node := range r.nodes {
		r.hear(node)
	}
	return r
}

func (r *roll) hear(node string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.heard[node] = watchdog.Now()
}

// keep strikes off the nodes that are not among some, and returns them.
func (r *roll) keep(some []string) (others []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	slices.Sort(some)
	r.nodes = slices.DeleteFunc(r.nodes, func(node string) bool {
		_, kept := slices.BinarySearch(some, node)
		if !kept {
			others = append(others, node)
		}
		return !kept
	})
	return others
}

// missing returns the node that has been silent for longest, or "" if none is.
func (r *roll) missing() (node string, lastWord core.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := watchdog.Now().Add(-quietTime)
	for _, each := range r.nodes {
		if at := r.heard[each]; at < before {
			node, lastWord, before = each, at, at
		}
	}
	return node, lastWord
}

// deserter returns a node that fell silent well before the pilot's own, or "".
func (r *roll) deserter(own string) string {
	node, lastWord := r.missing()
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.heard[own] < lastWord.Add(quietTime) {
		return ""
	}
	return node
}
