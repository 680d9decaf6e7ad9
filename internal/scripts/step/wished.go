package step

import (
	"sync"

	"tutti/internal/contract/wire"
)

// Wished keeps the most that has been asked for. It is safe for concurrent use.
type Wished struct {
	mu   sync.Mutex
	most wire.Wish
}

// Add takes one wish.
func (w *Wished) Add(wish wire.Wish) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.most = max(w.most, wish)
}

// Most returns the greatest so far.
func (w *Wished) Most() wire.Wish {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.most
}
