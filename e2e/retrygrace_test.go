package e2e

import (
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestTheRetryOfACancelledJobFindsWhatThatSavedInItsGrace(t *testing.T) {
	t.Parallel()
	const script = "[ -e checkpoint ] && exit\ntrap 'until [ -e save ]; do sleep 0.05; done; echo > checkpoint; exit 1' TERM\necho >> began\nwhile :; do sleep 0.05; done"
	for name, change := range map[string]func(*site, *tuttiv1.JobSpec){
		"a job":      func(*site, *tuttiv1.JobSpec) {},
		"an array":   func(_ *site, spec *tuttiv1.JobSpec) { spec.Array = &tuttiv1.Array{Indices: "1"} },
		"a workflow": func(s *site, spec *tuttiv1.JobSpec) { spec.Pieces = s.spec(1, time.Hour, script, "true").Pieces },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			spec := s.spec(1, time.Hour, script)
			spec.Grace = new(120.0)
			change(s, spec)
			id := s.submit(spec).Id
			s.read("began")
			s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
			must(s.client.Cancel(s.ctx, id))(t)
			s.finish(id, tuttiv1.State_STATE_CANCELLED)
			retry := must(s.client.Retry(s.ctx, id, 0))(t).Id
			waits := func() bool { return must(s.client.Peek(s.ctx, retry))(t).Summary.Start == 0 }
			s.stays(2*time.Second, "the retry has not begun", waits)
			must(s.client.Cancel(s.ctx, retry))(t)
			s.finish(retry, tuttiv1.State_STATE_CANCELLED)
			retry = must(s.client.Retry(s.ctx, retry, 0))(t).Id
			s.stays(2*time.Second, "the retry of that has not begun", waits)
			s.touch("save")
			s.finish(retry, tuttiv1.State_STATE_COMPLETED)
		})
	}
}
