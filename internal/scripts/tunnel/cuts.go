package tunnel

import (
	"context"
	"time"
)

// leastCut is how long a tunnel must have been broken for a script's failure to be put down to that.
const leastCut = time.Second

// A watched is a tunnel to or from a far piece, or a try at opening one.
type watched struct {
	far int32
	// apart returns for how long it has been broken, or zero.
	apart func() time.Duration
}

// watch has WatchCuts look at one until ctx ends.
func (e *End) watch(ctx context.Context, far int32, apart func() time.Duration) {
	w := &watched{far, apart}
	e.watched.Store(w, nil)
	context.AfterFunc(ctx, func() { e.watched.Delete(w) })
}

// watchSession returns the session. An idle one counts too, since the listening end cannot see the connections that a cut keeps from it.
func (e *End) watchSession(ctx context.Context, far int32, s *session) *session {
	e.watch(ctx, far, s.line.Apart)
	return s
}

// WatchCuts keeps telling of the far pieces whose tunnels are broken, and of what is owed, until the script ends.
func (e *End) WatchCuts(tell func(far int32)) {
	for sleep(e.running, leastCut/2) {
		e.debts.reviewAll()
		for key := range e.watched.Range {
			if w := key.(*watched); w.apart() >= leastCut {
				tell(w.far)
			}
		}
	}
}
