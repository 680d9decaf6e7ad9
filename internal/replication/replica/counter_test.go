package replica_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// window is how many of the latest jobs have a live row.
const window = 8

// epochsKey has a status whose running jobs stand for the epochs that have begun.
const epochsKey core.Key = "E"

// A counter is a scheduler that numbers each new key from 1, and tells its agent.
// A submission's priority is a count of further rows to save.
type counter struct {
	env    core.SchedulerEnv
	t      testing.TB
	loaded func()
	served func()
	// claims says how many jobs are followed, and started takes the time of Start.
	claims  func() int
	started func()
	count   uint64
	live    []core.Key
}

func (c *counter) Load(key core.Key, value []byte) error {
	c.loaded()
	row := &tuttiv1.Summary{}
	err := proto.Unmarshal(value, row)
	switch key.Table() {
	case 'a':
		c.count = row.Id
	case 'j':
		c.live = append(c.live, key)
	case 'K':
		return errors.New("an archived row was loaded")
	}
	return err
}

// Follows makes Start compare a table that is followed with one that is not.
func (c *counter) Follows(table byte) bool { return table == 'j' }

func (c *counter) Followed() int { return c.claims() }

func (c *counter) Unload(key core.Key) {
	c.live = slices.DeleteFunc(c.live, func(other core.Key) bool { return other == key })
}

func (c *counter) Start() {
	c.started()
	var want []core.Key
	for id := max(c.count, window) - window + 1; id <= c.count; id++ {
		want = append(want, core.NumberKey('j', id))
	}
	if !slices.Equal(c.live, want) {
		c.t.Errorf("loaded %q with a count of %d: a batch was torn", c.live, c.count)
	}
}

func (c *counter) Serve(call *core.Call) {
	c.served()
	if _, ok := call.Request.(*tuttiv1.HistoryRequest); ok {
		c.env.ReplyFromArchive(call, countKeys)
		return
	}
	submit, ok := call.Request.(*tuttiv1.SubmitRequest)
	if !ok {
		status := &tuttiv1.StatusResponse{}
		c.env.Get(epochsKey, status)
		status.Queued = int32(c.count)
		c.env.Reply(call, status, nil)
		return
	}
	job, key := &tuttiv1.Summary{}, core.TextKey('K', submit.Spec.Key)
	if !c.env.Get(key, job) {
		if call.NoRoom != nil {
			c.env.Reply(call, nil, call.NoRoom)
			return
		}
		c.count++
		job.Id = c.count
		c.env.Put(core.NumberKey('a'), job)
		c.env.Put(core.NumberKey('j', job.Id), &tuttiv1.Summary{Name: submit.Spec.Name})
		c.env.Delete(core.NumberKey('j', job.Id-window))
		for i := range uint64(submit.Spec.Priority) {
			c.env.Put(core.NumberKey('z', job.Id, i), job)
		}
		c.env.Put(key, job)
		c.env.Witness(&wire.Witness{Job: job.Id, Reason: submit.Spec.Key})
		part := &wire.Watch{Part: &wire.Part{Job: job.Id, User: submit.Spec.Key}}
		c.env.Send(addrOf(0).Peer, &wire.Message{Body: &wire.Message_ToChild{ToChild: &wire.ToChild{Body: &wire.ToChild_Watch{Watch: part}}}})
	}
	c.env.Reply(call, &tuttiv1.SubmitResponse{Job: job}, nil)
}

// countKeys answers as Status does, but from the disk.
func countKeys(archive core.Archive) (proto.Message, error) {
	status := &tuttiv1.StatusResponse{}
	return status, archive.Scan(core.NumberKey('K'), core.NumberKey('K'+1), func(_, _ []byte) bool {
		status.Queued++
		return true
	})
}

// SkipNumbers counts an epoch, in a row.
func (c *counter) SkipNumbers() {
	row := &tuttiv1.StatusResponse{}
	c.env.Get(epochsKey, row)
	c.env.Put(epochsKey, &tuttiv1.StatusResponse{Running: row.Running + 1})
}

func (c *counter) Connected(core.Peer)              {}
func (c *counter) Disconnected(core.Peer)           {}
func (c *counter) Receive(core.Peer, *wire.Message) {}
func (c *counter) Advance() core.Time               { return core.Never }

// A listener is the agent, which records what it hears.
type listener struct{ ledger *ledger }

