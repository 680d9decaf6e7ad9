package hosting_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// Long paths stand in for a hundred thousand guests, which would take minutes to start.
func TestALinkOpensWithAnInventoryOfAnySize(t *testing.T) {
	p := newPair(t)
	first, last := p.submit(workflow(100, there(1))), p.submit(workflow(100, there(1)))
	heavy := []*wire.RunStatus{{Output: strings.Repeat("x", 500_000)}}
	p.host.recounted = func(inventory *wire.Inventory) {
		for attempt := range uint32(200) {
			inventory.Reports = slices.Insert(inventory.Reports, 1, &wire.Report{Job: firstGuest, Attempt: 100 + attempt, StageIns: heavy, Phase: wire.Phase_PHASE_ENDED})
		}
	}
	p.garble = func(m *wire.ToPartner) []*wire.ToPartner {
		if core.Weight(m) > 16<<20 {
			t.Fatalf("a message weighs %d", core.Weight(m))
		}
		return []*wire.ToPartner{m}
	}
	p.reconnect()
	p.wait(2 * time.Minute)
	for _, id := range []uint64{first, last} {
		if job := p.home.want(id, completed); job.Attempt != 1 {
			t.Errorf("it ran again: %v", job)
		}
	}
}
