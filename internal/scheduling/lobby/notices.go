package lobby

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/text/units"
)

// A notice is saved with its event, and removed only once it has been delivered. So a new leader may repeat one, but loses none.
// They stay on disk, since a program that fails for a day can leave a million. Those that have failed queue apart, and delay no other.

const (
	noticeTable = 'Q'
	// noticesAtOnce bounds the runs of the site's program.
	noticesAtOnce = 8
	// A notice that has failed is tried again after noticeRest, until it is noticeLife old.
	noticeRest = 30 * time.Second
	noticeLife = 3 * units.Day
)

// A Deliverer runs the site's program for each notice. It calls done as part of a batch, with what each run that failed has said.
type Deliverer func(notices []*rows.Notice, done func(failures []string))

type outbox struct {
	deliver Deliverer
	// fresh and failed are nil unless the site has a program.
	fresh, failed *noticeQueue
	timer         timers.Timer
	busy          bool
	// failure is the program's last.
	failure string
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

func (q *noticeQueue) save() { q.env.Put(core.NumberKey(noticeTable, q.number), q.row) }

func (q *noticeQueue) push(notice *rows.Notice) {
	q.row.Last++
	q.env.Put(core.NumberKey(noticeTable, q.number, q.row.Last), notice)
	q.save()
}

// at returns the notice with so many before it, or nil.
func (q *noticeQueue) at(place int) *rows.Notice {
	notice, n := &rows.Notice{}, q.row.Done+uint64(place)+1
	if n > q.row.Last || !q.env.Get(core.NumberKey(noticeTable, q.number, n), notice) {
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
		o.fresh, o.failed = openQueue(l.env, 0), openQueue(l.env, 1)
		l.timers.Set(&o.timer, l.env.Now(), l.sendNotices)
	}
}

// Notify has an event, which must not be changed afterwards, sent to whoever a job's spec names.
func (l *Lobby) Notify(spec *tuttiv1.JobSpec, event *tuttiv1.JobEvent) {
	if o := &l.outbox; o.deliver != nil {
		l.startNotices()
		o.fresh.push(&rows.Notice{Event: event, To: cmp.Or(spec.NotifyTo, spec.User), Queued: int64(l.env.Now())})
		l.timers.Set(&o.timer, l.env.Now(), l.sendNotices)
	}
}

// sendNotices takes one round from the fronts of both queues. It has no two of one job, so that those keep their order.
func (l *Lobby) sendNotices() {
	o, now := &l.outbox, l.env.Now()
	if o.busy {
		return
	}
	var round []*rows.Notice
	var from []*noticeQueue
	for _, q := range []*noticeQueue{o.failed, o.fresh} {
		for place := 0; len(round) < noticesAtOnce && (q == o.fresh || place < noticesAtOnce/2); place++ {
			next := q.at(place)
			if next == nil || slices.ContainsFunc(round, func(n *rows.Notice) bool { return n.Event.Id == next.Event.Id }) {
				break
			}
			// A failure that lies ahead was dated by a clock that has since been put back.
			if due := core.Time(next.Failed).Add(noticeRest); core.Time(next.Failed) <= now && now < due {
				l.timers.Set(&o.timer, due, l.sendNotices)
				break
			}
			round, from = append(round, next), append(from, q)
		}
	}
	if len(round) > 0 {
		o.busy = true
		o.fresh.save() // Nobody may hear of an event that a crash could undo.
		l.env.WhenSaved(func() { o.deliver(round, func(failures []string) { l.delivered(round, from, failures) }) })
	}
}

func (l *Lobby) delivered(round []*rows.Notice, from []*noticeQueue, failures []string) {
	o, now := &l.outbox, l.env.Now()
	for i, notice := range round {
		if from[i].pop(); failures[i] == "" {
			continue
		}
		if o.failure, notice.Failed = failures[i], int64(now); now.Sub(core.Time(notice.Queued)) < noticeLife || l.env.Guessing() {
			o.failed.push(notice)
		}
	}
	o.busy = false
	l.timers.Set(&o.timer, now, l.sendNotices)
}

func (o *outbox) warnings() []string {
	if o.failed == nil || o.failed.row.Done == o.failed.row.Last || o.failure == "" {
		return nil
	}
	waiting := units.Count(int(o.failed.row.Last-o.failed.row.Done), "notice")
	return []string{fmt.Sprintf("%s could not be delivered, and will be tried again: %s", waiting, o.failure)}
}
