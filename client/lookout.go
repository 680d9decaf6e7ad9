package client

import (
	"sync"
	"time"
)

// A lookout watches for one replica to lead, for as long as any call wants to know.
// However many calls are stalled, it asks once at a time and wakes none in vain.
type lookout struct {
	mu       sync.Mutex
	watchers map[*func()]bool
	// probing is set while the goroutine that asks is running.
	probing bool
}

// watch calls found once leads reports true, unless stop is called first.
func (l *lookout) watch(leads func() bool, found func()) (stop func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.probing {
		l.probing, l.watchers = true, map[*func()]bool{}
		go l.probe(leads)
	}
	l.watchers[&found] = true
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.watchers, &found)
	}
}

func (l *lookout) probe(leads func() bool) {
	for {
		found := leads()
		if !found {
			time.Sleep(probeGap)
		}
		if l.settle(found) {
			return
		}
	}
}

// settle reports whether the watch is over, and tells the watchers if it succeeded.
func (l *lookout) settle(found bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !found && len(l.watchers) > 0 {
		return false
	}
	for watcher := range l.watchers {
		(*watcher)()
	}
	l.probing, l.watchers = false, nil
	return true
}
