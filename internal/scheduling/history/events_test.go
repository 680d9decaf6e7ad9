package history

import (
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"

	"google.golang.org/protobuf/proto"
)

// A logRig is a scheduler that has only events.
type logRig struct {
	core.Scheduler
	*testing.T
	env    *coretest.Env
	timers timers.Queue
	log    *EventLog
	keep   time.Duration
}

func newLogRig(t *testing.T, keep time.Duration) *logRig {
	r := &logRig{T: t, env: coretest.NewEnv(core.TimeOf(1e9)), keep: keep}
	r.failOver()
	return r
}

func (r *logRig) failOver() { r.log = NewEventLog(r.env, &r.timers, r.keep) }

func (r *logRig) Advance() core.Time {
	r.timers.Run(r.env.Now())
	r.log.EndBatch()
	return r.timers.Next()
}

func (r *logRig) Serve(call *core.Call) {
	if await, ok := call.Request.(AwaitEvents); ok {
		r.log.Await(call, await)
	} else {
		r.log.Serve(call, call.Request.(*tuttiv1.EventsRequest))
	}
}

// add saves one batch. Ann has every thousandth event.
func (r *logRig) add(count int) {
	for i := range count {
		event := &tuttiv1.JobEvent{Id: uint64(i), User: "joanna"}
		if i%1000 == 0 {
			event.User = "ann"
		}
		r.log.Add(event)
	}
	r.env.Settle(r)
}

func (r *logRig) pass(d time.Duration) {
	r.env.Time = r.env.Time.Add(d)
	r.env.Settle(r)
}

// read returns the numbers of all the events after a position, and the position after them.
func (r *logRig) read(request *tuttiv1.EventsRequest) (numbers []uint64, position string, _ error) {
	for {
		answer := coretest.Call(r, "ann", request)
		if r.env.Settle(r); answer.Err != nil {
			return nil, "", answer.Err
		}
		page := answer.Response.(*tuttiv1.EventsResponse)
		for _, event := range page.Events {
			numbers = append(numbers, event.Number)
		}
		if request.After = page.Position; !page.More {
			return numbers, page.Position, nil
		}
	}
}

func (r *logRig) expect(request *tuttiv1.EventsRequest, first, step, last uint64) (position string) {
	r.Helper()
	var want []uint64
	for n := first; n <= last; n += step {
		want = append(want, n)
	}
	got, position, err := r.read(request)
	if err != nil || !slices.Equal(got, want) {
		r.Fatalf("got %d events and %v, want the %d from %d to %d", len(got), err, len(want), first, last)
	}
	return position
}

func (r *logRig) expectRefusal(position string, code connect.Code, words string) {
	r.Helper()
	if _, _, err := r.read(&tuttiv1.EventsRequest{After: position}); connect.CodeOf(err) != code || !strings.Contains(err.Error(), words) {
		r.Fatalf("the position %q got %v, want %v and %q", position, err, code, words)
	}
}

func TestAReaderResumesAnywhereFromMemoryOrDisk(t *testing.T) {
	r := newLogRig(t, 0)
	const count = recentEvents + 5000
	r.add(count)
	for range 2 {
		epoch, _, _ := strings.Cut(r.expect(&tuttiv1.EventsRequest{}, 1, 1, count), "-")
		r.expect(&tuttiv1.EventsRequest{After: epoch + "-512"}, 513, 1, count)
		r.expect(&tuttiv1.EventsRequest{After: epoch + "-30001"}, 30002, 1, count)
		r.expect(&tuttiv1.EventsRequest{User: "ann"}, 1, 1000, count)
		r.expect(&tuttiv1.EventsRequest{Ids: []uint64{6, 36006}}, 7, 36000, count)
		r.failOver()
	}
	now := r.expect(&tuttiv1.EventsRequest{After: PositionNow}, 1, 1, 0)
	r.add(3)
	r.expect(&tuttiv1.EventsRequest{After: now}, count+1, 1, count+3)
}

func TestManyReadersTakeTurnsAtTheDisk(t *testing.T) {
	r := newLogRig(t, 0)
	r.add(10)
	r.failOver()
	var answers []*coretest.Answer
	for range 5 * mostReaders {
		answers = append(answers, coretest.Call(r, "ann", &tuttiv1.EventsRequest{}))
	}
	if r.log.readers != mostReaders {
		t.Errorf("%d are reading at once", r.log.readers)
	}
	r.env.Settle(r)
	for _, a := range answers {
		if page, _ := a.Response.(*tuttiv1.EventsResponse); len(page.GetEvents()) != 10 {
			t.Fatalf("a reader got %+v", a)
		}
	}
}

func TestAPositionIsRefusedOnlyOnceLaterEventsHaveExpired(t *testing.T) {
	r := newLogRig(t, time.Hour)
	r.add(5)
	early := r.expect(&tuttiv1.EventsRequest{}, 1, 1, 5)
	r.add(5)
	late := r.expect(&tuttiv1.EventsRequest{After: early}, 6, 1, 10)
	r.pass(50 * time.Minute)
	r.add(5)
	r.expect(&tuttiv1.EventsRequest{}, 1, 1, 15)
	r.pass(50 * time.Minute)
	r.add(5)
	r.expectRefusal(early, connect.CodeOutOfRange, "too old")
	r.expect(&tuttiv1.EventsRequest{After: late}, 11, 1, 20)
	r.expect(&tuttiv1.EventsRequest{}, 11, 1, 20)
	if len(r.env.Rows) != 3 {
		t.Errorf("%d rows are left, want the head and two pages", len(r.env.Rows))
	}
}

func TestAPositionFromBeforeARestoreIsRefusedEvenOnceItsNumberIsReached(t *testing.T) {
	r := newLogRig(t, 0)
	r.add(5)
	backup, _ := proto.Marshal(r.env.Rows[EventHeadKey])
	r.add(5)
	before := r.expect(&tuttiv1.EventsRequest{}, 1, 1, 10)

	restored, err := RestoreEventHead(backup)
	head := &rows.EventHead{}
	if err != nil || proto.Unmarshal(restored, head) != nil {
		t.Fatal(err)
	}
	r.env.Rows[EventHeadKey] = head
	r.env.Delete(pageKey(10))
	r.pass(time.Minute)
	r.failOver()
	r.add(20)
	r.expectRefusal(before, connect.CodeOutOfRange, "before a restore")
	r.expect(&tuttiv1.EventsRequest{}, 1, 1, 25)
	r.expectRefusal("yesterday", connect.CodeInvalidArgument, "not one that an event gave")
}

func TestADriversWaitEndsWithAnEventOrAfterAWhile(t *testing.T) {
	r := newLogRig(t, 0)
	idle := coretest.Call(r, "", AwaitEvents{})
	if r.pass(idleAnswer / 2); idle.Done {
		t.Error("it was answered with no event")
	}
	if r.pass(idleAnswer / 2); !idle.Done {
		t.Error("it was not told that the leader is alive")
	}
	woken := coretest.Call(r, "", AwaitEvents{})
	if r.add(2); !woken.Done || len(woken.Response.(*RecentEvents).Read(&tuttiv1.EventsRequest{}).Events) != 2 {
		t.Errorf("it got %+v", woken)
	}
}
