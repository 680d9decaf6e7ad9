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
	// leastCut is how late a beat must come to show a cut. Any of 5 s does that.
	leastCut = 4 * time.Second
)

// A roll has the last word of each of the job's nodes. It outlasts a step of guards, and is kept off
// the loop, since a wide job has thousands of beats a second.
type roll struct {
	mu    sync.Mutex
	nodes []string
	heard map[string]core.Time
	// beaten has when each node's last beat came, and stalled is when that of the pilot's own last came late.
	beaten  map[string]core.Time
	stalled core.Time
	// cut is the last that has healed.
	cut cut
}

// A cut is a time in which the network kept a node's beats back.
type cut struct {
	node        string
	from, until core.Time
}

func newRoll(list string) *roll {
	r := &roll{nodes: jobenv.NodeNames(list), heard: map[string]core.Time{}, beaten: map[string]core.Time{}}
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

// timeBeat takes one that was made some time after the node's last. A guard that stalled makes it late, and a pilot
// that stalled hears its own node's late too. Neither is a cut.
func (r *roll) timeBeat(node string, gap time.Duration, now core.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	last := r.beaten[node]
	if own := r.beaten[ownNode()]; now > own.Add(quietTime) {
		r.stalled = now
	}
	if from := max(last.Add(gap), r.stalled); last != 0 && now >= from.Add(leastCut) {
		r.cut = cut{node, last, now}
	}
	r.beaten[node] = now
}

func (r *roll) lastCut() cut {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.cut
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

// without returns the nodes that have not said a word, and the latest of their last words.
func (r *roll) without(said map[string]int64) (nodes []string, lastWord core.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, node := range r.nodes {
		if _, has := said[node]; !has {
			nodes, lastWord = append(nodes, node), max(lastWord, r.heard[node])
		}
	}
	return nodes, lastWord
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
