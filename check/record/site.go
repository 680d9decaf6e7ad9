package record

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// The site that the check plays against.
const (
	Parent  = "parent"
	Clients = "clients"
	// Rank is a cluster of two nodes, on which orders are worked out in advance.
	Rank = "rank"
	// Relayed is the cluster that may have relays.
	Relayed = "c"
	// Sliced is the cluster that may have one more machine, which is offered as so many Slices.
	Sliced        = "b"
	SlicedMachine = "b49"
	Slices        = 4

	// Quota is a user with few jobs, Hasty one with a low rate, and Storm one who lists without pause.
	Quota   = "quota"
	Hasty   = "hasty"
	Storm   = "storm"
	MaxJobs = 12
	MaxRate = 20

	// The account Reserver reserves, and Capped is capped at, a Ration of nodes on each cluster.
	Reserver = "reserver"
	Capped   = "capped"
	Ration   = 2
	// Lent is another reservation of Reserver's. It has LentNodes of Lender's nodes with GPUs.
	Lent      = "lent"
	Lender    = "a"
	LentNodes = GPUNodes / 2
	// OnShift is the account that may submit urgent jobs.
	OnShift = "shift"
	// BallastName is a held array of BallastTasks on Rank, which makes listings long.
	BallastName  = "ballast"
	BallastTasks = 2500

	// KeepFor is how many seconds finished jobs are kept, if they expire.
	KeepFor = 30

	// GPUNodes is how many of a cluster's nodes have GPUs.
	GPUNodes = crowdNodes + 1 - firstGPUNode

	crowdNodes    = 48
	firstGPUNode  = 37
	nodesPerAgent = 6
)

var (
	// Crowd lists the clusters that take the random jobs.
	Crowd = []string{"a", "b", "c"}
	// Clusters lists all clusters.
	Clusters = []string{"a", "b", "c", Rank}
	// Groups lists the schedulers that list jobs, by their numbers.
	Groups = []string{Parent, "a", "b", "c", Rank}
	// Accounts are open to all.
	Accounts = []string{"red", "green", "blue"}

	nodeName  = regexp.MustCompile(`^([a-z]+)\[?(\d*)`)
	sliceList = regexp.MustCompile(SlicedMachine + `-slice(\d|\[.*?])`)
	nodeRange = regexp.MustCompile(`(\d+)(?:-(\d+))?`)
)

// A Layout says how the crowd's nodes are dealt to agents.
type Layout struct {
	// OwnAgents makes each node a machine of its own.
	OwnAgents bool `json:"own_agents,omitempty"`
	// Relays has the agents of Relayed go through each other.
	Relays bool `json:"relays,omitempty"`
	// Mixed adds a cluster that keeps its own Slurm, many kinds of node, real MPI programs and bookings.
	Mixed bool `json:"mixed,omitempty"`
	// Programs, if set, is the folder of the prolog, epilog and health check of Prepared.
	Programs string `json:"programs,omitempty"`
	// Keep has finished jobs expire.
	Keep bool `json:"keep,omitempty"`
	// Survivors adds jobs that outlive a node.
	Survivors bool `json:"survivors,omitempty"`
	// HasSlices adds SlicedMachine, and jobs for it.
	HasSlices bool `json:"slices,omitempty"`
	// Reserved adds jobs in a reservation and under a cap.
	Reserved bool `json:"reserved,omitempty"`
	// Urgent adds urgent and preemptible jobs.
	Urgent bool `json:"urgent,omitempty"`
}

// Amends reports whether running jobs are extended or lose a piece to a cancel, and whether some exclude nodes.
func (l Layout) Amends() bool { return l.Urgent || l.Programs != "" }

// shape gives a cluster's number of nodes, and of nodes for each agent.
func (l Layout) shape(cluster string) (nodes, each int) {
	switch {
	case cluster == Rank:
		return 2, 1
	case cluster == Bridged:
		return bridgedNodes, 1
	case l.OwnAgents:
		return crowdNodes, 1
	}
	return crowdNodes, nodesPerAgent
}

// Node names a cluster's nth node, from 1.
func Node(cluster string, n int) string { return fmt.Sprintf("%s%02d", cluster, n) }

// NodesOf lists a cluster's nodes before any growth.
func NodesOf(cluster string) (names []string) {
	nodes, _ := Layout{}.shape(cluster)
	for n := range nodes {
		names = append(names, Node(cluster, n+1))
	}
	return names
}

// Locate gives a node's cluster and agent, and whether it has GPUs.
func (l Layout) Locate(node string) (cluster, agent string, gpus bool) {
	cluster, n := splitNode(node)
	_, each := l.shape(cluster)
	return cluster, fmt.Sprintf("%s-agent-%d", cluster, (n-1)/each+1), n >= firstGPUNode && n <= crowdNodes
}

func splitNode(node string) (cluster string, n int) {
	parts := nodeName.FindStringSubmatch(node)
	n, _ = strconv.Atoi(parts[2])
	return parts[1], n
}

