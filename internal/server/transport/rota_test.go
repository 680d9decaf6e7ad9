package transport

import (
	"fmt"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/site"
)

func TestClustersThatShareAMachineShareItsRound(t *testing.T) {
	const clusters, agents = 12, 2000
	text, d := "name = 's'\n", pki.Directory{Schedulers: []pki.Scheduler{{}}}
	for i := range clusters {
		text += fmt.Sprintf("[[cluster]]\nname = 'c%[1]d'\nnodes_per_agent = 1\nnodes = [{names = 'c%[1]dn[1-%[2]d]', cpus = 1, memory = '1G'}]\n", i, agents)
		// The last has machines of its own.
		d.Schedulers = append(d.Schedulers, pki.Scheduler{Addresses: []string{fmt.Sprintf("host%d:%d", i/(clusters-1), 7400+i)}})
	}
	s, err := site.Parse("site.toml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	round := func(group int) time.Duration {
		return newRota(crowdAround(s.ForAgent(core.Peer{Group: group, Agent: 1}), d, group)).round
	}
	rate := 0.0
	for group := 1; group < clusters; group++ {
		rate += agents / round(group).Seconds()
	}
	if rate > 3400 || round(clusters) != agents*roundPerAgent {
		t.Errorf("the shared machine has %.0f tries a second, and the other's round is %v", rate, round(clusters))
	}
}
