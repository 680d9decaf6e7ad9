package step

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/text/hostlist"
)

// MPI says how a step's tasks may become one MPI world.
type MPI int

const (
	// EitherPMI offers both PMI and PMIx. A library that speaks both takes the first.
	EitherPMI MPI = iota
	// RatherPMIx has such a library take the second.
	RatherPMIx
	// NoMPI offers neither.
	NoMPI
	// Daemons are mpirun's, and wire up their own ranks.
	Daemons
)

// worldOf describes a step's tasks for their MPI library, unless they are to have none.
func worldOf(parts []*Part, tasks []*task) *wire.World {
	if mpi := parts[0].MPI; mpi == NoMPI || mpi == Daemons {
		return nil
	}
	names, _ := nodesOf(tasks)
	world := &wire.World{Key: "tutti-" + rand.Text(), Nodes: hostlist.Compress(apart(names)), Programs: make([]int32, len(parts))}
	for _, t := range tasks {
		world.NodeOf = append(world.NodeOf, int32(t.NodeID))
		world.Programs[slices.Index(parts, t.part)]++
	}
	return world
}

// hostsOf returns the hosts of a step's nodes, and whether any has several.
func hostsOf(tasks []*task) (hosts map[string]bool, crowded bool) {
	hosts = map[string]bool{}
	for _, t := range tasks {
		if t.local == 0 {
			host := t.part.hostOf(t.node)
			hosts[host], crowded = true, crowded || hosts[host]
		}
	}
	return hosts, crowded
}

// mpiDefaults are the libraries' settings that suit a step, unless its caller has others.
func mpiDefaults(first *Part, tasks []*task) []string {
	var env entries
	// MPICH 5 will not choose between PMI and PMIx.
	switch first.MPI {
	case EitherPMI:
		env.set(1, "MPIR_CVAR_PMI_VERSION")
	case RatherPMIx:
		env.set("x", "MPIR_CVAR_PMI_VERSION")
	case NoMPI:
		return nil
	}
	hosts, crowded := hostsOf(tasks)
	if crowded {
		// Open MPI 5 would ask the kernel for a route to each node, and takes none to its own host.
		env.set("weighted", "OMPI_MCA_reachable")
	}
	if crowded && len(hosts) == 1 && hosts[loopback] && jobenv.Value(first.Env, "OMPI_MCA_btl_tcp_if_exclude") == "" {
		env.set("lo", "OMPI_MCA_btl_tcp_if_include")
	}
	return env
}

// ProgramOf returns the position of a rank's command in its step, which is MPI_APPNUM.
func ProgramOf(world *wire.World, rank int32) int {
	return slices.IndexFunc(world.Programs, func(ranks int32) bool {
		rank -= ranks
		return rank < 0
	})
}

// Abort returns a rank's request to end its step. The cause follows the task's name in a message.
func Abort(rank int32, code int, cause string) *wire.WireUp {
	return &wire.WireUp{Rank: rank, Body: &wire.WireUp_Abort_{Abort: &wire.WireUp_Abort{Code: int32(code), Cause: strings.ToValidUTF8(cause, "?")}}}
}

// Aborted is the cause for a call of MPI_Abort.
func Aborted(code int) string { return fmt.Sprint("called MPI_Abort with code ", code) }
