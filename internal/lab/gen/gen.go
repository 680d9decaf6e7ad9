package gen

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

// ensembleSeconds is how long the submission of an ensemble takes.
const ensembleSeconds = 2

type generator struct {
	Config
	dice
	site    *site.Site
	stop    float64
	pools   []*pool
	largest *pool
	// mains weighs the clusters for a workflow's main piece.
	mains weights
	// arriving and queued weigh the users, busiest first. Fair-share serves
	// light users at once, so the backlog leans further to the busy ones.
	arriving, queued weights
	// couplers orders the users by how many workflows they run.
	couplers []int
	users    []string
	jobs     []*trace.Line
}

// Generate returns the trace that c describes. The same inputs give the same trace.
func Generate(s *site.Site, c Config) (*trace.Trace, error) {
	c.resolve(s)
	if err := c.check(s); err != nil {
		return nil, err
	}
	g := newGenerator(s, c)
	if c.Giant > g.largest.nodes {
		return nil, fmt.Errorf("the giant workflow needs %d nodes, but the largest cluster has %d", c.Giant, g.largest.nodes)
	}
	if largest := s.Cluster(g.largest.name); c.IdleKinds >= len(largest.Classes) {
		return nil, fmt.Errorf("%s has %d kinds of node, and one must have work", largest.Name, len(largest.Classes))
	} else if c.Tied >= 0 {
		g.largest.tie(largest, c.Tied, c.IdleKinds)
	}
	lines := float64(c.Backlog) + float64(c.Ensembles)*float64(c.EnsembleSize) +
		g.stop*float64(max(c.Jobs, 0)+c.Trickle+c.Workflows+c.Bookings+c.UrgentStarts+c.Queries+c.NodeFailures+c.Faults) + c.Sick*Nodes(s)*g.stop*c.Compress/meanSickness
	if lines > MaxLines {
		return nil, tooLong(lines)
	}
	g.addWorkflows()
	if err := g.addOrdinary(lines); err != nil {
		return nil, err
	}
	g.addBacklog()
	g.addTrickle()
	if err := g.addBookings(); err != nil {
		return nil, err
	}
	g.makePreemptible()
	kills, err := g.addUrgent()
	if err != nil {
		return nil, err
	}
	g.nameJobs()
	return sorted(slices.Concat(g.jobs, g.cancels(), g.queries(), g.nodeFailures(), g.faults(), kills, g.prologs(), g.sicknesses()), g.stop), nil
}

func tooLong(lines float64) error {
	return fmt.Errorf("the trace would have about %.0f lines, and the limit is %d: shorten it or lower its rates", lines, MaxLines)
}

func newGenerator(s *site.Site, c Config) *generator {
	g := &generator{Config: c, dice: dice{rand.New(rand.NewPCG(c.Seed, 0))}, site: s, stop: c.Duration.Seconds()}
	for _, cluster := range s.Clusters {
		g.pools = append(g.pools, newPool(cluster))
	}
	g.largest = slices.MaxFunc(g.pools, func(a, b *pool) int { return a.nodes - b.nodes })
	g.mains = weigh(len(g.pools), func(i int) float64 {
		if g.pools[i] == g.largest {
			return 2 * float64(g.largest.nodes)
		}
		return float64(g.pools[i].nodes)
	})
	g.arriving, g.queued, g.couplers = zipf(c.Users, 1.1), zipf(c.BacklogUsers, 1.5), g.Perm(c.Users)
	for i := range c.Users {
		g.users = append(g.users, "u"+strconv.Itoa(i+1))
	}
	return g
}

func sorted(lines []*trace.Line, stop float64) *trace.Trace {
	lines = slices.DeleteFunc(lines, func(l *trace.Line) bool { return l.At >= stop })
	slices.SortStableFunc(lines, byTime)
	return &trace.Trace{Lines: lines, Stop: stop}
}

func byTime(a, b *trace.Line) int { return cmp.Compare(a.At, b.At) }

// add appends one job of a shape.
func (g *generator) add(s shape, at float64, user int) *trace.Line {
	limit := min(s.limit/g.Compress, g.site.Policy.MaxLimit.Seconds())
	runtime, exit := g.fate(limit)
	l := &trace.Line{At: milli(at), User: g.users[user], Limit: milli(limit), Runtime: new(milli(runtime)), Exit: exit, Pieces: s.pieces}
	if g.Accounts > 0 {
		l.Account = "a" + strconv.Itoa(user%g.Accounts+1)
	}
	g.jobs = append(g.jobs, l)
	return l
}

// addSingle appends a job that may have admin priority, or may ask to begin later.
func (g *generator) addSingle(s shape, at float64, user int) {
	l := g.add(s, at, user)
	if at >= 0 && g.chance(g.Begins) {
		l.Begin = new(milli(at + g.spread(300, 6*3600)/g.Compress))
	}
	if at >= 0 && g.chance(g.Urgent) {
		l.Priority = 1 + g.Int32N(2)
	}
}

