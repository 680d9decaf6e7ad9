package parent

import (
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
	"tutti/internal/contract/wire"
)

// The report that ends a silence also says that the workflow ended long ago.
func TestNoAnswerFallsBetweenTheEndOfASilenceAndItsNews(t *testing.T) {
	for name, awaited := range map[string]bool{"silent": false, "awaited by a new leader": true} {
		t.Run(name, func(t *testing.T) {
			r := going(t)
			r.report(b, running(b, core.LeaseStep))
			r.report(a, over(a, wire.Outcome_OUTCOME_COMPLETED, 101))
			r.until(115)
			r.cut(b)
			silent := running(b, core.LeaseStep)
			silent.Pieces[0].Silence = &wire.Silence{Since: at(100.5), Awaited: awaited}
			r.open(b, silent)
			before := r.call("admin", &tuttiv1.GetRequest{Id: first})
			r.Receive(core.Peer{Group: b}, &wire.Message{Body: &wire.Message_ToParent{
				ToParent: &wire.ToParent{Body: &wire.ToParent_Report{Report: over(b, wire.Outcome_OUTCOME_COMPLETED, 101)}},
			}})
			for _, answer := range []*coretest.Answer{before, r.call("admin", &tuttiv1.GetRequest{Id: first})} {
				if s := response[*tuttiv1.GetResponse](t, answer).Job.Summary; s.State == tuttiv1.State_STATE_RUNNING {
					t.Errorf("it is %v", s)
				}
			}
		})
	}
}
