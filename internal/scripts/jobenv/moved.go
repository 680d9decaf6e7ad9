package jobenv

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
)

// WithNodes returns the environment of a script's process as it would be had the script started on its
// present nodes. What the script has changed stays.
func WithNodes(env []string, order *wire.StartShare, roster *wire.Roster) []string {
	if roster.Version == 0 || roster.Nodes == order.Setting.Nodes {
		return env
	}
	given := env
	if Count(env, "SLURM_NTASKS") == Count(env, "SLURM_NTASKS_PER_NODE")*len(order.Setting.Cpus) {
		given = append(slices.Clip(env), "SLURM_NTASKS=") // It follows from the nodes.
	}
	describe := func(order *wire.StartShare) []string {
		nodes := ownNodes(order)
		return append(ofNodes(order, given), "TUTTI_NODES="+nodes, InGroup(fmt.Sprint("SLURM_JOB_NODELIST=", nodes), int(order.Task.Piece)))
	}
	moved := proto.CloneOf(order)
	moved.Setting.Nodes, moved.Setting.Cpus = roster.Nodes, roster.Cpus
	was, is := describe(order), describe(moved)
	env = slices.Clone(env)
	for i, entry := range env {
		if name, _, _ := strings.Cut(entry, "="); slices.Contains(was, entry) {
			env[i] = name + "=" + Value(is, name)
		}
	}
	return env
}

// OnNode returns what must change in a script's environment, for a command on one of its nodes.
func OnNode(env []string, order *wire.StartShare, node string) []string {
	setting, naming := order.Setting, NamingOf(order)
	nodes := NodeNames(setting.GetNodes())
	at := slices.Index(nodes, node)
	if at < 1 || at >= len(setting.Cpus) {
		return nil
	}
	var own GPURange
	for i, name := range nodes[:at+1] {
		if naming.Machine(name) != naming.Machine(node) {
			continue
		}
		if own = (GPURange{own.First + own.Count, int(setting.Gpus)}); i < len(setting.NodeGpus) {
			own.Count = int(setting.NodeGpus[i])
		}
	}
	return append(MoveGPUs(env, GPURange{0, int(setting.Gpus)}, own),
		"HOSTNAME="+naming.Machine(node), "SLURM_TOPOLOGY_ADDR="+node, fmt.Sprint("SLURM_CPUS_ON_NODE=", setting.Cpus[at]))
}