// addBatch appends at most room ordinary jobs that a user submits together.
func (g *generator) addBatch(p *pool, at float64, user, room int) {
	s := g.ordinary(p)
	// Backfill has already taken most of the small, short jobs out of a real
	// queue. A backlog that still had them would shrink by a quarter in a day.
	for at < 0 && s.pieces[0].Nodes < 8 && s.limit <= 2*3600 && g.chance(0.9) {
		s = g.ordinary(p)
	}
	g.addSingle(s, at, user)
	for range min(g.repeats(s), room) - 1 {
		g.add(s, at, user)
	}
}

// coupler draws a workflow's owner, who is sometimes a busy user of ordinary jobs.
func (g *generator) coupler(w weights) int {
	if g.chance(0.15) {
		return g.pick(w)
	}
	return g.couplers[g.pick(w)]
}

func (g *generator) addWorkflows() {
	for at := range g.arrivals(g.Workflows, g.stop) {
		g.addSingle(g.workflow(), at, g.coupler(g.arriving))
	}
	for i := range g.Ensembles {
		at := (float64(i) + g.between(0.3, 0.7)) / float64(g.Ensembles) * max(0, g.stop-ensembleSeconds)
		s, user := g.member(), g.coupler(g.arriving)
		for n := range g.EnsembleSize {
			g.add(s, at+ensembleSeconds*float64(n)/float64(g.EnsembleSize), user)
		}
	}
}

// addOrdinary gives each cluster the jobs that the rate asks for, or else the
// work that workflows leave room for. Drawing until a budget is spent keeps the
// load exact, which a fixed rate would not do with so heavy a tail.
func (g *generator) addOrdinary(otherLines float64) error {
	const sample = 50_000
	coupled, nodes := map[string]float64{}, Nodes(g.site)
	for _, l := range g.jobs {
		for _, piece := range l.Pieces {
			coupled[piece.Cluster] += l.NodeSeconds(piece)
		}
	}
	for _, p := range g.pools {
		budget := g.Load*float64(p.nodes)*g.stop - coupled[p.name]
		cost := func(l *trace.Line) float64 { return l.NodeSeconds(l.Pieces[0]) }
		// One huge job must not be all that a short trace gets.
		most := max(budget/10, 3600/g.Compress)
		if g.Jobs != Auto {
			budget, cost = float64(g.Jobs)*g.stop*float64(p.nodes)/nodes, func(*trace.Line) float64 { return 1 }
			most = math.Inf(1)
		}
		for first, spent := len(g.jobs), 0.0; spent < budget; {
			batch, price := len(g.jobs), 0.0
			g.addBatch(p, g.between(0, g.stop), g.pick(g.arriving), MaxLines)
			for _, l := range g.jobs[batch:] {
				price += cost(l)
			}
			if price > most {
				g.jobs = g.jobs[:batch]
				continue
			}
			spent += price
			drawn := float64(len(g.jobs) - first)
			if all := drawn * budget / spent * nodes / float64(p.nodes); drawn > sample && g.Jobs == Auto && otherLines+all > MaxLines {
				return tooLong(otherLines + all)
			}
		}
	}
	return nil
}

func (g *generator) addBacklog() {
	if g.Giant > 0 {
		s := g.wide(1, 64)
		s.pieces[0].Nodes = int32(g.Giant)
		l := g.add(s, -2, g.coupler(g.arriving))
		l.Begin, l.Priority = new(milli(g.stop/2)), 3
	}
	first := len(g.jobs)
	bySize := weigh(len(g.pools), func(i int) float64 { return float64(g.pools[i].nodes) })
	for end := first + g.Backlog - g.BacklogWorkflows; len(g.jobs) < end; {
		g.addBatch(g.pools[g.pick(bySize)], -1, g.pick(g.queued), end-len(g.jobs))
	}
	for i := range g.BacklogWorkflows {
		if l := g.add(g.workflow(), -1, g.coupler(g.queued)); i < g.UrgentWorkflows {
			l.Priority = 1
		}
	}
	backlog := g.jobs[first:]
	g.Shuffle(len(backlog), func(i, j int) { backlog[i], backlog[j] = backlog[j], backlog[i] })
}

// nameJobs sorts the jobs, and numbers them in that order.
func (g *generator) nameJobs() {
	g.jobs = sorted(g.jobs, g.stop).Lines
	for i, l := range g.jobs {
		l.ID = "j" + strconv.Itoa(i+1)
		if len(l.Pieces) > 1 {
			l.ID = "w" + l.ID[1:]
		}
	}
}
