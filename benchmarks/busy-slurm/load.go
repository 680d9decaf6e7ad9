package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tutti/internal/lab/trace"
	"tutti/internal/text/jsonl"
)

// A load keeps two equal clusters full. Three users with small shares own a backlog of four jobs for each node, and so
// rank last. Eleven others bring most of the new work, and all the workflows.
type load struct {
	nodes int
	// stretch multiplies every time. At 1, limits are from 4 to 20 minutes.
	stretch float64
	// minutes is for how long workflows arrive, before that.
	minutes float64
	// ahead is how many jobs the eleven have in each backlog.
	ahead int
	// widest is the most nodes that a workflow's larger piece has.
	widest int
	// opposite has half of the eleven do their ordinary work on each cluster. So each cluster ranks the other half first.
	opposite bool
	// windDown is how many minutes before the end workflows stop arriving, before the stretch.
	windDown float64
}

var loads = map[string]load{
	"short":    {nodes: 128, stretch: 1, minutes: 25, widest: 16, windDown: 8},
	"behind":   {nodes: 128, stretch: 1, minutes: 25, widest: 16, windDown: 8, ahead: 150},
	"low":      {nodes: 128, stretch: 1, minutes: 20, widest: 16, windDown: 40, ahead: 60},
	"wide":     {nodes: 128, stretch: 1, minutes: 40, widest: 80, windDown: 15},
	"opposite": {nodes: 128, stretch: 1, minutes: 25, widest: 48, windDown: 25, ahead: 30, opposite: true},
	"hours":    {nodes: 128, stretch: 15, minutes: 12, widest: 16, windDown: 8},
}

const (
	hoarders, others = 3, 11
	// These are shares of the capacity. The rest is the others' ordinary jobs.
	hoardersWork, coupledWork = 0.3, 0.15
	// Workflows begin to arrive after so many minutes, before the stretch.
	warmUp = 3
)

var clusters = []string{"ash", "birch"}

type drawer struct {
	*rand.Rand
	load
}

// size is spread evenly over the powers of two up to most, with more of the small ones.
func (d drawer) size(most int) int32 {
	return int32(math.Round(math.Pow(float64(most), math.Pow(d.Float64(), 1.8))))
}

func (d drawer) job(user string, pieces ...trace.Piece) *trace.Line {
	limit := 60 * d.stretch * []float64{4, 6, 8, 12, 20}[d.IntN(5)]
	runtime := math.Round(limit * (0.1 + 0.45*d.Float64()))
	if len(pieces) == 1 && d.IntN(25) == 0 {
		runtime = 2 * limit
	}
	return &trace.Line{At: -1, User: user, Limit: limit, Runtime: &runtime, Pieces: pieces}
}

func (d drawer) hoarder() string { return fmt.Sprint("hoarder", d.IntN(hoarders)) }
func (d drawer) other() string   { return fmt.Sprint("user", d.IntN(others)) }

func (d drawer) workflow() *trace.Line {
	sizes := []int32{1 + d.size(d.widest), d.size(d.widest / 4)}
	big := d.IntN(2)
	return d.job(d.other(), trace.Piece{Cluster: clusters[0], Nodes: sizes[big]}, trace.Piece{Cluster: clusters[1], Nodes: sizes[1-big]})
}

// arrivals returns jobs at random times, which keep so many nodes busy on average.
func (d drawer) arrivals(draw func() *trace.Line, nodes, from, until float64) (lines []*trace.Line) {
	const samples = 5000
	var work float64
	for range samples {
		l := draw()
		for _, p := range l.Pieces {
			work += l.NodeSeconds(p) / samples
		}
	}
	for at := from + d.ExpFloat64()*work/nodes; at < until; at += d.ExpFloat64() * work / nodes {
		lines = append(lines, draw())
		lines[len(lines)-1].At = at
	}
	return lines
}

func (l load) draw(seed uint64) *trace.Trace {
	d, minute, nodes := drawer{rand.New(rand.NewPCG(seed, 0)), l}, 60*l.stretch, float64(l.nodes)
	t := &trace.Trace{Stop: (warmUp + l.minutes + l.windDown) * minute}
	t.Lines = d.arrivals(d.workflow, 2*coupledWork*nodes, warmUp*minute, (warmUp+l.minutes)*minute)
	for half, cluster := range clusters {
		other := d.other
		if l.opposite {
			other = func() string { return fmt.Sprint("user", 2*d.IntN(others/2)+half) }
		}
		of := func(user func() string) func() *trace.Line {
			return func() *trace.Line { return d.job(user(), trace.Piece{Cluster: cluster, Nodes: d.size(l.nodes / 4)}) }
		}
		for range 4 * l.nodes {
			t.Lines = append(t.Lines, of(d.hoarder)())
		}
		for range l.ahead {
			t.Lines = append(t.Lines, of(other)())
		}
		t.Lines = slices.Concat(t.Lines, d.arrivals(of(d.hoarder), hoardersWork*nodes, 0, t.Stop), d.arrivals(of(other), (1-hoardersWork-coupledWork)*nodes, 0, t.Stop))
	}
	slices.SortStableFunc(t.Lines, func(a, b *trace.Line) int { return cmp.Compare(a.At, b.At) })
	for i, line := range t.Lines {
		line.ID = fmt.Sprint("j", i)
	}
	return t
}

// write returns the path of the site file.
func (l load) write(folder string, t *trace.Trace) (string, error) {
	folder, err := filepath.Abs(folder)
	if err != nil {
		return "", err
	}
	var users []string
	for i := range hoarders {
		users = append(users, fmt.Sprintf("hoarder%d = 1", i))
	}
	for i := range others {
		users = append(users, fmt.Sprintf("user%d = 3", i))
	}
	path, conf := filepath.Join(folder, "site.toml"), filepath.Join(folder, "slurm.conf")
	text := fmt.Appendf(nil, "name = 'busy'\n[[account]]\nname = 'all'\nusers = { %s }\n", strings.Join(users, ", "))
	for i, cluster := range clusters {
		each := strings.Split(*rights, ",")
		text = fmt.Appendf(text, "[[cluster]]\nname = %q\n[cluster.slurm]\nconf = %q\nrights = %q\n", cluster, conf, each[i%len(each)])
	}
	return path, errors.Join(os.MkdirAll(folder, 0o777), os.WriteFile(path, text, 0o666), jsonl.Create(filepath.Join(folder, "trace.jsonl"), t.Write),
		os.WriteFile(conf, fmt.Appendf(nil, `NodeName=n[1-%d]
PartitionName=batch Nodes=ALL Default=YES
PriorityType=priority/multifactor
PriorityWeightFairshare=10000
PriorityWeightAge=2000
PriorityWeightJobSize=1000
PriorityMaxAge=%.0f
PriorityDecayHalfLife=%.0f
PriorityCalcPeriod=%.0f
`, l.nodes, 120*l.stretch, 480*l.stretch, min(l.stretch, 5)), 0o666))
}
