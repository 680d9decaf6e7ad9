package agent

import (
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

// SetUnconfined says why the machine runs no script in its slices. It comes before any session.
func (a *Agent) SetUnconfined(why string) { a.greeting.Unconfined = why }

// SlicesAmong describes those of an agent's nodes that are slices. It returns nil if none is.
func SlicesAmong(cluster *site.Cluster, agent int, nodes ...int32) (own *wire.Slices) {
	for _, node := range nodes {
		number, class := cluster.SliceOf(int(node))
		if number == 0 {
			continue
		}
		if own == nil {
			own = &wire.Slices{
				All: int32(class.Slices), Cpus: int32(class.CPUs), Memory: class.Memory, Gpus: int32(class.GPUs), SharedAgent: isShared(cluster, agent),
			}
		}
		own.Numbers = append(own.Numbers, int32(number))
	}
	return own
}

func isShared(cluster *site.Cluster, agent int) bool {
	var last string
	for _, name := range cluster.NodesOf(agent) {
		if last != "" && hostlist.WithSlices.Machine(name) != last {
			return true
		}
		last = hostlist.WithSlices.Machine(name)
	}
	return false
}
