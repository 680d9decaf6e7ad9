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

func TestAnEpilogBeginsOnlyOnATimelyOrderForANodeThatHasLeftItsJob(t *testing.T) {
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
	r.order(&wire.ToAgent{Body: &wire.ToAgent_Dismiss{Dismiss: &wire.DismissNodes{Nodes: []int32{0}}}})
	now := int64(r.env.Now())
	for name, order := range map[string]*wire.RunEpilogs{
		"for another job":       {Job: 8, Nodes: []int32{0}},
		"that has lapsed":       {Job: 7, Nodes: []int32{0}, StartBy: now - 1},
		"for a node of the job": {Job: 7, Nodes: []int32{1}},
	} {
		if r.order(&wire.ToAgent{Body: &wire.ToAgent_RunEpilogs{RunEpilogs: order}}); p.tidied != nil {
			t.Fatalf("after an order %s, epilogs have begun on %q", name, p.tidied)
		}
	}
	for range 2 {
		r.order(&wire.ToAgent{Body: &wire.ToAgent_RunEpilogs{RunEpilogs: &wire.RunEpilogs{Job: 7, Nodes: []int32{0}, StartBy: now + 1}}})
	}
	if !slices.Equal(p.tidied, []string{"g-slice1"}) {
		t.Errorf("epilogs have begun on %q", p.tidied)
	}
}

// interrupted are the programs of a machine that owes job 7 an epilog, after a share with some end or none.
type interrupted struct {
	programs
	end *wire.ShareState
}

func (p *interrupted) Owed() []*wire.Chore {
	return []*wire.Chore{{Kind: wire.Chore_KIND_EPILOG, Node: "g-slice1", Job: attemptOf7(1), End: p.end}, {Kind: wire.Chore_KIND_EPILOG, Node: "g-slice2", Job: attemptOf7(1), End: p.end}}
}

func attemptOf7(attempt uint32) *wire.StartShare {
	return &wire.StartShare{Job: 7, Attempt: attempt, Task: &wire.Task{}, Setting: &wire.Setting{}}
}

func TestAMachineThatReturnsToItsJobHasAPrologAndNoEpilog(t *testing.T) {
	config, err := site.Parse("site.toml", []byte("name = 's'\n[[cluster]]\nname = 'a'\nnodes = [{names = 'g', cpus = 2, memory = '8G', slices = 2}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		end     *wire.ShareState
		attempt uint32
	}{
		"it was lost before the start":    {nil, 1},
		"it rebooted in a restart":        {&wire.ShareState{Ran: true, Killed: true, Rebooted: true}, 1},
		"it was lost in the last attempt": {&wire.ShareState{Ran: true, Killed: true}, 2},
	} {
		r, p := &rig{T: t, env: coretest.NewEnv(0)}, &interrupted{end: c.end}
		r.agent = agent.New(r.env, config.Group(1), 1, nil)
		r.agent.SetChores(p)
		r.reconnect()
		r.order(&wire.ToAgent{Body: &wire.ToAgent_Arm{Arm: &wire.ArmShare{Share: 1, Job: 7, Nodes: []int32{0, 1}, Prepare: &wire.PrepareNodes{Berth: 1, Job: attemptOf7(c.attempt)}}}})
		if p.tidied != nil || len(p.running) != 2 {
			t.Errorf("%s: %d programs have begun, with epilogs on %q", name, len(p.running), p.tidied)
		}
	}
}
