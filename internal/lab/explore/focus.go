package explore

import (
	"fmt"
	"io"

	"tutti/internal/lab/record"
)

// focusedSeeds is a bit of the seed. With it, the seed is of one of a few narrow sorts, in turn. Each
// leaves out so much that the right result is certain, and its judge then needs none of the audit's allowances.
const focusedSeeds = 1 << 22

var focuses = []func(*run, uint64, io.Writer) (*record.Record, error){
	(*run).playOutcome, (*run).playRanks, (*run).playStall, (*run).playRanks, (*run).playKeys,
	(*run).playOutcome, (*run).playRanks, (*run).playChores, (*run).playShortBooking, (*run).playRanks,
}

// drawPair returns a site file with two clusters, and an agent for each node.
func (r *run) drawPair(least, most int) string {
	text := "name = \"pair\"\n\n[policy]\nnode_timeout = \"30s\"\n"
	for _, name := range []string{"ash", "beech"} {
		text += fmt.Sprintf("\n[[cluster]]\nname = %q\nnodes_per_agent = 1\n"+nodeTable, name, name, 1, r.between(least, most))
	}
	return text
}
