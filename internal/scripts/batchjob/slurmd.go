package batchjob

import (
	"context"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tutti/internal/scripts/watchdog"
)

// A node whose slurmd has died launches no step, though its guard still answers, and Slurm may take many minutes to give it up.
// So when a script fails, each guard calls its own slurmd. If one has stopped answering, the piece has lost that node.
// If one has been away and is back, the failure has two readings, since nothing shows whether a step needed it meanwhile.

// These are a guard's answers to slurmdWord.
const (
	slurmdSound = iota
	slurmdDead
	slurmdBack
)

// slurmdsBirth matches the lines that tell one run of a slurmd from the next.
var slurmdsBirth = regexp.MustCompile(`(?m)^(Boot time|Slurmd PID) .*`)

// watchSlurmd gives this node's a moment to answer, and returns a function that tells what has become of it since.
// A site where it does not answer at first blames no node.
func watchSlurmd() (fate func() int64) {
	sockets, first := listeners(), sync.OnceValue(callSlurmd)
	answered := make(chan string, 1)
	go func() { answered <- first() }()
	select {
	case <-answered:
	case <-time.After(sweepTime):
	}
	return func() int64 {
		if first() == "" {
			return slurmdSound
		}
		switch now := callSlurmd(); {
		case now == "":
			return slurmdDead
		case now == first() || keptItsSocket(sockets):
			return slurmdSound
		}
		return slurmdBack
	}
}

// callSlurmd returns what names its present run, or "" if it does not answer.
func callSlurmd() string {
	said, _ := outlastSignals(func() *exec.Cmd { // It then prints none of those lines.
		show := command(context.Background(), os.Getenv(commandsName), "scontrol", "show", "slurmd")
		show.Env = append(show.Env, "SLURMD_NODENAME="+ownNode())
		return show
	})
	return strings.Join(slurmdsBirth.FindAllString(string(said), -1), "\n")
}

// keptItsSocket reports whether slurmd still listens on one that was there before. Later versions start
// afresh at each scontrol reconfigure, but hand their socket on, and so refuse no step.
func keptItsSocket(before map[uint64]string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), slowAnswer/2)
	defer cancel()
	said, _ := query(ctx, os.Getenv(commandsName), "sinfo", "--noheader", "--all", "--Node", "--nodes="+ownNode(), "--Format=Port") // No port has 0.
	word, _, _ := strings.Cut(strings.TrimSpace(string(said)), " ")
	port, _ := strconv.ParseUint(word, 10, 16) // As above.
	return before[port] != "" && listeners()[port] == before[port]
}

// portAndInode matches the kernel's line for a socket that listens.
var portAndInode = regexp.MustCompile(`(?m)^ *\d+: \w+:(\w+) \S+ 0A(?: +\S+){5} +(\d+) `)

// listeners returns the inode of the socket that listens on each port.
func listeners() map[uint64]string {
	inodes := map[uint64]string{}
	for _, kind := range []string{"tcp", "tcp6"} {
		table, _ := os.ReadFile("/proc/net/" + kind) // A machine may lack either.
		for _, match := range portAndInode.FindAllStringSubmatch(string(table), -1) {
			port, _ := strconv.ParseUint(match[1], 16, 16) // The kernel wrote it.
			inodes[port] = match[2]
		}
	}
	return inodes
}

// nodeWhoseSlurmd returns one that has given some answer, or "".
func (g *guards) nodeWhoseSlurmd(is int64) string {
	for _, node := range slices.Sorted(maps.Keys(g.said[slurmdWord])) {
		if g.said[slurmdWord][node] == is {
			return node
		}
	}
	return ""
}

// awaitsSlurmds reports whether some guard that was asked may yet say.
func (s *guardedScripts) awaitsSlurmds() bool {
	return watchdog.Now() < s.slurmdsBy && !s.guards.lost && s.guards.least(slurmdWord) < 0
}
