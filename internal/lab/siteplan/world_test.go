package siteplan

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/lab/audit"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
)

var (
	seeds     = flag.Uint64("seeds", 0, "how many sites each test draws, in place of its own number")
	events    = flag.Bool("events", false, "print every message and witness")
	firstSeed = flag.Uint64("first", 0, "the first seed")
)

const hour = 3600.0

const accounts = `name = 'drawn'
[policy]
half_life = '3650d'
[[account]]
name = 'science'
shares = 3
[[account]]
name = 'physics'
parent = 'science'
users = ['ann', 'bob']
[[account]]
name = 'biology'
parent = 'science'
users = ['cy']
urgent_node_hours = 100
`

var owners = []Owner{{"", "eve"}, {"", "fay"}, {"physics", "ann"}, {"physics", "bob"}, {"biology", "cy"}, {"", "gus"}}

// A world is a drawn site, with the real parent and children.
type world struct {
	*rand.Rand
	*sim.Sim
	t     *testing.T
	site  *site.Site
	trace trace.Trace
	// Its jobs are of the first so many owners, and so many in a hundred are workflows, or have a priority.
	owners, workflows, urgent int
	lines                     []*trace.Line
}

func eachSeed(t *testing.T, count uint64, test func(t *testing.T, seed uint64)) {
	if *seeds != 0 {
		count = *seeds
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func clusterText(name rune, nodes int) string {
	return fmt.Sprintf("[[cluster]]\nname = '%[1]c'\n[[cluster.nodes]]\nnames = '%[1]c[1-%d]'\ncpus = 1\nmemory = '1G'\n", name, nodes)
}

// newWorld has 2 to 10 clusters. Its owners have used them unevenly in its first 100 s, so their ranks differ from one to the next.
// edits are pairs of an old and a new text for the site file.
func newWorld(t *testing.T, seed uint64, options sim.Options, edits ...string) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 32)), t: t}
	w.owners, w.workflows, w.urgent = 1+w.IntN(len(owners)), 30+30*w.IntN(3), 15*(w.IntN(3)/2)
	text := accounts
	for c := range 2 + seed%9 {
		text += clusterText(rune('a'+c), 4+w.IntN(9))
	}
	var err error
	if w.site, err = site.Parse("drawn.toml", []byte(strings.NewReplacer(edits...).Replace(text))); err != nil {
		t.Fatal(err)
	}
	if w.Sim, err = sim.New(w.site, &w.trace, options); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(w.Close)
	w.Start()
	for _, c := range w.site.Clusters {
		for i, owner := range owners[:w.owners] {
			w.submit(float64(15*i), owner, &trace.Line{Limit: 10, Runtime: new(1 + 8*w.Float64()), Pieces: []trace.Piece{{Cluster: c.Name, Nodes: 4}}})
		}
	}
	return w
}

func (w *world) submit(at float64, owner Owner, l *trace.Line) {
	l.ID, l.User, l.Account = fmt.Sprint("j", len(w.lines)), owner.User, owner.Account
	w.lines = append(w.lines, l)
	w.send(at, l)
}

func (w *world) send(at float64, l *trace.Line) {
	l.At = at
	w.At(at, func() { w.Send(l) })
}

// submitAny draws a job or a workflow. No part is so wide that it would keep a spare.
func (w *world) submitAny(at, limit, runtime float64) *trace.Line {
	l, parts := &trace.Line{Limit: limit, Runtime: &runtime}, 1
	if w.IntN(100) < w.workflows {
		parts, l.FixedStart = 2+w.IntN(1+w.IntN(2)*(len(w.site.Clusters)-2)), w.IntN(5) == 0
	}
	for _, i := range w.Perm(len(w.site.Clusters))[:parts] {
		c := w.site.Clusters[i]
		l.Pieces = append(l.Pieces, trace.Piece{Cluster: c.Name, Nodes: 1 + w.Int32N(int32(min(7, c.Size())))})
	}
	if w.IntN(100) < w.urgent {
		l.Priority = 1 + w.Int32N(2)
	}
	w.submit(at, owners[w.IntN(w.owners)], l)
	return l
}

func (w *world) finish() *record.Record {
	w.trace.Stop = w.Now()
	played, err := w.Finish()
	if err != nil {
		w.t.Fatal(err)
	}
	if report := audit.Check(played); !report.OK() {
		w.t.Errorf("the audit failed:\n%v", report)
	}
	return played
}

// String lists each cluster's runs, and then its queue.
func (p *Plan) String() string {
	var text strings.Builder
	for _, c := range p.state.Site.Clusters {
		fmt.Fprintf(&text, "%s has %d nodes\n", c.Name, c.Size())
		list := func(j *Job, start float64) {
			fmt.Fprintf(&text, "  %6d %s %-8s priority %d, at %.1f for %.1f, %v\n",
				j.ID, j.User, []string{"waits", "promised", "runs"}[j.Stage], j.Priority, start, j.Limit.Seconds(), j.Nodes)
		}
		for _, j := range p.state.Jobs {
			if j.Stage == Running && j.Nodes[c.Name] > 0 {
				list(j, j.Start.Seconds())
			}
		}
		for _, j := range p.queues[c.Name] {
			list(j, p.Starts[j].Seconds())
		}
	}
	return text.String()
}
