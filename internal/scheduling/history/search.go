package history

import (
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

// An answer ends after reading answerJobs rows, or answerBytes of them.
const (
	answerJobs  = 10_000
	answerBytes = 64 << 20
)

// noJob is above every id.
const noJob = math.MaxUint64

// Search answers a History call.
func (h *History) Search(call *core.Call, request *tuttiv1.HistoryRequest) error {
	if request.Since > 0 && !request.ByRecorded {
		return connect.NewError(connect.CodeInvalidArgument, "a period that goes by ends would miss jobs whose ends are heard late; "+
			"upgrade tutti on this machine, or set by_recorded and go by each job's recorded")
	}
	s := &search{
		table: h.table, group: h.group, request: request, before: noJob,
		period: jobspec.PeriodOf(request.Since, request.Until), submitted: jobspec.PeriodOf(0, request.SubmittedBefore),
	}
	if len(request.Page) == 8 {
		s.from = binary.BigEndian.Uint64(request.Page)
	} else if len(request.Page) != 0 {
		return connect.NewError(connect.CodeInvalidArgument, "the page is not one that History gave")
	}
	return h.answer(call, s.run)
}

// A search makes one answer.
type search struct {
	*reader
	table             Table
	group             int
	request           *tuttiv1.HistoryRequest
	period, submitted jobspec.Period
	// The answer covers the ids in [from, before), and ids has those that the ledger leads to.
	from, before uint64
	ids          []uint64
}

func (s *search) run(r *reader) (proto.Message, error) {
	s.reader = r
	if err := s.pick(s.request.User, s.request.Account); err != nil {
		return nil, err
	}
	// The ledger also has the jobs that have expired, which mostly come before all others.
	from := s.from
	s.from = noJob
	if err := scan(s.archive, s.table.Name, from, func(id uint64, _ []byte) (bool, error) {
		s.from = id
		return false, nil
	}); err != nil {
		return nil, err
	}
	if err := s.walk(s.visit); err != nil {
		return nil, err
	}
	s.trim()
	return s.read()
}

func (s *search) visit(level int, sheet *rows.Sheet) uint64 {
	if !overlaps(sheet, s.period) || sheet.FirstSubmitted >= s.submitted.Until ||
		core.JobID(s.group, sheet.HighestJob) < s.from || core.JobID(s.group, sheet.LowestJob) >= s.before {
		return 0
	} else if level > 0 {
		return s.sources(sheet)
	}
	for l := range linesOf(sheet) {
		if id := core.JobID(s.group, l.job); s.owners[l.owner] != nil && s.period.Has(l.at) && s.from <= id && id < s.before {
			s.ids = append(s.ids, id)
		}
	}
	if len(s.ids) > answerJobs+answerJobs/8 {
		s.trim()
	}
	return 0
}

// trim puts the ids in order, and keeps the lowest.
func (s *search) trim() {
	slices.Sort(s.ids)
	s.ids = slices.Compact(s.ids)
	if len(s.ids) > answerJobs {
		s.ids, s.before = s.ids[:answerJobs], s.ids[answerJobs]
	}
}

func (s *search) read() (*tuttiv1.HistoryResponse, error) {
	response, size := &tuttiv1.HistoryResponse{}, 0
	for _, id := range s.ids {
		if size >= answerBytes {
			s.before = id
			break
		}
		if err := s.archive.Find(core.NumberKey(s.table.Name, id), func(value []byte) error {
			job, err := s.table.Summarize(value)
			size += len(value)
			if err == nil && s.wants(job) {
				response.Jobs = append(response.Jobs, job)
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	if s.before != noJob {
		response.NextPage = binary.BigEndian.AppendUint64(nil, s.before)
	}
	if s.period.Since <= s.head.ExpiredUntil {
		response.ExpiredUntil = s.head.ExpiredUntil
	}
	return response, nil
}

func (s *search) wants(job *tuttiv1.Summary) bool {
	recorded := jobspec.Recorded(job)
	corrected := s.request.Corrected && slices.ContainsFunc(job.Corrections, func(c *tuttiv1.Correction) bool { return s.period.Has(max(c.At, recorded)) })
	return (corrected || s.period.Has(recorded)) && job.Submitted < s.submitted.Until && jobspec.Matches(s.request, job)
}
