package admit

import (
	"context"
	"slices"
	"sync"
)

// A Pool bounds how many goroutines compute for callers at once, so that the rest of the process keeps its threads.
// A user may have half of its workers, and a free one goes to the waiting user who has the fewest.
type Pool struct {
	size int

	mu      sync.Mutex
	busy    int
	running map[string]int
	// turns has each user who waits, and waiting their tasks, oldest first.
	turns   []string
	waiting map[string][]chan struct{}
}

// NewPool returns a pool of at least two workers.
func NewPool(size int) *Pool {
	return &Pool{size: max(size, 2), running: map[string]int{}, waiting: map[string][]chan struct{}{}}
}

// Run calls work, on this goroutine, in the user's turn. It reports false if ctx has ended first.
func (p *Pool) Run(ctx context.Context, user string, work func()) bool {
	granted := p.join(user)
	defer p.leave(user, granted)
	select {
	case <-ctx.Done():
		return false
	case <-granted:
		work()
		return true
	}
}

func (p *Pool) join(user string) chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	granted := make(chan struct{})
	if p.waiting[user] = append(p.waiting[user], granted); len(p.waiting[user]) == 1 {
		p.turns = append(p.turns, user)
	}
	p.grant()
	return granted
}

func (p *Pool) leave(user string, granted chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	select {
	case <-granted:
		p.busy--
		if p.running[user]--; p.running[user] == 0 {
			delete(p.running, user)
		}
		p.grant()
	default:
		p.remove(user, slices.Index(p.waiting[user], granted))
	}
}

// grant gives out a worker, if it can. Each join or leave makes room for at most one more.
func (p *Pool) grant() {
	if p.busy == p.size || len(p.turns) == 0 {
		return
	}
	user := slices.MinFunc(p.turns, func(a, b string) int { return p.running[a] - p.running[b] })
	if p.running[user] < p.size/2 {
		p.busy++
		p.running[user]++
		close(p.waiting[user][0])
		p.remove(user, 0)
	}
}

// remove takes out one of a user's waiting tasks. If that was the first, the rest go to the back of the turns.
func (p *Pool) remove(user string, i int) {
	left := slices.Delete(p.waiting[user], i, i+1)
	if p.waiting[user] = left; i > 0 {
		return
	}
	p.turns = slices.DeleteFunc(p.turns, func(each string) bool { return each == user })
	if len(left) > 0 {
		p.turns = append(p.turns, user)
	} else {
		delete(p.waiting, user)
	}
}
