package fleet

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

// A slowLooker never says whether there is a receipt.
type slowLooker struct{ agent.Scripts }

func (slowLooker) FindReceipt(*wire.Receipt, func(wire.Finding, *wire.ShareState)) {}

func TestADeadMachineIsFreeThoughTheWaitForTheLooksIsBroken(t *testing.T) {
	for bits := range 4 {
		newLeader, empty := bits&1 != 0, bits&2 != 0
		t.Run(fmt.Sprintf("new leader %v, empty folder %v", newLeader, empty), func(t *testing.T) {
			w, script := withStubborn(t)
			h := w.hosts[0]
			w.launch(job1, scriptFor(time.Hour), 1)
			w.pass(2 * time.Second)
			boot := func() {
				var scripts agent.Scripts = &stubborn{}
				if !empty {
					scripts = &rebooted{stubborn{share: script.share, news: []*wire.ShareState{{
						Share: script.share, Phase: wire.ShareState_PHASE_ENDED, Ran: true, Inferred: true, Outcome: nodeFailure,
					}}}}
				}
				h.agent = agent.New(h.env, w.cluster, h.number, slowLooker{scripts})
				w.connect(h)
			}
			w.cut(h)
			w.pass(20 * time.Second)
			boot()
			w.pass(lookPatience / 2)
			if w.status(job1).Ended != 0 {
				t.Fatal("the loss did not wait")
			}
			if newLeader {
				w.do((*Fleet).Checkpoint)
				w.failOver()
				w.connectAll()
			} else {
				w.cut(h)
				boot()
			}
			w.pass(2 * lookPatience)
			w.wantEnded(job1, nodeFailure)
			if got := jobspec.Used(1, w.status(job1)); got > 2.2 {
				t.Errorf("it is charged %v node-seconds, and ran for 2", got)
			}
		})
	}
}
