package client

import (
	"maps"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
)

// A quorum gathers the schedulers that have answered for a key. Any two that are whole share one:
//
//   - For a key that names the scheduler for which it was drawn, that one is enough, and needed.
//   - For any other, it takes the parent and one cluster, or else every cluster.
//
// So a chosen key outlasts the outage of any one scheduler, and of any clusters while the parent is up.
// A cluster that keeps its own Slurm has no keys, and does not count.
type quorum struct {
	known []*scheduler
	key   string

	mu    sync.Mutex
	heard map[string]bool
	// keepers has the schedulers that keep keys, once any has listed them.
	keepers map[string]bool
}

// unheard must not be called while answers are coming.
func (q *quorum) unheard() (names []string) {
	for _, s := range q.known {
		if !q.heard[s.name] {
			names = append(names, s.name)
		}
	}
	return names
}

// hear counts a scheduler, if it has said whether the key has made a job there.
func (q *quorum) hear(name string, response *tuttiv1.SubmitResponse, err error) {
	if err != nil && !refusedAs(err, connect.CodeNotFound) {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.heard[name] = true
	if response != nil {
		for _, keeper := range append(response.Elsewhere, name) {
			q.keepers[keeper] = true
		}
	}
}

// lacking names a scheduler that is still wanted, or returns "" if the quorum is whole.
func (q *quorum) lacking() string {
	q.mu.Lock()
	defer q.mu.Unlock()
	parent, keepers := q.known[core.ParentGroup].name, slices.Sorted(maps.Keys(q.keepers))
	if len(keepers) == 0 {
		for _, s := range q.known {
			keepers = append(keepers, s.name)
		}
	}
	if group, _ := jobspec.LooksDrawn(q.key); group >= 0 && group < len(q.known) && slices.Contains(keepers, q.known[group].name) {
		parent, keepers = q.known[group].name, nil
	}
	clusters := slices.DeleteFunc(keepers, func(name string) bool { return name == parent })
	silent := slices.DeleteFunc(slices.Clone(clusters), func(name string) bool { return q.heard[name] })
	switch {
	case len(clusters) > 0 && len(silent) == 0:
		return ""
	case !q.heard[parent]:
		return parent
	case len(clusters) > 0 && len(silent) == len(clusters):
		return silent[0]
	}
	return ""
}
