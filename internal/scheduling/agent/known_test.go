package agent_test

import (
	"errors"
	"testing"

	"tutti/internal/contract/coretest"
	"tutti/internal/contract/knownbug"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// interrupted are the programs of a machine that was lost before its job's script began.
type interrupted struct{ programs }

func (*interrupted) Owed() []*wire.Chore {
	return []*wire.Chore{{Kind: wire.Chore_KIND_EPILOG, Node: "n", Job: &wire.StartShare{Job: 7, Attempt: 1, Task: &wire.Task{}, Setting: &wire.Setting{}}}}
}

func TestKnownAMachineThatWasLostBeforeTheStartRunsItsEpilogUnasked(t *testing.T) {
	config, err := site.Parse("site.toml", []byte("name = 's'\n[[cluster]]\nname = 'a'\nnodes = [{names = 'n', cpus = 2, memory = '8G'}]\n"))
	if err != nil {
		t.Fatal(err)
	}
	p := &interrupted{}
	agent.New(coretest.NewEnv(0), config.Group(1), 1, nil).SetChores(p)
	var wrong error
	if p.tidied != nil {
		wrong = errors.New("it has begun, and the job may be running elsewhere")
	}
	knownbug.Expect(t, "F34: a lost machine's epilog", wrong)
}
