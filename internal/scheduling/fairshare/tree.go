// Package fairshare ranks a cluster's queue: by admin priority, then by usage
// for each unit of weight over a tree of accounts and users, then by submit time.
package fairshare

import (
	"math"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
)

// A Tree holds usage and queued items. T is the items' payload.
type Tree[T any] struct {
	root      Node[T]
	accounts  map[string]*Node[T]
	members   map[[2]string]*Node[T]
	config    map[string]site.Account
	nodes     []*Node[T]
	halfLife  time.Duration
	decayedAt core.Time
	// priorities counts the items, and era the walks that have been detached.
	priorities map[int64]int
	era        uint64
	// work is the cost of the items of each priority.
	work map[int64]int64
}

// noSlot is the slot of a node with no items below it.
const noSlot = -1

// A Node is an account, or a member: one user under one account. A user who
// names no account is a member at the top of the tree.
type Node[T any] struct {
	// What a walk reads comes first, so that it lies together.
	weight float64
	// Usage is in node-seconds, and includes everything below the node. Past
	// usage decays. Running usage is that of running jobs, in full.
	past    float64
	running int64
	queued  charge
	// waived is the cost of a member's first deferred item.
	waived int64

	// A member has items, in its own order. An account has the nodes below it
	// that have any. slot is the node's index among its parent's.
	queue  queue[T]
	active contenders[T]
	slot   int

	tree   *Tree[T]
	parent *Node[T]
	// Account is the account itself, or the one that a member is under.
	Account string
	// User is empty for an account.
	User string
	// byLength divides what a member has queued, and waiting counts those items that are not held.
	byLength byLength
	waiting  int32
}

// NewTree returns an empty tree.
func NewTree[T any](accounts []site.Account, halfLife time.Duration) *Tree[T] {
	t := &Tree[T]{
		priorities: map[int64]int{},
		work:       map[int64]int64{},
		accounts:   map[string]*Node[T]{},
		members:    map[[2]string]*Node[T]{},
		config:     map[string]site.Account{},
		halfLife:   halfLife,
	}
	t.root.tree = t
	for _, account := range accounts {
		t.config[account.Name] = account
	}
	return t
}

// Member returns a user's node under an account, and makes it if it is new.
func (t *Tree[T]) Member(account, user string) *Node[T] {
	key := [2]string{account, user}
	member := t.members[key]
	if member == nil {
		member = t.grow(t.account(account), account, user, t.config[account].Users[user])
		t.members[key] = member
	}
	return member
}

func (t *Tree[T]) account(name string) *Node[T] {
	if name == "" {
		return &t.root
	}
	node := t.accounts[name]
	if node == nil {
		config := t.config[name]
		node = t.grow(t.account(config.Parent), name, "", config.Shares)
		t.accounts[name] = node
	}
	return node
}

func (t *Tree[T]) grow(parent *Node[T], account, user string, weight float64) *Node[T] {
	if weight == 0 {
		weight = 1
	}
	node := &Node[T]{Account: account, User: user, tree: t, parent: parent, weight: weight, slot: noSlot}
	t.nodes = append(t.nodes, node)
	return node
}

// DecayStep is how often usage decays, which keeps it within 1% of its true value.
// Between steps, ranks change only when jobs do.
func (t *Tree[T]) DecayStep() time.Duration { return min(t.halfLife/100, time.Minute) }

// Decay brings past usage up to date.
func (t *Tree[T]) Decay(now core.Time) {
	if now.Sub(t.decayedAt) < t.DecayStep() {
		return
	}
	factor := t.Factor(t.decayedAt, now)
	for _, node := range t.nodes {
		node.past *= factor
	}
	t.root.rerankBelow()
	t.decayedAt = now
}

// Factor returns the part of some usage that is left at a later time.
func (t *Tree[T]) Factor(from, to core.Time) float64 {
	return Left(to.Sub(from), t.halfLife)
}

// Left returns the part of some usage that is left at an age.
func Left(age, halfLife time.Duration) float64 { return math.Exp2(-float64(age) / float64(halfLife)) }

// HalfLife is the time in which past usage halves.
func (t *Tree[T]) HalfLife() time.Duration { return t.halfLife }

// Past returns a member's past usage, and the time to which it has decayed.
func (t *Tree[T]) Past(member *Node[T]) (float64, core.Time) { return member.past, t.decayedAt }

// Restore gives a new member the usage that Past returned, less what it has lost since by the half-life of that time. Call Decay first.
func (t *Tree[T]) Restore(member *Node[T], past float64, at core.Time, halfLife time.Duration) {
	member.Spend(past * Left(t.decayedAt.Sub(at), halfLife))
}

// AddRunning counts a running job's whole cost against a member. A negative cost
// gives it back.
func (n *Node[T]) AddRunning(cost int64) {
	for above := n; above != nil; above = above.parent {
		above.running += cost
	}
	n.rerank()
}

// Spend adds node-seconds that were really used.
func (n *Node[T]) Spend(used float64) {
	for above := n; above != nil; above = above.parent {
		above.past += used
	}
	n.rerank()
}

func (n *Node[T]) usage() float64 { return n.past + float64(n.running) }

// Cost returns the node-seconds that a job counts for until it ends.
func Cost[N int | int32 | float64](nodes N, limit time.Duration) int64 {
	return int64(math.Ceil(float64(nodes) * math.Ceil(limit.Seconds())))
}
