package history

import (
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/text/units"
)

const (
	eventTable = 'F'
	// EventHeadKey names the row that says how far the events have come.
	EventHeadKey = core.Key(eventTable)

	// pageEvents bounds the events in one row.
	pageEvents = 512
	// longestKept bounds how long events are kept, where finished jobs are kept for longer.
	longestKept = 30 * units.Day
	// expiryPages is how many rows one batch removes.
	expiryPages = 4096
)

// An EventLog numbers the changes to a scheduler's jobs, and serves them to readers.
//
// The invariants:
//  1. An event is saved in the batch that makes its change, so a failover loses and repeats none.
//  2. Within an epoch, a number always means the same event. Data that has gone back gets a new epoch.
//  3. The pages on disk have exactly the numbers above the head's Expired, and up to its Last.
type EventLog struct {
	env    core.SchedulerEnv
	timers *timers.Queue
	keep   time.Duration
	// head is nil until it is first needed.
	head *rows.EventHead
	// open has the events of the present batch.
	open     []*tuttiv1.JobEvent
	recent   []*rows.EventPage
	expiring bool

	// waiting has the calls that the next event answers, or else idle.
	waiting []*core.Call
	idle    timers.Timer
	// line has the calls that wait for their turn at the disk, where readers are.
	line    []*core.Call
	readers int
}

// NewEventLog does not use env. Keep is the site's, or zero.
func NewEventLog(env core.SchedulerEnv, queue *timers.Queue, keep time.Duration) *EventLog {
	if keep == 0 || keep > longestKept {
		keep = longestKept
	}
	return &EventLog{env: env, timers: queue, keep: keep}
}

// A page is keyed by its last number.
func pageKey(last uint64) core.Key { return core.NumberKey(eventTable, last) }

func lastOf(page *rows.EventPage) uint64 { return page.Events[len(page.Events)-1].Number }

func (l *EventLog) load() *rows.EventHead {
	if l.head == nil {
		l.head = &rows.EventHead{}
		if l.env.Get(EventHeadKey, l.head); l.head.Epoch == 0 {
			l.BeginEpoch()
		}
	}
	return l.head
}

// BeginEpoch makes every position that has been given out useless, since later events may have been lost.
func (l *EventLog) BeginEpoch() {
	now := l.env.Now()
	l.load().Epoch = uint32(now^now>>32) | 1
	l.env.Put(EventHeadKey, l.head)
}

// RestoreEventHead returns what the row at EventHeadKey becomes in a restore. The first leader then begins an epoch.
func RestoreEventHead(value []byte) ([]byte, error) {
	head := &rows.EventHead{}
	if err := proto.Unmarshal(value, head); err != nil {
		return nil, err
	}
	head.Epoch = 0
	return proto.Marshal(head)
}

// Add takes an event, which must not be changed afterwards.
func (l *EventLog) Add(event *tuttiv1.JobEvent) {
	event.Number = l.load().Last + uint64(len(l.open)) + 1
	if l.open = append(l.open, event); len(l.open) == pageEvents {
		l.savePage()
	}
}

// EndBatch must be the last thing that a scheduler does in each batch.
func (l *EventLog) EndBatch() {
	if len(l.open) == 0 {
		return
	}
	l.savePage()
	if l.env.Now().Sub(core.Time(l.head.Oldest)) > l.keep+l.keep/8 {
		l.Expire()
	}
}

func (l *EventLog) savePage() {
	page := &rows.EventPage{Events: l.open, Saved: int64(l.env.Now())}
	if l.head.Last == l.head.Expired {
		l.head.Oldest = page.Saved
	}
	l.open, l.head.Last = nil, lastOf(page)
	l.env.Put(pageKey(l.head.Last), page)
	l.env.Put(EventHeadKey, l.head)
	for l.recent = append(l.recent, page); l.head.Last-lastOf(l.recent[0]) >= recentEvents; {
		l.recent = l.recent[1:]
	}
	l.answerWaiting()
}

// Expire begins to remove the events that have been kept for long enough.
func (l *EventLog) Expire() {
	if l.expiring || l.env.Guessing() {
		return
	}
	head, cutoff := l.load(), int64(l.env.Now().Add(-l.keep))
	if head.Last == head.Expired || head.Oldest >= cutoff {
		return
	}
	var old []uint64
	from, oldest := pageKey(head.Expired+1), head.Oldest
	l.expiring = true
	l.env.Browse(func(archive core.Archive) {
		// What a failure leaves is found the next time.
		_ = archive.Scan(from, core.NumberKey(eventTable+1), func(key, value []byte) bool {
			page := &rows.EventPageTime{}
			if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(value, page) != nil {
				return false
			}
			if oldest = page.Saved; oldest < cutoff {
				old = append(old, core.Key(key).Number())
			}
			return oldest < cutoff && len(old) < expiryPages
		})
	}, func() {
		for _, last := range old {
			l.env.Delete(pageKey(last))
			head.Expired = last
		}
		head.Oldest, l.expiring = oldest, false
		l.env.Put(EventHeadKey, head)
		if len(old) == expiryPages {
			l.Expire()
		}
	})
}
