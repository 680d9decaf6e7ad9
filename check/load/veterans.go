package load

import (
	"context"
	"math/rand/v2"
	"time"

	"tutti/check/act"
	"tutti/check/record"
)

// A veteran is a long job, one of whose machines fails once it has run for a few minutes.
type veteran struct {
	name string
	// nodes has the sizes of its pieces on a and b. Each script runs a step on all of them.
	nodes []int
	// The fault strikes the script's machine, or the last one of the first piece, for some seconds or for good.
	fault   string
	last    bool
	seconds float64
	// ends has the scripts complete during the fault.
	ends bool
	// then is an admin's call a little after the fault.
	then string
}

// Each silence is shorter than the node timeout, or between that and the fence, or longer than both.
const (
	brief, long, endless = 100, 200, 850

	veteranAge = 190
	// A run must be this long to see a fence of a job with hours left. In a shorter one, limits come first.
	wholeFence = 1100 * time.Second
)

var veterans = []veteran{
	{name: "dies", nodes: []int{2, 1}, fault: record.Die},
	{name: "dies-under-step", nodes: []int{2, 1}, fault: record.Die, last: true},
	{name: "dies-alone", nodes: []int{2}, fault: record.Die},
	{name: "stands-under-step", nodes: []int{2}, fault: record.Freeze, last: true, seconds: endless},
	{name: "declared-dead", nodes: []int{1, 1}, fault: record.Die, then: record.Declare},
	{name: "returns", nodes: []int{1, 1}, fault: record.Die, seconds: brief},
	{name: "blip", nodes: []int{1, 1}, fault: record.Cut, seconds: brief},
	{name: "nap", nodes: []int{1, 1}, fault: record.Freeze, seconds: brief},
	{name: "ends-unheard", nodes: []int{1, 1}, fault: record.Cut, seconds: brief, ends: true},
	{name: "cancelled-unheard", nodes: []int{1}, fault: record.Cut, seconds: long, ends: true, then: record.Cancel},
	{name: "given-up", nodes: []int{1, 1}, fault: record.Cut, seconds: long},
	{name: "fenced", nodes: []int{1, 1}, fault: record.Cut, seconds: endless},
	{name: "fenced-alone", nodes: []int{1}, fault: record.Cut, seconds: endless},
	{name: "wakes-late", nodes: []int{1, 1}, fault: record.Freeze, seconds: endless},
}

// veterans plays them if each node is a machine of its own. Their restarts are short.
func (p *player) veterans(dice *rand.Rand) {
	for i, v := range veterans {
		if at := record.Now() + veteranAge + between(dice, 0, 20); p.OwnAgents && !p.Survivors {
			p.tasks.Go(func() { p.playVeteran(v, record.Crowd[i%2], record.Crowd[1-i%2], at) })
		}
	}
}

func (p *player) playVeteran(v veteran, home, away string, at float64) {
	life, limit := p.For.Seconds(), 4*time.Hour.Seconds()
	if p.For < wholeFence {
		life, limit = life-100, life-70
	}
	if v.ends {
		life = at - record.Now() + brief/2
	}
	ask := &record.Ask{Name: v.name, Account: v.name, Limit: limit}
	for i, nodes := range v.nodes {
		script := &record.Act{Seconds: life, Step: life, MPI: true, Follow: true, Again: 3}
		if p.Mixed {
			script.Library = act.Libraries[(len(v.name)+i)%2]
		}
		ask.Pieces = append(ask.Pieces, record.Piece{Cluster: []string{home, away}[i], Nodes: nodes, Act: script})
	}
	job := accepted{ask, p.submit(p.admin, record.Go, ask)}
	pieces := p.awaitNodes(job)
	if pieces == nil {
		return
	}
	node := pieces[0][0]
	if v.last {
		node = pieces[0][len(pieces[0])-1]
	}
	target := record.Target{At: at, Kind: v.fault, Node: node, Seconds: min(v.seconds, p.For.Seconds()-veteranAge-60)}
	for _, nodes := range pieces {
		target.Spare = append(target.Spare, nodes...)
	}
	p.targets.Add(target)
	for record.Sleep(p.playing, 1) {
		p.call(p.admin, about(record.Get, record.Go, job))
		if v.then != "" && record.Now() > at+20 {
			call := about(v.then, record.Go, job)
			if v.then == record.Declare {
				call.Groups, call.Nodes = []string{home}, []string{node}
			}
			p.insist(p.admin, call)
			v.then = ""
		}
	}
}

// awaitNodes returns the nodes of each piece once a job runs, or nil if the users stop first.
func (p *player) awaitNodes(job accepted) (pieces [][]string) {
	for record.Sleep(p.playing, 0.5) {
		ctx, cancel := context.WithTimeout(p.playing, record.Duration(patient))
		found, _ := p.admin.client.Peek(ctx, job.id) // The next look tries again.
		cancel()
		if seen := p.seen(found.GetSummary()); seen[0].State == record.Running {
			for _, piece := range found.GetRuns() {
				pieces = append(pieces, record.Expand(piece.GetNodes()))
			}
			return pieces
		}
	}
	return nil
}