// Expand lists the nodes of one cluster's host list.
func Expand(list string) (names []string) {
	cluster := nodeName.FindStringSubmatch(list)
	for _, n := range numbersIn(sliceList.ReplaceAllString(list, "")) {
		names = append(names, Node(cluster[1], n))
	}
	for _, found := range sliceList.FindAllStringSubmatch(list, -1) {
		for _, n := range numbersIn(found[1]) {
			names = append(names, fmt.Sprint(SlicedMachine, "-slice", n))
		}
	}
	return names
}

func numbersIn(list string) (numbers []int) {
	for _, ends := range nodeRange.FindAllStringSubmatch(list, -1) {
		first, _ := strconv.Atoi(ends[1])
		last, _ := strconv.Atoi(ends[2])
		for n := first; n <= max(first, last); n++ {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// Replicas names a scheduler's processes.
func Replicas(group string) []string {
	return []string{group + "-replica-1", group + "-replica-2", group + "-replica-3"}
}

// Agents names a cluster's agents before any growth.
func (l Layout) Agents(cluster string) (names []string) {
	nodes, each := l.shape(cluster)
	if l.HasSlices && cluster == Sliced {
		nodes += each
	}
	for n := range nodes / each {
		names = append(names, fmt.Sprintf("%s-agent-%d", cluster, n+1))
	}
	return names
}

// GPUAgents names the agents that have a cluster's GPUs.
func (l Layout) GPUAgents(cluster string) []string {
	_, each := l.shape(cluster)
	return l.Agents(cluster)[(firstGPUNode-1)/each:]
}

// A Size is the state of a site's file.
type Size int

// A grown site has one more agent in each of the crowd's clusters, and a shrunk one lacks the nodes in Removed.
const (
	Original Size = iota
	Grown
	Shrunk
)

// Removed lists the nodes that a mixed site may lose.
var Removed = []string{"c47", "c48"}

// SiteFile writes the site. address gives that of a group's nth replica, from 0, and
// agents are dealt round the hosts.
func (l Layout) SiteFile(address func(group string, n int) string, hosts []string, slurmConf string, size Size) string {
	var file strings.Builder
	add := func(format string, args ...any) { fmt.Fprintf(&file, format+"\n", args...) }
	replicas := func(group string) {
		add("replicas = [%q, %q, %q]", address(group, 0), address(group, 1), address(group, 2))
	}
	add("name = \"check\"\n\n[policy.users]\n%s = { max_jobs = %d }\n%s = { max_rate = %d }", Quota, MaxJobs, Hasty, MaxRate)
	if l.Keep {
		add("\n[policy]\nkeep = \"%ds\"", KeepFor)
	}
	for _, account := range Accounts {
		add("\n[[account]]\nname = %q\nopen = true", account)
	}
	add("\n[[account]]\nname = %q\nopen = true\nurgent_node_hours = 1", OnShift)
	if l.Reserved {
		add("\n[[account]]\nname = %q\nopen = true\nbooking_node_hours = 100", Reserver)
		add("\n[[account]]\nname = %q\nopen = true\nmax_nodes = %d", Capped, Ration)
	}
	if l.Mixed {
		add("\n[[account]]\nname = %q\nopen = true\nbooking_node_hours = 100", Booker)
	}
	add("\n[parent]")
	replicas(Parent)
	dealt := 0
	for _, cluster := range Clusters {
		add("\n[[cluster]]\nname = %q", cluster)
		replicas(cluster)
		if l.Relays && cluster == Relayed {
			add("agents_per_relay = 4")
		}
		if l.Programs != "" && cluster == Prepared {
			add("prolog = '%[1]s/prolog'\nepilog = '%[1]s/epilog'\nhealth = '%[1]s/health'", l.Programs)
			add("prolog_limit = '%[1]ds'\nepilog_limit = '%[1]ds'\nhealth_interval = '%[2]ds'", PrologLimit, HealthInterval)
		}
		nodes, each := l.shape(cluster)
		if size == Grown && cluster != Rank {
			nodes += each
		} else if size == Shrunk && cluster == Relayed {
			nodes -= len(Removed)
		}
		for n := range nodes {
			node := Node(cluster, n+1)
			kind := l.KindOf(node)
			add("\n[[cluster.nodes]]\nnames = %q\ncpus = %d\nmemory = \"%dG\"", node, kind.CPUs, kind.GiB)
			if _, _, gpus := l.Locate(node); gpus {
				add("gpus = 1")
			}
			if kind.NVMe {
				add(`features = ["nvme"]`)
			}
		}
		for n := range nodes / each {
			add("\n[[cluster.agent]]\nnodes = \"%s[%02d-%02d]\"\nhost = %q", cluster, n*each+1, (n+1)*each, hosts[(dealt+n)%len(hosts)])
		}
		if l.HasSlices && cluster == Sliced {
			add("\n[[cluster.nodes]]\nnames = %q\ncpus = 4\nmemory = \"4G\"\nslices = %d", SlicedMachine, Slices)
			add("\n[[cluster.agent]]\nnodes = %q\nhost = %q", SlicedMachine, hosts[0])
		}
		dealt += len(l.Agents(cluster))
	}
	if l.Mixed {
		add("\n[[cluster]]\nname = %q", Bridged)
		replicas(Bridged)
		add("[cluster.slurm]\nconf = %q", slurmConf)
	}
	return file.String()
}
