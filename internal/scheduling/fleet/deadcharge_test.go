package fleet

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
	"tutti/internal/scheduling/jobspec"
)

func TestAMachineThatDiesJustBeforeItsScriptEndsIsChargedToItsLastWord(t *testing.T) {
	w, script := newWorld(t, newCluster(2, 2, 1)), &unheard{}
	lead := w.hosts[0]
	w.cut(lead)
	lead.agent = agent.New(lead.env, w.cluster, lead.number, script)
	w.connect(lead)
	w.pass(time.Second)
	w.launch(job1, tenSeconds, 4)
	w.pass(2 * time.Second)
	w.do(func(f *Fleet) { f.send(&f.agents[1], &wire.ToAgent{Body: &wire.ToAgent_ReadClock{}}) })
	w.pass(10 * time.Millisecond)
	w.cut(w.hosts[1])
	w.pass(5 * time.Second)
	script.ranFor(w, 7*time.Second)
	w.pass(5 * time.Minute)
	var wrong error
	if used, want := jobspec.Used(4, w.status(job1)), 2*7+2*2.0; used > want+1 {
		wrong = fmt.Errorf("it is charged %.1f node-seconds, and not %v", used, want)
	}
	knownbug.Expect(t, "A machine that dies", wrong)
}
