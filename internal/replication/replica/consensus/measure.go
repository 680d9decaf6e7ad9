package consensus

import (
	"strconv"

	"tutti/internal/contract/core"
)

// Measure implements core.Measurer. Only a leader hears from every replica.
func (n *Node) Measure(gauge core.Gauge) {
	gauge.Flag("disk_full", n.disk.full)
	gauge("disk_write_seconds", n.writeTime().Seconds())
	if n.Leads() {
		voters := len(n.store.Members().GetVoters())
		gauge("raft_voters", float64(voters))
		gauge("raft_lost_members", float64(max(0, n.config.Replicas-voters)))
		for _, p := range n.peers {
			gauge.Flag("raft_follower_up", n.up(p) && !n.recovering(p), strconv.FormatUint(p.id, 10))
		}
	}
}
