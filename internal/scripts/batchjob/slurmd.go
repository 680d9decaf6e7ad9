package batchjob

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync"

	"tutti/internal/scripts/watchdog"
)

// A node whose slurmd has died launches no step, though its guard still answers, and Slurm may take many minutes to give it up.
// So when a script fails, each guard calls its own slurmd. If one has stopped answering, the piece has lost that node.

// watchSlurmd returns a function that reports whether this node's answered at first, and now does not.
// A site where it never does thus blames no node.
func watchSlurmd() (hasDied func() bool) {
	answers := func() bool {
		show := command(context.Background(), os.Getenv(commandsName), "scontrol", "show", "slurmd")
		show.Env = append(show.Env, "SLURMD_NODENAME="+ownNode())
		err := show.Run()
		return err == nil || diedOfSignal(err)
	}
	atFirst := sync.OnceValue(answers)
	go atFirst()
	return func() bool { return atFirst() && !answers() }
}

// deadSlurmd returns a node that has said so, or "".
func (g *guards) deadSlurmd() string {
	for _, node := range slices.Sorted(maps.Keys(g.said[slurmdWord])) {
		if g.said[slurmdWord][node] != 0 {
			return node
		}
	}
	return ""
}

// awaitsSlurmds reports whether some guard that was asked may yet say.
func (s *guardedScripts) awaitsSlurmds() bool {
	return watchdog.Now() < s.slurmdsBy && !s.guards.lost && s.guards.least(slurmdWord) < 0
}
