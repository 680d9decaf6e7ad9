package site

import (
	"cmp"
	"fmt"
	"slices"

	"tutti/internal/text/tomlfile"
)

const (
	// mostDirect is the most agents that all talk to their leader directly by default.
	mostDirect = 1000
	// usualPerRelay leaves a leader 400 relays to hear for every 100,000 agents.
	usualPerRelay = 256
	mostPerRelay  = 2048
)

func (c *Cluster) readRelays(t tomlfile.Table) {
	c.perRelay = t.Int("agents_per_relay", 2, mostPerRelay)
}

// Relayed reports whether the cluster's agents reach its replicas through relays.
func (c *Cluster) Relayed() bool { return c.perRelay != 0 || c.AgentCount() > mostDirect }

// A Block is agents with consecutive numbers, some of which relay for all of them.
type Block struct {
	// Index counts from 0. First and Last are agents' numbers.
	Index, First, Last int
	// Relays are its first agent, its last if it is full, and its second. So no run of
	// neighbours that fail takes all the relays from a full block and leaves other agents,
	// and a cluster that grows keeps those that it had.
	Relays []int
}

// Has reports whether an agent is in the block.
func (b Block) Has(agent int) bool { return b.First <= agent && agent <= b.Last }

// IsRelay reports whether an agent is one of the block's relays.
func (b Block) IsRelay(agent int) bool { return slices.Contains(b.Relays, agent) }

// BlockSize returns how many agents a full block has.
func (c *Cluster) BlockSize() int { return cmp.Or(c.perRelay, usualPerRelay) }

// BlockOf returns an agent's block.
func (c *Cluster) BlockOf(agent int) Block {
	size := c.BlockSize()
	index := (agent - 1) / size
	first, end := index*size+1, (index+1)*size
	b := Block{Index: index, First: first, Last: min(end, c.AgentCount())}
	for _, relay := range []int{first, end, first + 1} {
		if b.Has(relay) && !b.IsRelay(relay) {
			b.Relays = append(b.Relays, relay)
		}
	}
	return b
}

// Blocks returns all the cluster's blocks, in order.
func (c *Cluster) Blocks() []Block {
	var blocks []Block
	for first := 1; first <= c.AgentCount(); first += c.BlockSize() {
		blocks = append(blocks, c.BlockOf(first))
	}
	return blocks
}

// checkRelays refuses the removal of all the relays that some agent needs.
func (c *Cluster) checkRelays() error {
	stays := func(agent Agent) bool { return c.anyStays(agent.Nodes) }
	for _, b := range c.Blocks() {
		served := slices.ContainsFunc(b.Relays, func(relay int) bool { return stays(c.Agents[relay-1]) })
		if c.Relayed() && !served && slices.ContainsFunc(c.Agents[b.First-1:b.Last], stays) {
			return fmt.Errorf("agents %d to %d would have no relay left: keep %s in the file, with its agent running",
				b.First, b.Last, c.Nodes[c.Agents[b.First-1].Nodes[0]].Name)
		}
	}
	return nil
}
