package lobby

import (
	"cmp"
	"fmt"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/text/units"
)

// A notice is saved with its event, and removed only once it has been delivered. So a new leader may repeat one, but loses none.
// They stay on disk, since a program that fails for a day can leave a million. Those that have failed queue and run apart, and delay no other.

const (
	noticeTable = 'Q'
	// noticesAtOnce bounds the runs of the site's program for first tries, and repeatsAtOnce those for later ones.
	noticesAtOnce = 8
	repeatsAtOnce = 4
	// A notice that has failed is tried again after noticeRest, until it is noticeLife old.
	noticeRest = 30 * time.Second
	noticeLife = 3 * units.Day
)

// A Deliverer runs the site's program for a notice. It calls done as part of a batch, with what the program has said if it failed.
type Deliverer func(notice *rows.Notice, done func(failure string))

type outbox struct {
	deliver Deliverer
	// fresh and failed are nil unless the site has a program.
	fresh, failed *noticePool
	timer         timers.Timer
	// failure is the program's last.
	failure string
}

// A noticePool moves its waiting notices to lanes. Each lane runs the program by itself, so a run that hangs holds up no other lane.
type noticePool struct {
	waiting *noticeQueue
	lanes   []*noticeLane
}

// A noticeLane has notices of only one job at a time, and keeps their order.
type noticeLane struct {
	*noticeQueue
	// running is its first notice, or nil if the program has not been started for that.
	running *rows.Notice
}

// openPool takes the queues whose numbers are first, and every second one after it.
func openPool(env core.SchedulerEnv, first, lanes uint64) *noticePool {
	p := &noticePool{waiting: openQueue(env, first)}
	for i := range lanes {
		p.lanes = append(p.lanes, &noticeLane{noticeQueue: openQueue(env, first+2*(i+1))})
	}
	return p
}

// laneFor returns the lane that has a job's notices, or else a free one, or nil.
func (p *noticePool) laneFor(job uint64) (free *noticeLane) {
	for _, lane := range p.lanes {
		if lane.running == nil {
			free = lane
		} else if lane.running.Event.Id == job {
			return lane
		}
	}
	return free
}

func (p *noticePool) size() int {
	size := p.waiting.size()
	for _, lane := range p.lanes {
		size += lane.size()
	}
	return size
}

type noticeQueue struct {
	env    core.SchedulerEnv
	number uint64
	row    *rows.NoticeQueue
}

func openQueue(env core.SchedulerEnv, number uint64) *noticeQueue {
	q := &noticeQueue{env, number, &rows.NoticeQueue{}}
	env.Get(core.NumberKey(noticeTable, number), q.row)
	return q
}

func (q *noticeQueue) size() int { return int(q.row.Last - q.row.Done) }

// save leaves no row for an empty queue.
func (q *noticeQueue) save() {
	if key := core.NumberKey(noticeTable, q.number); q.size() > 0 {
		q.env.Put(key, q.row)
	} else {
		q.env.Delete(key)
		q.row.Reset()
	}
}

func (q *noticeQueue) push(notice *rows.Notice) {
	q.row.Last++
	q.env.Put(core.NumberKey(noticeTable, q.number, q.row.Last), notice)
	q.save()
}

// first returns nil if the queue is empty.
func (q *noticeQueue) first() *rows.Notice {
	notice := &rows.Notice{}
	if q.size() == 0 || !q.env.Get(core.NumberKey(noticeTable, q.number, q.row.Done+1), notice) {
		return nil
	}
	return notice
}

func (q *noticeQueue) pop() {
	q.row.Done++
	q.env.Delete(core.NumberKey(noticeTable, q.number, q.row.Done))
	q.save()
}

// DeliverWith must be called before Start, if the site has a program for notices.
func (l *Lobby) DeliverWith(deliver Deliverer) { l.outbox.deliver = deliver }

func (l *Lobby) startNotices() {
	if o := &l.outbox; o.deliver != nil && o.fresh == nil {
		o.fresh, o.failed = openPool(l.env, 0, noticesAtOnce), openPool(l.env, 1, repeatsAtOnce)
		l.timers.Set(&o.timer, l.env.Now(), l.sendNotices)
	}
}

// Notify has an event, which must not be changed afterwards, sent to whoever a job's spec names.
func (l *Lobby) Notify(spec *tuttiv1.JobSpec, event *tuttiv1.JobEvent) {
	if o := &l.outbox; o.deliver != nil {
		l.startNotices()
		o.fresh.waiting.push(&rows.Notice{Event: event, To: cmp.Or(spec.NotifyTo, spec.User), Queued: int64(l.env.Now())})
		l.timers.Set(&o.timer, l.env.Now(), l.sendNotices)
	}
}

func (l *Lobby) sendNotices() {
	o, now := &l.outbox, l.env.Now()
	for _, pool := range []*noticePool{o.fresh, o.failed} {
		for _, lane := range pool.lanes {
			l.runLane(lane)
		}
		for next := pool.waiting.first(); next != nil; next = pool.waiting.first() {
			lane := pool.laneFor(next.Event.Id)
			if lane == nil {
				break
			}
			// A failure that lies ahead was dated by a clock that has since been put back.
			if due := core.Time(next.Failed).Add(noticeRest); core.Time(next.Failed) <= now && now < due {
				l.timers.Set(&o.timer, due, l.sendNotices)
				break
			}
			pool.waiting.pop()
			lane.push(next)
			l.runLane(lane)
		}
	}
}

func (l *Lobby) runLane(lane *noticeLane) {
	if lane.running != nil {
		return
	}
	if lane.running = lane.first(); lane.running != nil {
		lane.save() // Nobody may hear of an event that a crash could undo.
		l.env.WhenSaved(func() { l.outbox.deliver(lane.running, func(failure string) { l.delivered(lane, failure) }) })
	}
}

func (l *Lobby) delivered(lane *noticeLane, failure string) {
	o, now, notice := &l.outbox, l.env.Now(), lane.running
	lane.running = nil
	if lane.pop(); failure != "" {
		if o.failure, notice.Failed = failure, int64(now); !IsLastTry(l.env, notice) {
			o.failed.waiting.push(notice)
		}
	}
	l.timers.Set(&o.timer, now, l.sendNotices)
}

// IsLastTry reports whether a notice that has just failed is given up.
func IsLastTry(env core.SchedulerEnv, notice *rows.Notice) bool {
	return env.Now().Sub(core.Time(notice.Queued)) >= noticeLife && !env.Guessing()
}

func (o *outbox) warnings() []string {
	if o.failed == nil || o.failed.size() == 0 {
		return nil
	}
	why := cmp.Or(o.failure, "that was under an earlier leader, whose log says why")
	return []string{fmt.Sprintf("%s could not be delivered, and will be tried again: %s", units.Count(o.failed.size(), "notice"), why)}
}
