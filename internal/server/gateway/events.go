package gateway

import (
	"context"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/scheduling/history"
)

const (
	// Followers are woken no more often than each leastGap, and gapPerFollower for each of them, up to mostGap.
	leastGap       = 5 * time.Millisecond
	gapPerFollower = 50 * time.Microsecond
	mostGap        = 250 * time.Millisecond
	// quietAfter is when a follower that has had nothing gets an answer with no events, at the scheduler's next word.
	quietAfter = 750 * time.Millisecond
)

// isStream reports whether a request's answer goes on for as long as its client likes.
func isStream(r *http.Request) bool { return r.URL.Path == tuttiv1connect.SchedulerFollowProcedure }

// A feed has the scheduler's latest events for all followers. So the scheduler has one call to answer, however many or slow they are.
type feed struct {
	mu        sync.Mutex
	followers int
	// next is closed when latest is replaced. It is nil while nobody asks the scheduler.
	next   chan struct{}
	latest *history.RecentEvents
	// failure is why the scheduler gave none.
	failure error
}

// join returns a channel that is closed at the scheduler's next word.
func (g *Gateway) join() <-chan struct{} {
	f := &g.feed
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.followers++; f.next == nil {
		f.next = make(chan struct{})
		go g.fillFeed()
	}
	return f.next
}

func (f *feed) leave() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.followers--
}

func (f *feed) look() (latest *history.RecentEvents, next <-chan struct{}, failure error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.latest, f.next, f.failure
}

// pass wakes the followers, and counts them.
func (f *feed) pass(latest *history.RecentEvents, failure error) (followers int) {
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.next)
	f.latest, f.failure, f.next = latest, failure, make(chan struct{})
	if f.followers == 0 {
		f.latest, f.next = nil, nil
	}
	return f.followers
}

// fillFeed asks the scheduler for as long as anyone follows.
func (g *Gateway) fillFeed() {
	v := &visit{caller: pki.Identity{User: seekerName}}
	for last := uint64(math.MaxUint64); ; {
		var latest *history.RecentEvents
		var err error
		answers, _ := g.await(context.Background(), v, &g.lanes.lookups, seekerName, history.AwaitEvents{Last: last}) // Only its context could fail it.
		if answers == nil {
			err = overloaded(seekerName)
		} else if err = answers[0].err; err == nil {
			latest = answers[0].build().(*history.RecentEvents)
			last = latest.Last()
		}
		followers := g.feed.pass(latest, err)
		if followers == 0 {
			return
		}
		time.Sleep(min(leastGap+time.Duration(followers)*gapPerFollower, mostGap))
	}
}

func (s service) Events(ctx context.Context, r *tuttiv1.EventsRequest) (*tuttiv1.EventsResponse, error) {
	if err := checkIDs(r.Ids, endpoint.MaxListedIDs); err != nil {
		return nil, err
	}
	slices.Sort(r.Ids)
	return one[*tuttiv1.EventsResponse](ctx, s.Gateway, &s.lanes.events, "", r)
}

func (s service) Follow(ctx context.Context, r *tuttiv1.EventsRequest, stream tuttiv1connect.SchedulerFollowServerStream) error {
	page, err := briefly(ctx, s.Events, r)
	if err != nil {
		return err
	} else if err := stream.Send(page); err != nil || page.Position == "" {
		return err
	}
	next := s.join()
	defer s.feed.leave()
	for sent := time.Now(); ; {
		if !page.More {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-next:
			}
		}
		request := &tuttiv1.EventsRequest{After: page.Position, User: r.User, Ids: r.Ids}
		if page, next, err = s.nextPage(ctx, request); err != nil {
			return err
		}
		if len(page.Events) > 0 || time.Since(sent) >= quietAfter {
			if err := visitOf(ctx).refusal(); err != nil {
				return err
			} else if err := stream.Send(page); err != nil {
				return err
			}
			sent = time.Now()
		}
	}
}

// nextPage takes a follower's events from the feed, or from the scheduler if it has fallen behind that.
func (s service) nextPage(ctx context.Context, r *tuttiv1.EventsRequest) (page *tuttiv1.EventsResponse, next <-chan struct{}, err error) {
	latest, next, failure := s.feed.look()
	if latest != nil {
		page = latest.Read(r)
	} else if failure != nil {
		return nil, nil, connect.NewError(connect.CodeUnavailable, failure.Error())
	}
	if page == nil {
		page, err = briefly(ctx, s.Events, r)
	}
	return page, next, err
}
