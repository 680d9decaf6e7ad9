package record

import (
	"fmt"
	"slices"
	"strings"
)

// What a mixed site has besides.
const (
	// Bridged is a cluster that keeps its own Slurm. A node's "agent" there is whatever of Tutti's runs on it.
	Bridged = "s"
	// Controller is its slurmctld.
	Controller = Bridged + "-slurmctld"
	// Booker is an account that may book starts.
	Booker = "booker"

	bridgedNodes = 12
)

// Slurmd names the daemon of the bridged cluster's nth node, from 1.
func Slurmd(n int) string { return fmt.Sprint(Bridged, "-slurmd-", n) }

// Schedulers lists the site's groups by their numbers.
func (l Layout) Schedulers() []string {
	if l.Mixed {
		return append(slices.Clone(Groups), Bridged)
	}
	return Groups
}

// A Kind is what a node has, or the least that a piece needs.
type Kind struct {
	CPUs int  `json:"cpus,omitempty"`
	GiB  int  `json:"gib,omitempty"`
	NVMe bool `json:"nvme,omitempty"`
}

// Meets reports whether a node of this kind has all that is needed.
func (k Kind) Meets(need Kind) bool {
	return k.CPUs >= need.CPUs && k.GiB >= need.GiB && (k.NVMe || !need.NVMe)
}

// KindOf describes a node. In a mixed site, each of the crowd's clusters has 18 kinds without GPUs, and 12 with.
func (l Layout) KindOf(node string) Kind {
	if cluster, n := splitNode(node); l.Mixed && cluster != Rank {
		return Kind{CPUs: 4 << (n % 3), GiB: 8 << (n / 3 % 3), NVMe: n/9%2 == 1}
	}
	return Kind{CPUs: 4, GiB: 8}
}

// SlurmConf writes the bridged cluster's slurm.conf, with all of Slurm's files in dir. The controller listens
// on port, and the nodes, which are dealt round the hosts, on the ports after it.
func SlurmConf(dir, controller string, hosts []string, port int) string {
	conf := strings.ReplaceAll(`ClusterName=check
SlurmUser=root
AuthInfo=socket=DIR/munge.sock
StateSaveLocation=DIR/state
SlurmdSpoolDir=DIR/%n.spool
SlurmctldPidFile=DIR/slurmctld.pid
SlurmdPidFile=DIR/%n.pid
SlurmctldLogFile=DIR/slurmctld.log
SlurmdLogFile=DIR/%n.log
SlurmdParameters=config_overrides
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
SelectType=select/cons_tres
MailProg=/bin/true
MpiDefault=none
ReturnToService=2
SlurmdTimeout=60
KillWait=5
`, "DIR", dir) + fmt.Sprintf("SlurmctldHost=%s\nSlurmctldPort=%d\n", controller, port)
	if controller == "localhost" {
		conf += "CommunicationParameters=NoCtldInAddrAny,NoInAddrAny\n"
	}
	for i, node := range NodesOf(Bridged) {
		conf += fmt.Sprintf("NodeName=%s NodeHostname=%s NodeAddr=%[2]s Port=%d CPUs=1\n", node, hosts[i%len(hosts)], port+1+i)
	}
	return conf + "PartitionName=batch Nodes=ALL Default=YES MaxTime=1-0 OverSubscribe=EXCLUSIVE\n"
}
