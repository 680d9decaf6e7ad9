package library

import (
	"cmp"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

func (h *host) names() []string { return jobenv.NodeNames(h.order.World.Nodes) }

// register tells libpmix of the world, and of this node's ranks. It works out the other
// ranks' places from the maps.
func (h *host) register() error {
	world, names := h.order.World, h.names()
	ranksOn := make([][]string, len(names))
	var local []int32
	for rank, node := range world.NodeOf {
		ranksOn[node] = append(ranksOn[node], strconv.Itoa(rank))
		if node == h.order.Node {
			local = append(local, int32(rank))
		}
	}
	lists := make([]string, len(names))
	for node, ranks := range ranksOn {
		lists[node] = strings.Join(ranks, ",")
	}
	var nodeMap, rankMap *byte
	if err := h.check("map the ranks", cmp.Or(h.nodeMap(strings.Join(names, ","), &nodeMap), h.rankMap(strings.Join(lists, ";"), &rankMap))); err != nil {
		return err
	}
	var b infos
	defer b.Unpin()
	size := len(world.NodeOf)
	about := b.of(
		"pmix.jobid", step.PublicName(world.Key), "pmix.univ.size", size, "pmix.job.size", size, "pmix.max.size", size,
		"pmix.num.nodes", len(names), "pmix.nmap", unix.BytePtrToString(nodeMap), "pmix.pmap", unix.BytePtrToString(rankMap),
		"pmix.lpeers", lists[h.order.Node], "pmix.lldr", rankValue(local[0]), "pmix.local.size", len(local), "pmix.node.size", len(local),
		"pmix.tmpdir", h.order.Folder, "pmix.nsdir", h.order.Folder, "pmix.tdir.rmclean", true, "pmix.job.napps", len(world.Programs))
	firsts := []int32{0}
	for program, ranks := range world.Programs {
		about = append(about, b.of("pmix.app.arr", b.of("pmix.appnum", program, "pmix.app.size", int(ranks), "pmix.aldr", rankValue(firsts[program])))...)
		firsts = append(firsts, firsts[program]+ranks)
	}
	for place, rank := range local {
		program := step.ProgramOf(world, rank)
		about = append(about, b.of("pmix.pdata", b.of(
			"pmix.rank", rankValue(rank), "pmix.grank", rankValue(rank), "pmix.appnum", program, "pmix.apprank", rankValue(rank-firsts[program]),
			"pmix.lrank", uint16(place), "pmix.nrank", uint16(place), "pmix.nodeid", int(h.order.Node), "pmix.hname", names[h.order.Node]))...)
	}
	err := h.check("take the world", h.registerNamespace(world.Key, int32(len(local)), about, uint64(len(about)), 0, 0))
	for _, rank := range local {
		err = cmp.Or(err, h.check("take a rank", h.registerClient(newProc(world.Key, rank), uint32(os.Geteuid()), uint32(os.Getegid()), 0, 0, 0)))
	}
	return err
}
