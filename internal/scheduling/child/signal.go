package child

import (
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

func (c *Child) serveSignal(call *core.Call, request *tuttiv1.SignalRequest) error {
	if request.Signal.GetRestart() {
		job := c.lobby.Describe(request.Id)
		if j := c.jobs.get(request.Id); j != nil {
			job = c.details(j.row, call)
		}
		run := c.runOf(c.jobs.get(request.Id))
		stopping := run != nil && run.Status.Outcome != wire.Outcome_OUTCOME_UNSPECIFIED
		if err := jobspec.CheckRestart(c.site, call, job, request, stopping); err != nil {
			return err
		}
	}
	return c.lobby.Signal(call, request, func() {
		c.replyAfterNews(call, request.Id, func(s *tuttiv1.Summary) proto.Message { return &tuttiv1.SignalResponse{Job: s} })
	})
}

func (c host) Signal(id uint64, signal *tuttiv1.Signal, _ *int32) {
	j := c.jobs.get(id)
	c.saveJob(j)
	c.fleet.Signal(j.runID(), jobspec.WithSignal(c.fleet.Signals(j.runID()), signal))
}

func (b *book) Signal(m *wire.SignalPart) {
	if h := b.find(m.Job, m.Attempt); h != nil {
		for _, run := range h.runs {
			b.fleet.Signal(run.ID, jobspec.SignalsOf(m, run.ID.Piece))
		}
	}
}