func (l listener) Connected(core.Peer)    {}
func (l listener) Disconnected(core.Peer) {}
func (l listener) Advance() core.Time     { return core.Never }

func (l listener) Receive(_ core.Peer, msg *wire.Message) {
	part := msg.GetToChild().GetWatch().Part
	l.ledger.heard++
	l.ledger.learn(part.User, part.Job)
}

// A ledger is the clients of a counter. It checks everything that leaves the
// group against everything that has left it before.
type ledger struct {
	group *group
	ids   map[string]uint64
	keys  map[uint64]string
	// highest is the greatest count that anyone has been told of.
	highest                   uint64
	witnessed                 map[uint64]bool
	sent, acked, reads, heard int
}

func newLedger(g *group) *ledger {
	return &ledger{group: g, ids: map[string]uint64{}, keys: map[uint64]string{}, witnessed: map[uint64]bool{}}
}

func (l *ledger) learn(key string, id uint64) {
	if old, known := l.ids[key]; known && old != id {
		l.group.t.Fatalf("%s was job %d, and is now job %d", key, old, id)
	}
	if old, known := l.keys[id]; known && old != key {
		l.group.t.Fatalf("job %d was %s, and is now %s", id, old, key)
	}
	l.ids[key], l.keys[id], l.highest = id, key, max(l.highest, id)
}

func (l *ledger) witness(w *wire.Witness) {
	if w.Group != 1 || core.Time(w.At) < epoch {
		l.group.t.Fatalf("the witness %v is not stamped", w)
	}
	l.witnessed[w.Job] = true
	l.learn(w.Reason, w.Job)
}

// An answer is filled in when its call ends.
type answer struct {
	done     bool
	response proto.Message
	err      error
}

func (l *ledger) call(m *machine, request proto.Message) *answer {
	a, floor, p := &answer{}, l.highest, m.process
	if p == nil {
		return &answer{done: true, err: errors.New("the replica is down")}
	}
	call := &core.Call{Request: request, Done: func(build func() proto.Message, err error) {
		if a.done {
			l.group.t.Fatal("a call was answered twice")
		}
		if a.done, a.err = true, err; err != nil {
			return
		}
		a.response = build()
		switch response := a.response.(type) {
		case *tuttiv1.SubmitResponse:
			l.acked++
			l.learn(request.(*tuttiv1.SubmitRequest).Spec.Key, response.Job.Id)
		case *tuttiv1.StatusResponse:
			if uint64(response.Queued) < floor {
				l.group.t.Fatalf("replica %d read a count of %d after %d was known", m.number, response.Queued, floor)
			}
			l.reads, l.highest = l.reads+1, max(l.highest, uint64(response.Queued))
		}
	}}
	p.batch(func() { p.replica.Serve(call) })
	return a
}

// submit sends a new job with a row of the given size.
func (l *ledger) submit(m *machine, size int) *answer {
	l.sent++
	return l.call(m, &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{Key: fmt.Sprint("key", l.sent), Name: strings.Repeat("x", size)}})
}

func (g *group) wait(a *answer) *answer {
	g.t.Helper()
	g.await(10*time.Second, "an answer", func() bool { return a.done })
	return a
}

func (g *group) must(a *answer) proto.Message {
	g.t.Helper()
	if g.wait(a).err != nil {
		g.t.Fatal(a.err)
	}
	return a.response
}

func (g *group) submit(count int) {
	g.t.Helper()
	for range count {
		g.must(g.ledger.submit(g.leader(), 100))
	}
}

func (g *group) status() *tuttiv1.StatusResponse {
	g.t.Helper()
	return g.must(g.ledger.call(g.leader(), &tuttiv1.StatusRequest{})).(*tuttiv1.StatusResponse)
}

// checkNothingLost submits every known key again, which must find its old job.
func (g *group) checkNothingLost() {
	g.t.Helper()
	l, count := g.ledger, g.status().Queued
	var answers []*answer
	for _, key := range slices.Sorted(maps.Keys(l.ids)) {
		answers = append(answers, l.call(g.leader(), &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{Key: key}}))
	}
	for _, a := range answers {
		g.must(a)
	}
	for id := range uint64(count) {
		if !l.witnessed[id+1] {
			g.t.Fatalf("job %d has no witness", id+1)
		}
	}
}
