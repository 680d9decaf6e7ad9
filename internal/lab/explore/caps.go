package explore

import (
	"fmt"
	"strings"

	"tutti/internal/lab/record"
)

// cappedSeeds is a bit of the seed. With it, most users have a cap on their nodes.
const cappedSeeds = 1 << 52

// drawCaps returns more of the site file.
func (r *run) drawCaps(d dice) (text string) {
	for _, user := range users {
		if r.seed&cappedSeeds != 0 && !hasRelays(r.seed) && r.seed&focusedSeeds == 0 && d.chance(0.8) {
			text += fmt.Sprintf("\n[policy.users.%s]\nmax_nodes = %d\n", user, d.between(3, 8))
		}
	}
	return text
}

// overItsCap reports whether a job was refused for that, and might ask for so many nodes.
func overItsCap(submit record.Submit) bool {
	nodes := 0
	for _, piece := range submit.Pieces {
		for _, option := range piece.Options() {
			nodes += int(max(option.Nodes, option.MaxNodes))
		}
	}
	return strings.Contains(submit.Error, "max_nodes") && nodes > submit.Caps[submit.User]
}
