package site

import (
	"time"

	"tutti/internal/text/tomlfile"
)

// A Program is one of the admin's programs.
type Program struct {
	// Path is empty if the cluster has no such program.
	Path string
	// Limit is how long it may run before it is killed, and has failed.
	Limit time.Duration
}

// Set reports whether the cluster has the program.
func (p Program) Set() bool { return p.Path != "" }

// Programs are those that an admin has given a cluster. Agents run all but PowerOff, which the leader runs.
type Programs struct {
	Prolog, Epilog, Health, PowerOff Program
	// NodeEpilog is set if the epilog tidies only its node. It is then told no job's id, and need not wait for its job's end.
	NodeEpilog bool
	// HealthInterval is the time from the end of one health check to the next.
	HealthInterval time.Duration
}

var programKeys = []string{
	"prolog", "prolog_limit", "epilog", "node_epilog", "epilog_limit", "health", "health_limit", "health_interval", "power_off", "power_off_limit",
}

func readPrograms(t tomlfile.Table) Programs {
	const longest = 6 * time.Hour
	read := func(key string, usual time.Duration) Program {
		return Program{readPath(t, key), readSpan(t, key+"_limit", usual, time.Second, longest)}
	}
	programs := Programs{
		Prolog: read("prolog", 10*time.Minute), Epilog: read("epilog", 10*time.Minute),
		Health: read("health", time.Minute), PowerOff: read("power_off", time.Minute),
		HealthInterval: readSpan(t, "health_interval", time.Minute, time.Second, longest),
	}
	if t.Has("node_epilog") {
		if t.Has("epilog") {
			t.Fail("node_epilog", "a cluster has either an epilog or a node_epilog")
		}
		programs.Epilog.Path, programs.NodeEpilog = readPath(t, "node_epilog"), true
	}
	return programs
}
