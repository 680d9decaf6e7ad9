package fleet

import (
	"testing"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// An unconfined is a machine that can run a script only if that has all of it.
type unconfined struct{ mount }

func (*unconfined) Check(launch *wire.StartShare, done func(*wire.Checked)) {
	if launch.GetSetting().GetSlices() != nil {
		done(&wire.Checked{Trouble: noFolder})
	} else {
		done(&wire.Checked{})
	}
}

func TestAJobIsNotBlamedForSlicesThatRunNoScriptIfAWholeMachineWould(t *testing.T) {
	t.Parallel()
	config, err := site.Parse("site.toml", []byte(`name = "x"
[[cluster]]
name = "a"
nodes_per_agent = 1
nodes = [{names = "s[1-2]", cpus = 4, memory = "4G", slices = 2}, {names = "w[1-2]", cpus = 4, memory = "4G"}]
`))
	if err != nil {
		t.Fatal(err)
	}
	w := newWorld(t, config.Group(1))
	for _, h := range w.hosts {
		w.cut(h)
		h.agent = agent.New(h.env, w.cluster, h.number, &unconfined{mount{misfires: true}})
		h.agent.SetUnconfined("it has no control group")
		w.connect(h)
	}
	w.pass(time.Second)
	take := make([]int32, len(w.cluster.Classes))
	take[w.cluster.Nodes[0].Class] = 1
	w.launch(job1, scriptFor(time.Minute), take...)
	w.pass(10 * time.Second)
	w.wantEnded(job1, wire.Outcome_OUTCOME_NOT_STARTED)
}
