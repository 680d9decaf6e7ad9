package site

import "slices"

const (
	// usualArbiters is how many an agent has. A district has one more, so that they have as many themselves.
	usualArbiters    = 3
	districtArbiters = usualArbiters + 1
)

// A District is one or more whole blocks, of about 256 agents in all. A few of them are the arbiters of all.
type District struct {
	// First and Last are agents' numbers. Last leaves room for the cluster to grow.
	First, Last int
	Arbiters    []int
}

// DistrictOf returns an agent's district. Agents that are too few for one of their own belong to the one before.
func (c *Cluster) DistrictOf(agent int) District {
	count, size := c.AgentCount(), c.BlockSize()*max(1, usualPerRelay/c.BlockSize())
	last := max(0, count-districtArbiters) / size
	index := min((agent-1)/size, last)
	d := District{First: index*size + 1, Last: (index + 1) * size}
	if index == last {
		d.Last += districtArbiters - 1
	}
	// These places lie far apart, and so in different racks. The first two are those of relays, and a district that doubles keeps all its arbiters but one.
	for _, place := range []int{0, size - 1, 128, 64, 32, 16, 8, 4, 2, 1, 3} {
		if place < size && d.First+place <= count && len(d.Arbiters) < districtArbiters && !d.IsArbiter(d.First+place) {
			d.Arbiters = append(d.Arbiters, d.First+place)
		}
	}
	return d
}

// Has reports whether an agent is in the district.
func (d District) Has(agent int) bool { return d.First <= agent && agent <= d.Last }

// IsArbiter reports whether an agent is one of the district's arbiters.
func (d District) IsArbiter(agent int) bool { return slices.Contains(d.Arbiters, agent) }

// ArbitersOf returns the arbiters of one of the district's agents.
func (d District) ArbitersOf(agent int) []int {
	others := slices.DeleteFunc(slices.Clone(d.Arbiters), func(arbiter int) bool { return arbiter == agent })
	return others[:min(len(others), usualArbiters)]
}
