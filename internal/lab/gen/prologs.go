package gen

import (
	"errors"
	"math"

	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// meanSickness is how many seconds a node stays sick.
const meanSickness = 4 * 3600

func (c *Config) checkPrologs() error {
	for _, span := range [][]float64{c.Prolog, c.Epilog} {
		if span != nil && (len(span) != 2 || !(span[0] >= 0 && span[1] >= span[0] && span[1] <= trace.MaxSeconds)) {
			return errors.New("give a prolog's or an epilog's least and most seconds, as in 10,140")
		}
	}
	if c.Epilog != nil && c.Prolog == nil {
		return errors.New("an epilog needs a prolog")
	}
	return nil
}

// prologs gives every node one, from before the backlog.
func (g *generator) prologs() (lines []*trace.Line) {
	if g.Prolog == nil {
		return nil
	}
	at := -1.0
	for _, job := range g.jobs {
		at = min(at, job.At)
	}
	for _, cluster := range g.site.Clusters {
		var names []string
		for _, node := range cluster.Nodes {
			names = append(names, node.Name)
		}
		lines = append(lines, &trace.Line{At: at - 1, Prologs: trace.Prologs{Prolog: hostlist.Compress(names), Takes: g.Prolog, Epilog: g.Epilog}})
	}
	return lines
}

// sicknesses keeps a share of the nodes sick from zero on, each for hours. Without prologs they can only fail launches.
func (g *generator) sicknesses() (lines []*trace.Line) {
	if g.Sick == 0 {
		return nil
	}
	ways, mean, sick := trace.Sicknesses[:1], meanSickness/g.Compress, g.Sick*Nodes(g.site)
	if g.Prolog != nil {
		ways = trace.Sicknesses[:3]
	}
	bySize := weigh(len(g.pools), func(i int) float64 { return float64(g.pools[i].nodes) })
	add := func(at float64) {
		nodes := g.site.Clusters[g.pick(bySize)].Nodes
		lines = append(lines, &trace.Line{
			At: milli(at), NodeSick: nodes[g.IntN(len(nodes))].Name, How: ways[g.IntN(len(ways))], For: milli(1 + mean*g.ExpFloat64()),
		})
	}
	for range int(math.Round(sick)) {
		add(0)
	}
	for at := range g.arrivals(Rate(sick/mean), g.stop) {
		add(at)
	}
	return lines
}
