package explore

import (
	"errors"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

// playKeys repeats submissions that were answered, on crowded disks and through changes of leader.
// Each repeat must get the first id, or no answer.
func (r *run) playKeys(seed uint64, log io.Writer) (*record.Record, error) {
	draw := func() *trace.Trace {
		t := r.drawTrace()
		r.addGates(t, r.dice)
		return t
	}
	if err := r.prepare(r.drawSite(), draw, log); err != nil {
		return nil, err
	}
	var wrong error
	repeat := func(job *trace.Line) {
		first, spec := r.sim.Number(job.ID), job.Submission(r.sim.Zero(), r.sim.Number)
		if first == 0 || spec == nil {
			return
		}
		r.sim.Call(job.Group(r.site), job.User, &tuttiv1.SubmitRequest{Spec: spec}, func(answer proto.Message, err error) {
			if response, _ := answer.(*tuttiv1.SubmitResponse); record.IsRefusal(err) || err == nil && response.GetJob().GetId() != first {
				wrong = errors.Join(fmt.Errorf("%s is job %d, and its repeat got job %d", job.ID, first, response.GetJob().GetId()), err)
			}
		})
	}
	played, err := r.play(sim.Options{Seed: seed, Full: true, Log: log}, func() {
		r.kinds = []string{sim.CrowdedDisk, sim.CrowdedDisk, trace.Kill, trace.Wipe}
		for range r.between(2, 8) {
			r.sim.At(r.seconds(0, r.trace.Stop), func() { r.strike(r.anyProcess()) })
		}
		for _, job := range r.trace.Lines {
			for i := 0; i < 4 && job.Kind() == trace.KindJob; i++ {
				r.sim.At(r.seconds(max(0, job.At), r.trace.Stop), func() { repeat(job) })
			}
		}
	})
	return played, errors.Join(err, wrong)
}
