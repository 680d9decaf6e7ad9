package agent_test

import (
	"slices"
	"testing"

	"tutti/internal/contract/coretest"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// programs has a prolog and an epilog, which end when a test says.
type programs struct {
	agent.Chores
	running []func(string)
	tidied  []string
}

func (*programs) Has(wire.Chore_Kind) bool   { return true }
func (*programs) Owe(*wire.Chore)            {}
func (*programs) Owed() []*wire.Chore        { return nil }
func (*programs) Unsaved() map[string]string { return nil }

func (p *programs) Run(chore *wire.Chore, done func(string)) {
	p.running = append(p.running, done)
	if chore.Kind == wire.Chore_KIND_EPILOG {
		p.tidied = append(p.tidied, chore.Node)
	}
}

func TestASlicesEpilogWaitsUntilItsJobHasLeftTheMachine(t *testing.T) {
	config, err := site.Parse("site.toml", []byte("name = 's'\n[[cluster]]\nname = 'a'\nnodes = [{names = 'g', cpus = 2, memory = '8G', slices = 2}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	r, p := &rig{T: t, env: coretest.NewEnv(0)}, &programs{}
	r.agent = agent.New(r.env, config.Group(1), 1, nil)
	r.agent.SetChores(p)
	r.reconnect()
	r.order(&wire.ToAgent{Body: &wire.ToAgent_Prepare{Prepare: &wire.PrepareNodes{Berth: 1, Nodes: []int32{0, 1}, Job: &wire.StartShare{Job: 7, Task: &wire.Task{}}}}})
	for _, done := range p.running {
		done("")
	}
	for node, want := range [][]string{nil, {"g-slice1", "g-slice2"}} {
		r.order(&wire.ToAgent{Body: &wire.ToAgent_Dismiss{Dismiss: &wire.DismissNodes{Nodes: []int32{int32(node)}}}})
		if got := slices.Sorted(slices.Values(p.tidied)); !slices.Equal(got, want) {
			t.Errorf("with %d dismissed, epilogs have begun on %q", node+1, got)
		}
	}
}
