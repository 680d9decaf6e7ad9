package agent

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// These begin the reason of a node on which one of the admin's programs has failed. Its last words follow.
const (
	PrologFailed = jobspec.PrologFailed
	EpilogFailed = jobspec.EpilogFailed
	HealthFailed = jobspec.HealthFailed
)

// A HealthCheck runs the admin's on some nodes. It calls done as part of a later batch, with
// each node's last words, which are empty if it has passed.
type HealthCheck func(nodes []string, done func(words []string))

// health is an agent's account of its nodes' fitness. The scheduler decides what becomes of them.
type health struct {
	// interval is zero if the cluster has no health check. Check is nil if that is simulated.
	interval time.Duration
	check    HealthCheck
	timer    timers.Timer
	// rounds counts the checks that have begun.
	rounds int
	// doubted has the nodes that have failed at something, and the first round that can clear each.
	doubted map[int32]int
	// unsaved has the failures that no scheduler has confirmed, and untold those for the next report.
	unsaved, untold []*wire.Trouble
}

func newHealth(cluster *site.Cluster) health {
	if !cluster.Health.Set() {
		return health{}
	}
	return health{interval: cluster.HealthInterval, doubted: map[int32]int{}}
}

// UseHealthCheck has the cluster's health check really run, if it has one. It comes before any session.
func (a *Agent) UseHealthCheck(check HealthCheck) {
	if h := &a.health; h.interval > 0 {
		h.check = check
		for i := range a.nodes { //nolint:gocritic // it fills a map
			h.doubted[i] = 0
		}
		a.timers.Set(&h.timer, a.env.Now(), a.checkHealth)
	}
}

// FoundSick follows that, for a node whose check has already failed. A scheduler learns of the node and of this together.
func (a *Agent) FoundSick(node, words string) {
	a.blame([]int32{a.named[node].index}, HealthFailed, words)
}

// blame reports that a prolog or an epilog has failed on some nodes.
func (a *Agent) blame(nodes []int32, what, words string) {
	a.tellTrouble(nodes, what+words)
	if h := &a.health; h.interval > 0 {
		for _, i := range nodes {
			h.doubted[i] = h.rounds + 1
		}
		a.checkHealthInTime()
	}
}

func (a *Agent) tellTrouble(nodes []int32, reason string) {
	h, trouble := &a.health, &wire.Trouble{Nodes: slices.Clone(nodes), Reason: reason, Number: a.env.Random() | 1}
	h.unsaved, h.untold = append(h.unsaved, trouble), append(h.untold, trouble)
}

// confirm drops the failures that a scheduler has saved.
func (a *Agent) confirm(saved *wire.TroublesSaved) {
	a.health.unsaved = slices.DeleteFunc(a.health.unsaved, func(t *wire.Trouble) bool {
		if !slices.Contains(saved.Numbers, t.Number) {
			return false
		}
		if a.chores != nil {
			for _, n := range a.own(t.Nodes) {
				a.chores.Saved(n.name, t.Reason)
			}
		}
		return true
	})
}

// checkHealthInTime sees to the next simulated check. Those that could only pass are left out.
func (a *Agent) checkHealthInTime() {
	if h := &a.health; h.interval > 0 && h.check == nil && !h.timer.Pending() {
		past := time.Duration((uint64(a.env.Now()) + a.greeting.Incarnation>>2) % uint64(h.interval))
		a.timers.Set(&h.timer, a.env.Now().Add(h.interval-past), a.checkHealth)
	}
}

func (a *Agent) checkHealth() {
	h, nodes := &a.health, slices.Sorted(maps.Keys(a.nodes))
	h.rounds++
	names, words := make([]string, len(nodes)), make([]string, len(nodes))
	for k, i := range nodes {
		if names[k] = a.nodes[i].name; a.nodes[i].isSick() {
			words[k] = "the node is sick"
		}
	}
	if h.check != nil {
		h.check(names, func(words []string) {
			a.hearHealth(nodes, words)
			a.timers.Set(&h.timer, a.env.Now().Add(h.interval), a.checkHealth)
		})
	} else if a.hearHealth(nodes, words); len(h.doubted) > 0 {
		a.checkHealthInTime()
	}
}

// hearHealth tells of every failure afresh, so that an admin's resume lasts only until the next.
func (a *Agent) hearHealth(nodes []int32, words []string) {
	h, failed, mended := &a.health, map[string][]int32{}, false
	for k, i := range nodes {
		if round, doubted := h.doubted[i]; words[k] != "" {
			h.doubted[i], failed[words[k]] = round, append(failed[words[k]], i)
		} else if doubted && round <= h.rounds {
			delete(h.doubted, i)
			mended = true
		}
	}
	h.unsaved = slices.DeleteFunc(h.unsaved, func(t *wire.Trouble) bool { return strings.HasPrefix(t.Reason, HealthFailed) })
	for _, said := range slices.Sorted(maps.Keys(failed)) {
		a.tellTrouble(failed[said], HealthFailed+said)
	}
	if mended {
		a.checkMachine(nil)
	}
}

// addUnhealthy adds to the answer to a test of the machine the nodes that have yet to pass their health check.
func (a *Agent) addUnhealthy(answer *wire.Checked) {
	if a.health.interval == 0 || answer.Trouble != "" && answer.Nodes == nil {
		return
	}
	for _, i := range slices.Sorted(maps.Keys(a.nodes)) {
		if _, doubted := a.health.doubted[i]; doubted || a.nodes[i].isSick() {
			answer.Trouble, answer.Nodes = cmp.Or(answer.Trouble, "it has not passed its health check"), append(answer.Nodes, i)
		}
	}
}
