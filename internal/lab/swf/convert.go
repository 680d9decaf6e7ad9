package swf

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
	"tutti/internal/text/suggest"
)

// Options says how a log is laid on a site. The zero value plays it as it is, on
// the largest cluster.
type Options struct {
	Cluster string
	// ProcsPerNode defaults to the header's MaxProcs over its MaxNodes, or 1.
	ProcsPerNode int
	// Couple is the share of jobs that get a piece on another cluster, an eighth their size.
	Couple float64
	Seed   uint64
	// OneUser gives all jobs one owner, so that they rank in submit order.
	OneUser bool
	// Jobs, if above 0, keeps only the first so many.
	Jobs int
}

type converter struct {
	Options
	*Notes
	site   *site.Site
	home   *site.Cluster
	others []*site.Cluster
	random *rand.Rand
	ids    map[string]bool
}

// Load reads a log, plain or .gz. The trace's zero is the first submission.
func Load(path string, s *site.Site, o Options) (*trace.Trace, *Notes, error) {
	c, err := newConverter(s, o)
	if err != nil {
		return nil, nil, err
	}
	l, err := parse(path, c.Notes)
	if err != nil {
		return nil, nil, err
	}
	if procs, nodes := l.header["maxprocs"], l.header["maxnodes"]; o.ProcsPerNode == 0 && procs > nodes && nodes >= 1 {
		c.Notes.ProcsPerNode = int(min(procs/nodes, 1<<20))
	}
	slices.SortStableFunc(l.entries, func(a, b entry) int { return cmp.Compare(a.fields[colSubmit], b.fields[colSubmit]) })
	t := &trace.Trace{}
	for i := 0; i < len(l.entries) && (o.Jobs == 0 || len(t.Lines) < o.Jobs); i++ {
		if line := c.convert(&l.entries[i]); line != nil {
			t.Lines = append(t.Lines, line)
		}
	}
	c.Notes.Jobs = len(t.Lines)
	if len(t.Lines) == 0 {
		return nil, nil, fmt.Errorf("%s: no line gives a job that %s can run%s", path, c.home.Name, c.Skipped.describe("skipped"))
	}
	first, longest := t.Lines[0].At, 0.0
	for _, line := range t.Lines {
		line.At -= first
		longest = max(longest, line.Limit)
	}
	// The last jobs need time to wait, and then to run.
	t.Stop = t.Lines[len(t.Lines)-1].At + 2*longest
	if t.Stop > trace.MaxSeconds {
		return nil, nil, fmt.Errorf("%s: the submit times span more than %.0f s", path, trace.MaxSeconds)
	}
	return t, c.Notes, nil
}

func newConverter(s *site.Site, o Options) (*converter, error) {
	c := &converter{Options: o, site: s, random: rand.New(rand.NewPCG(o.Seed, 0)), ids: map[string]bool{}}
	c.home = slices.MaxFunc(s.Clusters, func(a, b *site.Cluster) int { return len(a.Nodes) - len(b.Nodes) })
	if o.Cluster != "" {
		c.home = s.Cluster(o.Cluster)
	}
	switch {
	case c.home == nil:
		return nil, fmt.Errorf("unknown cluster %q%s", o.Cluster, suggest.Hint(o.Cluster, s.ClusterNames()))
	case !(o.Couple >= 0 && o.Couple <= 1):
		return nil, errors.New("the share of jobs to couple must be from 0 to 1")
	case o.Couple > 0 && len(s.Clusters) < 2:
		return nil, errors.New("coupling needs a site with two clusters or more")
	case o.ProcsPerNode < 0 || o.Jobs < 0:
		return nil, errors.New("a count cannot be negative")
	}
	c.others = slices.DeleteFunc(slices.Clone(s.Clusters), func(other *site.Cluster) bool { return other == c.home })
	c.Notes = &Notes{Cluster: c.home.Name, ProcsPerNode: max(o.ProcsPerNode, 1)}
	return c, nil
}

// convert returns the entry's job, or nil.
func (c *converter) convert(e *entry) *trace.Line {
	nodes := math.Ceil(e.procs() / float64(c.Notes.ProcsPerNode))
	why := e.unplayable()
	if why == "" && nodes > float64(len(c.home.Nodes)) {
		why = fmt.Sprintf("wider than the %d nodes of %s", len(c.home.Nodes), c.home.Name)
	}
	if why != "" {
		c.Skipped.add(why, e.line)
		return nil
	}
	l := &trace.Line{
		At: e.fields[colSubmit], ID: fmt.Sprintf("j%.0f", e.fields[colJob]), User: "u",
		Limit: c.limit(e), Runtime: new(e.fields[colRuntime]),
		Pieces: []trace.Piece{{Cluster: c.home.Name, Nodes: int32(nodes)}},
	}
	if c.ids[l.ID] {
		l.ID += fmt.Sprintf("-line%d", e.line)
		c.Changed.add("a repeated job number, so the id has the line added", e.line)
	}
	c.ids[l.ID] = true
	if !c.OneUser && e.fields[colUser] >= 0 {
		l.User = fmt.Sprintf("u%.0f", e.fields[colUser])
	}
	if e.fields[colStatus] == 0 {
		l.Exit = 1
	}
	if c.random.Float64() < c.Couple {
		other := c.others[c.random.IntN(len(c.others))]
		l.Pieces = append(l.Pieces, trace.Piece{Cluster: other.Name, Nodes: int32(min(int(nodes+7)/8, len(other.Nodes)))})
		c.Coupled++
	}
	return l
}

func (c *converter) limit(e *entry) float64 {
	limit := e.fields[colLimit]
	if limit <= 0 {
		limit = e.fields[colRuntime]
		c.Changed.add("no time limit, so the runtime is its limit", e.line)
	}
	if most := c.site.Policy.MaxLimit.Seconds(); limit > most {
		limit = most
		c.Changed.add("a time limit above the site's, so it is cut", e.line)
	}
	if e.fields[colRuntime] > limit {
		c.Changed.add("ran past its limit, so it times out", e.line)
	}
	return limit
}
