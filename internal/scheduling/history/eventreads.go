package history

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

const (
	// recentEvents is how many a leader keeps in memory.
	recentEvents = 1 << 15
	// An answer ends with the page that takes it past answerEvents, or past searchedEvents that were looked at.
	answerEvents   = 2000
	searchedEvents = 100_000
	// mostReaders bounds the answers that are read from the disk at once.
	mostReaders = 2
	// idleAnswer is how long an AwaitEvents waits when nothing happens.
	idleAnswer = 500 * time.Millisecond
)

// PositionNow asks for the events that are yet to come.
const PositionNow = "now"

// AwaitEvents is a driver's request for RecentEvents. It waits a while for one whose number is above Last.
type AwaitEvents struct {
	*tuttiv1.EventsRequest
	Last uint64
}

// RecentEvents is the end of a log at one moment. Any goroutine may read it.
type RecentEvents struct {
	*tuttiv1.EventsResponse
	epoch         string
	expired, last uint64
	pages         []*rows.EventPage
}

// Last returns the number of the latest event.
func (r *RecentEvents) Last() uint64 { return r.last }

func (l *EventLog) snapshot() *RecentEvents {
	head := l.load()
	return &RecentEvents{epoch: strconv.FormatUint(uint64(head.Epoch), 36), expired: head.Expired, last: head.Last, pages: l.recent}
}

// Await answers an AwaitEvents.
func (l *EventLog) Await(call *core.Call, request AwaitEvents) {
	l.waiting = append(l.waiting, call)
	if request.Last != l.load().Last {
		l.answerWaiting()
	} else if !l.idle.Pending() {
		l.timers.Set(&l.idle, l.env.Now().Add(idleAnswer), l.answerWaiting)
	}
}

func (l *EventLog) answerWaiting() {
	for _, call := range l.waiting {
		l.env.Reply(call, l.snapshot(), nil)
	}
	l.waiting = nil
	l.timers.Stop(&l.idle)
}

// Serve answers an EventsRequest.
func (l *EventLog) Serve(call *core.Call, request *tuttiv1.EventsRequest) {
	recent := l.snapshot()
	switch after, err := recent.numberAt(request.After); {
	case err != nil:
		l.env.Reply(call, nil, err)
	case recent.reaches(after):
		l.env.ReplyLater(call, func() proto.Message { return recent.read(request, after) })
	case l.readers == mostReaders:
		l.line = append(l.line, call)
	default:
		l.readOld(call, recent.newReading(request, after))
	}
}

func (l *EventLog) readOld(call *core.Call, r *reading) {
	var err error
	l.readers++
	l.env.Browse(func(archive core.Archive) { err = r.search(archive) }, func() {
		switch l.readers--; {
		case err != nil:
			l.env.Reply(call, nil, cannotRead(err))
		case r.overtaken:
			l.line = append(l.line, call)
		default:
			l.env.Reply(call, r.response(), nil)
		}
		for len(l.line) > 0 && l.readers < mostReaders {
			next := l.line[0]
			l.line[0], l.line = nil, l.line[1:]
			l.Serve(next, next.Request.(*tuttiv1.EventsRequest))
		}
	})
}

// numberAt returns how many events come before a position, or says why it is of no use.
func (r *RecentEvents) numberAt(position string) (uint64, error) {
	switch position {
	case "":
		return r.expired, nil
	case PositionNow:
		return r.last, nil
	}
	epoch, digits, _ := strings.Cut(position, "-")
	number, err := strconv.ParseUint(digits, 10, 64)
	switch {
	case err != nil:
		return 0, connect.NewError(connect.CodeInvalidArgument, "the cursor is not one that an event gave")
	case epoch != r.epoch || number > r.last:
		return 0, connect.NewError(connect.CodeOutOfRange, "the cursor is from before a restore, or from another site, so what has happened since it cannot be told")
	case number < r.expired:
		return 0, connect.NewError(connect.CodeOutOfRange, "the cursor is too old: some of the events that followed it are no longer kept")
	}
	return number, nil
}

func (r *RecentEvents) reaches(after uint64) bool {
	return after == r.last || len(r.pages) > 0 && r.pages[0].Events[0].Number <= after+1
}

// Read answers a request as the scheduler would have at that moment, or returns nil if that takes more than these events.
func (r *RecentEvents) Read(request *tuttiv1.EventsRequest) *tuttiv1.EventsResponse {
	if after, err := r.numberAt(request.After); err == nil && r.reaches(after) {
		return r.read(request, after)
	}
	return nil
}

func (r *RecentEvents) read(request *tuttiv1.EventsRequest, after uint64) *tuttiv1.EventsResponse {
	reading := r.newReading(request, after)
	for _, page := range r.pages[sort.Search(len(r.pages), func(i int) bool { return lastOf(r.pages[i]) > after }):] {
		if reading.take(page); reading.full() {
			break
		}
	}
	return reading.response()
}

// A reading makes one answer. It has looked at the numbers above after, and up to at.
type reading struct {
	request         *tuttiv1.EventsRequest
	epoch           string
	after, at, last uint64
	events          []*tuttiv1.JobEvent
	// overtaken is set if events had expired by the time that the disk was read.
	overtaken bool
}

func (r *RecentEvents) newReading(request *tuttiv1.EventsRequest, after uint64) *reading {
	return &reading{request: request, epoch: r.epoch, after: after, at: after, last: r.last}
}

func (r *reading) full() bool { return len(r.events) >= answerEvents || r.at-r.after >= searchedEvents }

func (r *reading) take(page *rows.EventPage) {
	for _, event := range page.Events {
		if event.Number > r.at && r.wants(event) {
			r.events = append(r.events, event)
		}
	}
	r.at = lastOf(page)
}

// wants needs the request's ids to be in order.
func (r *reading) wants(event *tuttiv1.JobEvent) bool {
	named := func(id uint64) bool {
		_, found := slices.BinarySearch(r.request.Ids, id)
		return found
	}
	return (r.request.User == "" || r.request.User == event.User) &&
		(len(r.request.Ids) == 0 || named(event.Id) || event.ArrayId != 0 && named(event.ArrayId))
}

func (r *reading) search(archive core.Archive) (failure error) {
	head := &rows.EventHead{}
	if failure = find(archive, EventHeadKey, head); failure != nil || r.after < head.Expired {
		r.overtaken = true
		return failure
	}
	user := []byte(r.request.User)
	err := archive.Scan(pageKey(r.after+1), pageKey(r.last+1), func(key, value []byte) bool {
		if page := (&rows.EventPage{}); !bytes.Contains(value, user) {
			r.at = core.Key(key).Number()
		} else if failure = proto.Unmarshal(value, page); failure == nil {
			r.take(page)
		}
		return failure == nil && !r.full()
	})
	return cmp.Or(err, failure)
}

func (r *reading) response() *tuttiv1.EventsResponse {
	return &tuttiv1.EventsResponse{Events: r.events, Epoch: r.epoch, Position: r.epoch + "-" + strconv.FormatUint(r.at, 10), More: r.at < r.last}
}
