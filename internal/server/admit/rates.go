package admit

import (
	"sync"

	"golang.org/x/time/rate"
)

// Rates counts each user's requests over time. The zero value is ready for use, by
// several goroutines. It grows only with the credentials that have been issued.
type Rates struct{ buckets sync.Map }

type bucket struct {
	user      string
	perSecond int
}

// Allow reports whether a user may make one more request. A second's worth may come at once.
func (r *Rates) Allow(user string, perSecond int) bool {
	key := bucket{user, perSecond}
	limiter, ok := r.buckets.Load(key)
	if !ok {
		limiter, _ = r.buckets.LoadOrStore(key, rate.NewLimiter(rate.Limit(perSecond), perSecond))
	}
	return limiter.(*rate.Limiter).Allow()
}
