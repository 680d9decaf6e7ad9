// Package history searches a scheduler's finished jobs, which are archived by id.
//
// Each block of consecutive ids has a mark that says when one of them was last recorded,
// so a search for recent jobs reads only the blocks that hold any. A block without
// a mark is always read.
package history

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

const (
	markTable = 'E'
	blockIDs  = 256 * core.MaxGroups
	// A page ends after pageJobs matches, or after reading pageBytes.
	pageJobs  = 10_000
	pageBytes = 64 << 20
)

// A Table is an archive of finished jobs, keyed by id.
type Table struct {
	Name byte
	// Summarize decodes a row, on any goroutine.
	Summarize func(value []byte) (*tuttiv1.Summary, error)
}

// Put archives a job that has ended, or replaces its row.
func (t Table) Put(env core.SchedulerEnv, id uint64, row proto.Message) {
	env.Put(core.NumberKey(t.Name, id), row)
	// An agent's clock may put an end a little ahead of the scheduler's.
	env.Put(core.NumberKey(markTable, id/blockIDs), &rows.HistoryMark{Ended: int64(env.Now().Add(core.StartWindow))})
}

// Serve answers a History call.
func (t Table) Serve(env core.SchedulerEnv, call *core.Call, request *tuttiv1.HistoryRequest) error {
	if request.Since > 0 && !request.ByRecorded {
		return connect.NewError(connect.CodeInvalidArgument, "a period that goes by ends would miss jobs whose ends are heard late; "+
			"upgrade tutti on this machine, or set by_recorded and go by each job's recorded")
	}
	var from uint64
	if len(request.Page) == 8 {
		from = binary.BigEndian.Uint64(request.Page)
	} else if len(request.Page) != 0 {
		return connect.NewError(connect.CodeInvalidArgument, "the page is not one that History gave")
	}
	env.ReplyFromArchive(call, func(archive core.Archive) (proto.Message, error) {
		s := &search{Table: t, request: request, page: &tuttiv1.HistoryResponse{}}
		if err := s.run(archive, from); err != nil {
			return nil, connect.Errorf(connect.CodeUnavailable, "the history cannot be read: %v", err)
		}
		return s.page, nil
	})
	return nil
}

// A search fills one page.
type search struct {
	Table
	request *tuttiv1.HistoryRequest
	page    *tuttiv1.HistoryResponse
	read    int
	err     error
}

// run reads the stretches of ids between the blocks that are too old to matter.
func (s *search) run(archive core.Archive, from uint64) error {
	old, err := oldBlocks(archive, from/blockIDs, s.request.Since)
	if err != nil {
		return err
	}
	for _, block := range append(old, math.MaxUint64/blockIDs) {
		if before := block * blockIDs; from < before {
			if err := archive.Scan(core.NumberKey(s.Name, from), core.NumberKey(s.Name, before), s.visit); err != nil {
				return err
			}
		}
		if s.err != nil || s.page.NextPage != nil {
			break
		}
		from = (block + 1) * blockIDs
	}
	return s.err
}

// oldBlocks lists the blocks, from first on, in which nothing has ended since a time.
func oldBlocks(archive core.Archive, first uint64, since float64) (old []uint64, err error) {
	var mark rows.HistoryMark
	err = archive.Scan(core.NumberKey(markTable, first), core.NumberKey(markTable+1), func(key, value []byte) bool {
		if proto.Unmarshal(value, &mark) == nil && core.Time(mark.Ended).Seconds() < since {
			old = append(old, core.Key(key).Number())
		}
		return true
	})
	return old, err
}

func (s *search) visit(key, value []byte) bool {
	if len(s.page.Jobs) == pageJobs || s.read >= pageBytes {
		s.page.NextPage = bytes.Clone(key[1:])
		return false
	}
	s.read += len(value)
	// A row holds its text as it is, so most rows can be passed over undecoded.
	for _, text := range [...]string{s.request.User, s.request.Account, s.request.Name} {
		if !bytes.Contains(value, []byte(text)) {
			return true
		}
	}
	var job *tuttiv1.Summary
	job, s.err = s.Summarize(value)
	if s.err != nil {
		return false
	}
	if s.recent(job) && jobspec.Matches(s.request, job) {
		s.page.Jobs = append(s.page.Jobs, job)
	}
	return true
}

func (s *search) recent(job *tuttiv1.Summary) bool {
	since := s.request.Since
	return job.Ended >= since || job.Recorded >= since ||
		s.request.Corrected && slices.ContainsFunc(job.Corrections, func(c *tuttiv1.Correction) bool { return c.At >= since })
}
