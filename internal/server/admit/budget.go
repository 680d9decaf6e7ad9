package admit

import "sync"

// A Budget bounds the memory that requests in progress take. A user may have half
// of what others have left free, so the busiest is refused first, and there is
// room for a small request until very many users are busy.
type Budget struct {
	mu   sync.Mutex
	free int64
	used map[string]int64
}

// NewBudget returns a budget of total bytes.
func NewBudget(total int64) *Budget { return &Budget{free: total, used: map[string]int64{}} }

// Claim reports whether the user may have size more bytes, until Return.
func (b *Budget) Claim(user string, size int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used[user]+size > b.free-size {
		return false
	}
	b.free -= size
	b.used[user] += size
	return true
}

// Charge is Claim for memory that cannot be refused.
func (b *Budget) Charge(user string, size int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free -= size
	b.used[user] += size
}

// Overdrawn reports whether the user has more than Claim would now grant.
func (b *Budget) Overdrawn(user string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.used[user] > max(b.free, 0)
}

// Return gives back what Claim granted, or Charge took.
func (b *Budget) Return(user string, size int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.free += size
	b.used[user] -= size
	if b.used[user] == 0 {
		delete(b.used, user)
	}
}
