// Package history has a scheduler's finished jobs, and the ledger of what they were charged.
//
// Jobs are archived by id, and may expire. The ledger only grows. It has a posting for each charge, on
// pages, and above those a tree of sums. It serves both for bills and as the index by time and owner.
//
// The invariants:
//  1. A job's postings add up, at each moment, to the [jobspec.Charges] of its row, or of the last that it had.
//  2. The only exceptions are the jobs from the head's Unposted on, which have none. No search or bill is answered meanwhile.
//  3. A sheet never changes. The head counts it from the batch that saves it.
package history

import (
	"math"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// Formats 1 to 5 may have left rows in 'E', which nothing reads.
const (
	endingTable = 'G'
	ledgerTable = 'H'
	ownerTable  = 'N'

	headKey = core.Key(ledgerTable)
)

// A Table is an archive of finished jobs, keyed by id.
type Table struct {
	Name byte
	// Summarize decodes a row, on any goroutine.
	Summarize func(value []byte) (*tuttiv1.Summary, error)
}

// A History belongs to one scheduler.
type History struct {
	env   core.SchedulerEnv
	table Table
	group int
	// opened is nil until the ledger is first needed.
	opened *ledger
	// overtaken has the unposted jobs that have been put since the present slice of them began to be read.
	overtaken map[uint64]*tuttiv1.Summary
	// unreadable is why they could not be posted.
	unreadable error
}

// New does not use env.
func New(env core.SchedulerEnv, group int, table Table) *History {
	return &History{env: env, group: group, table: table, overtaken: map[uint64]*tuttiv1.Summary{}}
}

func (h *History) ledger() *ledger {
	if h.opened == nil {
		h.opened = openLedger(h.env)
	}
	return h.opened
}

// Put archives a job that has ended, as it is now, or replaces its row.
func (h *History) Put(id uint64, row proto.Message) {
	key := core.NumberKey(h.table.Name, id)
	value, err := proto.MarshalOptions{Deterministic: true}.Marshal(row)
	if err != nil {
		h.env.Put(key, row) // The host stops, and says why.
		return
	}
	var was *tuttiv1.Summary
	stored := &rows.Verbatim{}
	if h.env.Get(key, stored) {
		was, _ = h.table.Summarize(stored.ProtoReflect().GetUnknown()) // The caller has read it.
	}
	stored.ProtoReflect().SetUnknown(value)
	h.env.Put(key, stored)

	is, _ := h.table.Summarize(value) // It has just been encoded.
	if from := h.ledger().head.Unposted; from != nil && id >= *from {
		h.overtaken[id] = is
	} else {
		h.ledger().post(h.ledger().postings(is, changes(was, is)))
	}
}

// changes returns the charges that turn those of one summary, which may be nil, into those of another.
func changes(was, is *tuttiv1.Summary) []jobspec.Charge {
	added := jobspec.Charges(is)
	if was == nil {
		return added
	}
	var undone []jobspec.Charge
	for _, old := range jobspec.Charges(was) {
		if i := slices.IndexFunc(added, func(c jobspec.Charge) bool { return same(c, old) }); i >= 0 {
			added = slices.Delete(added, i, i+1)
			continue
		}
		old.Jobs = -old.Jobs
		for i := range old.NodeSeconds {
			old.NodeSeconds[i] *= -1
		}
		undone = append(undone, old)
	}
	return append(undone, added...)
}

func same(a, b jobspec.Charge) bool {
	return a.At == b.At && a.Jobs == b.Jobs && slices.Equal(a.Clusters, b.Clusters) &&
		slices.EqualFunc(a.NodeSeconds, b.NodeSeconds, func(x, y float64) bool { return math.Abs(x-y) < jobspec.Negligible })
}

// answer replies with what read makes of a whole ledger, on any goroutine.
func (h *History) answer(call *core.Call, read func(*reader) (proto.Message, error)) error {
	if h.unreadable != nil {
		return cannotRead(h.unreadable)
	} else if from := h.ledger().head.Unposted; from != nil {
		return connect.Errorf(connect.CodeUnavailable, "the history is being indexed after an upgrade, which has reached job %d", *from)
	}
	h.env.ReplyFromArchive(call, func(archive core.Archive) (response proto.Message, _ error) {
		r, err := newReader(archive)
		if err == nil {
			response, err = read(r)
		}
		if err != nil {
			return nil, cannotRead(err)
		}
		return response, nil
	})
	return nil
}

func cannotRead(err error) error {
	return connect.Errorf(connect.CodeUnavailable, "the history cannot be read: %v", err)
}

// scan visits a table's rows from an id on, until visit returns false or fails.
func scan(archive core.Archive, table byte, from uint64, visit func(id uint64, value []byte) (more bool, _ error)) (failure error) {
	err := archive.Scan(core.NumberKey(table, from), core.NumberKey(table+1), func(key, value []byte) (more bool) {
		more, failure = visit(core.Key(key).Number(), value)
		return more && failure == nil
	})
	if err != nil {
		return err
	}
	return failure
}

func find(archive core.Archive, key core.Key, row proto.Message) error {
	return archive.Find(key, func(value []byte) error { return proto.Unmarshal(value, row) })
}
