// Package tunnel carries TCP connections between the pieces of a workflow that are at different sites.
//
// A script's machine has a port for each far piece. The first connection to it has the job's home ask that piece's
// machine to meet, on a tether. Each connection is then a yamux stream, and can lead only to that piece's own port.
package tunnel

import (
	"context"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tutti/internal/contract/tether"
	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

const (
	// mostConnections bounds those of one piece, in and out.
	mostConnections = 4096
	// linger is how long a completed script's last bytes wait for a far piece that is out of reach, beyond the longest that it can run.
	linger = time.Hour
	// shortLinger is all that those of any other have, whose partners are being stopped, beyond its grace if it feeds them.
	shortLinger = 20 * time.Second
)

// Boards gives the ways to a cluster's replicas.
type Boards func(*wire.Passage) []tether.Dialer

// An End has the tunnels of one script.
type End struct {
	boards Boards
	// job is the home's id, and partner that home's number here.
	job            uint64
	partner, piece int32
	pieces         int
	word           string
	limit          time.Duration
	// own is the one address to which far pieces are connected.
	own string
	// service marks a script that is stopped once the others have ended.
	service bool
	// feeds is its task's, and grace is zero unless that is set.
	feeds bool
	grace time.Duration
	// patience is earliness, but for tests.
	patience time.Duration
	debts    *debts

	// running ends with the script, and life once its last bytes have gone.
	running, life     context.Context
	stop, finish      context.CancelFunc
	places, memory    *semaphore.Weighted
	keeping, dialling *semaphore.Weighted

	completed atomic.Bool
	// mouths counts the ports that may still have connections to take.
	mouths sync.WaitGroup
	// watched is a set of *watched.
	watched sync.Map

	mu sync.Mutex
	// visitors has the latest tunnel from each far piece.
	visitors map[int32]visitor
	sessions map[*session]bool
}

// NewEnd returns one that has no ports yet.
func NewEnd(order *wire.StartShare, boards Boards, record Record) *End {
	task, meeting := order.Task, order.Setting.Meeting
	e := &End{
		boards: boards, job: task.HomeJob, partner: task.Home, piece: task.Piece, pieces: len(meeting.Sites), word: meeting.Rendezvous,
		limit: time.Duration(max(task.Limit, task.Longest)), service: task.Service, patience: earliness,
		debts:  &debts{record: record, open: map[*debt]bool{}, owed: map[int32]int{}},
		own:    net.JoinHostPort(order.Setting.Host, strconv.Itoa(jobenv.Port(order, int(task.Piece)))),
		places: semaphore.NewWeighted(mostConnections), memory: semaphore.NewWeighted(mostGrowth), keeping: semaphore.NewWeighted(mostKept),
		dialling: semaphore.NewWeighted(1), visitors: map[int32]visitor{}, sessions: map[*session]bool{},
	}
	if e.feeds = task.Feeds; e.feeds {
		e.grace = time.Duration(task.GetGrace())
	}
	if e.job == 0 {
		e.job = order.Job
	}
	e.life, e.finish = context.WithCancel(context.Background())
	e.running, e.stop = context.WithCancel(e.life)
	return e
}

// Completed reports whether a script has come to its own good end, so that its partners go on.
func Completed(state *wire.ShareState) bool {
	return state.GetPhase() == wire.ShareState_PHASE_ENDED && state.Outcome == wire.Outcome_OUTCOME_COMPLETED && !state.Killed
}

// Follow takes a state of the script's. A service that feeds others has completed when it is stopped at its workflow's end.
func (e *End) Follow(state *wire.ShareState) {
	e.completed.Store(Completed(state) || e.feeds && state.GetOutcome() == wire.Outcome_OUTCOME_COMPLETED)
}

// Count follows the script's end. It returns once the record has all that is owed, and waits for no far piece.
func (e *End) Count() {
	e.stop()
	e.mouths.Wait()
	e.debts.count()
}

// Close follows the script's end. It returns once the far pieces have all that the script wrote, have ended, or have long been out of reach.
func (e *End) Close() {
	defer e.finish()
	if e.completed.Load() {
		go e.giveUpIfAlone()
	} else {
		defer time.AfterFunc(shortLinger+e.grace, e.finish).Stop()
	}
	e.Count()
	if e.places.Acquire(e.life, mostConnections) != nil {
		return
	}
	var answered sync.WaitGroup
	e.mu.Lock()
	for s := range e.sessions {
		answered.Go(s.leave)
	}
	e.mu.Unlock()
	answered.Wait()
}

func (e *End) giveUpIfAlone() {
	defer e.finish()
	for heard := time.Now(); time.Since(heard) < e.limit+linger && sleep(e.life, time.Second); {
		if e.inTouch() {
			heard = time.Now()
		}
	}
}

// inTouch reports whether any tunnel is open, and not broken.
func (e *End) inTouch() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	for s := range e.sessions {
		if s.line.Apart() == 0 {
			return true
		}
	}
	return false
}

// hail returns the ways to a board, at which the job's home will ask a far piece's machine to meet.
func (e *End) hail(from, to int32, token string, again bool) []tether.Dialer {
	hail := &wire.Hail{Job: e.job, Word: e.word, From: from, To: to, Again: again}
	return e.boards(&wire.Passage{Token: token, Abroad: true, Partner: e.partner, Hail: hail})
}

// PassageOf returns the call by which a node answers a visit.
func PassageOf(visit *wire.Visit) *wire.Passage {
	return &wire.Passage{Token: visit.Token, Abroad: visit.Abroad, Partner: visit.Partner}
}

// rest waits a tenth of the time since some tries began, within bounds, and reports whether ctx has lasted.
func rest(ctx context.Context, since time.Time) bool {
	return sleep(ctx, min(max(time.Since(since)/10, 10*time.Millisecond), time.Second))
}

func sleep(ctx context.Context, length time.Duration) (lasted bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(length):
		return true
	}
}
