package gen

import (
	"slices"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

var (
	jobLimits      = newMenu([]float64{10, 30, 60, 120, 240, 360, 480, 720, 1440}, 6, 12, 20, 18, 16, 8, 7, 8, 5)
	workflowLimits = newMenu([]float64{15, 30, 60, 120, 240}, 14, 26, 32, 20, 8)
	wideLimits     = newMenu([]float64{60, 120, 180}, 50, 40, 10)
	ensembleLimits = newMenu([]float64{15, 20, 30}, 1, 1, 1)
)

// A shape is a job without its owner, times and fate. Jobs share their pieces.
type shape struct {
	pieces []trace.Piece
	limit  float64
}

// A pool is the requests that users make of one cluster.
type pool struct {
	name  string
	nodes int
	gpus  bool
	// asks[0] takes any node. The next each describe one class, and any more a feature.
	asks    []trace.Piece
	fits    []int
	weights weights
	// idle has the asks for the classes that no work is tied to.
	idle []trace.Piece
}

func newPool(c *site.Cluster) *pool {
	p := &pool{name: c.Name, nodes: len(c.Nodes), asks: []trace.Piece{{Cluster: c.Name}}}
	if c.HasSlices() {
		p.asks[0].CPUs = 1
	}
	for _, class := range c.Classes {
		p.gpus = p.gpus || class.GPUs > 0
		ask := trace.Piece{Cluster: c.Name, Storage: trace.Size(class.Storage), Features: class.Features}
		if class.GPUs > 0 {
			ask.GPUs, ask.GPUType = int32(class.GPUs), class.GPUType
		} else {
			ask.CPUs, ask.Memory = int32(class.CPUs), trace.Size(class.Memory)
		}
		p.asks = append(p.asks, ask)
	}
	for _, ask := range p.asks {
		p.fits = append(p.fits, nodesFor(c, ask))
	}
	// Half the work takes any node, and so can fill whichever class has room.
	p.weights = weigh(len(p.asks), func(i int) float64 {
		if i == 0 {
			return float64(p.nodes)
		}
		return float64(c.Classes[i-1].Count)
	})
	return p
}

func nodesFor(c *site.Cluster, ask trace.Piece) (nodes int) {
	for _, class := range c.Matching(ask.Spec()) {
		nodes += c.Classes[class].Count
	}
	return nodes
}

// piece draws a request for at most a quarter of the nodes that can meet it.
func (g *generator) piece(p *pool, exponent float64, most int) trace.Piece {
	i := g.pick(p.weights)
	piece := p.asks[i]
	piece.Nodes = g.size(exponent, max(1, min(most, p.fits[i]/4)))
	return piece
}

func (g *generator) ordinary(p *pool) shape {
	return shape{[]trace.Piece{g.piece(p, 0.75, 4096)}, g.seconds(jobLimits)}
}

// partner draws a cluster that is not among the pieces, and a wanted one if it can.
func (g *generator) partner(pieces []trace.Piece, wanted func(*pool) bool) *pool {
	return g.pools[g.pick(weigh(len(g.pools), func(i int) float64 {
		p := g.pools[i]
		switch {
		case slices.ContainsFunc(pieces, func(taken trace.Piece) bool { return taken.Cluster == p.name }):
			return 0
		case !wanted(p):
			return 1e-6
		}
		return float64(p.nodes)
	}))]
}

func anyPool(*pool) bool { return true }

func hasGPUs(p *pool) bool { return p.gpus }

// workflow draws a main piece, mostly on a large cluster, with small partners.
func (g *generator) workflow() shape {
	if g.chance(g.Wide) {
		if g.chance(0.6) {
			return g.wide(512, 64)
		}
		return g.wide(256, 32)
	}
	pieces := []trace.Piece{g.piece(g.pools[g.pick(g.mains)], 0.72, 128)}
	for len(pieces) < max(2, g.Pieces) || len(pieces) < min(3, len(g.pools)) && g.chance(0.15) {
		pieces = append(pieces, g.piece(g.partner(pieces, anyPool), 1.8, 16))
	}
	return shape{pieces, g.seconds(workflowLimits)}
}

// wide draws a simulation on the largest cluster that feeds GPUs on another.
func (g *generator) wide(main, side int) shape {
	pieces := []trace.Piece{{Cluster: g.largest.name, Nodes: int32(max(1, min(main, g.largest.nodes/3)))}}
	p := g.partner(pieces, hasGPUs)
	piece := p.asks[1]
	piece.GPUType, piece.Nodes = "", int32(max(1, min(side, p.fits[1]/4)))
	return shape{append(pieces, piece), g.seconds(wideLimits)}
}

// member draws the small workflow that an ensemble repeats.
func (g *generator) member() shape {
	pieces := []trace.Piece{g.piece(g.pools[g.pick(g.mains)], 1, 4)}
	return shape{append(pieces, g.piece(g.partner(pieces, anyPool), 1, 1)), g.seconds(ensembleLimits)}
}

// fate draws a runtime and an exit code. Most jobs use under half their limit.
func (g *generator) fate(limit float64) (runtime float64, exit int32) {
	switch draw := g.Float64(); {
	case draw < 0.05:
		return limit * g.between(1.05, 2), 0
	case draw < 0.12:
		return limit * g.spread(0.002, 0.5), 1
	}
	return limit * (0.03 + 0.95*g.Float64()*g.between(0.6, 1)), 0
}

// repeats draws how many jobs of a shape a user submits together.
func (g *generator) repeats(s shape) int {
	if s.pieces[0].Nodes <= 8 && g.chance(0.06) {
		return int(g.spread(2, 50))
	}
	return 1
}
