// Command homes compares four ways in which three sites that all coordinate at once can
// recover from a refused hold. It plays only quotes and holds, in virtual time.
package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	sites, clustersEach, nodes = 3, 2, 100
	slots                      = 4000
	giveUpAt                   = 120_000.0 // ms
)

var roundTrip = [sites]float64{17, 30, 45}

func oneWay(a, b int) float64 {
	if a == b {
		return 0.5
	}
	return max(roundTrip[a], roundTrip[b])/2 + 1
}

type part struct{ cluster, nodes int }

type workflow struct {
	home, length, start, rounds int
	submitted                   float64
	parts                       []part
}

// A use is a cluster's busy nodes in each slot, for each home.
type use [sites][slots]int16

type event struct {
	at float64
	do func()
}

type world struct {
	policy string
	random *rand.Rand
	now    float64
	events []event
	held   [sites * clustersEach]use
	// sent has each home's own holds from when it sends them, so it never collides with itself.
	sent    [sites * clustersEach]use
	turns   [sites][]func()
	turnOf  [sites]int
	refused [sites][]*workflow
	touring [sites]bool
	took    []float64
	rounds  int
}

func (s *world) after(delay float64, do func()) {
	at := s.now + delay
	i, _ := slices.BinarySearchFunc(s.events, at, func(e event, at float64) int {
		if e.at <= at {
			return -1
		}
		return 1
	})
	s.events = slices.Insert(s.events, i, event{at, do})
}

// call runs there at a site, and back when its answer is home.
func (s *world) call(home, site int, there, back func()) {
	s.after(oneWay(home, site), func() { there(); s.after(oneWay(home, site), back) })
}

func (u *use) fits(start, length, want int) bool {
	for t := start; t < start+length; t++ {
		if int(u[0][t]+u[1][t]+u[2][t])+want > nodes {
			return false
		}
	}
	return true
}

func (u *use) add(home, start, length, count int) {
	for t := start; t < start+length; t++ {
		u[home][t] += int16(count)
	}
}

func (s *world) ask(w *workflow) {
	quotes, due := map[int]*use{}, len(w.parts)
	for _, p := range w.parts {
		s.call(w.home, p.cluster/clustersEach, func() { quotes[p.cluster] = new(s.held[p.cluster]) }, func() {
			if due--; due == 0 {
				s.choose(w, quotes)
			}
		})
	}
}

func (s *world) choose(w *workflow, quotes map[int]*use) {
	for _, p := range w.parts {
		quotes[p.cluster][w.home] = s.sent[p.cluster][w.home]
	}
	w.rounds, w.start = w.rounds+1, 0
	for slices.ContainsFunc(w.parts, func(p part) bool { return !quotes[p.cluster].fits(w.start, w.length, p.nodes) }) {
		w.start++
	}
	for _, p := range w.parts {
		s.sent[p.cluster].add(w.home, w.start, w.length, p.nodes)
	}
	s.hold(w, w.parts, nil)
}

func (s *world) hold(w *workflow, rest, got []part) {
	batch := rest
	if s.policy == "holds in order" && w.rounds > 1 {
		batch = slices.DeleteFunc(slices.Clone(rest), func(p part) bool { return p.cluster/clustersEach != rest[0].cluster/clustersEach })
	}
	due, want := len(batch), len(got)+len(batch)
	for _, p := range batch {
		site := p.cluster / clustersEach
		s.call(w.home, site, func() {
			if (len(s.turns[site]) == 0 || s.turnOf[site] == w.home) && s.held[p.cluster].fits(w.start, w.length, p.nodes) {
				s.held[p.cluster].add(w.home, w.start, w.length, p.nodes)
				got = append(got, p)
			}
		}, func() {
			switch due--; {
			case due > 0:
			case len(got) == len(w.parts):
				s.took, s.rounds = append(s.took, s.now-w.submitted), max(s.rounds, w.rounds)
			case len(got) == want:
				s.hold(w, rest[len(batch):], got)
			default:
				s.abort(w, got)
			}
		})
	}
}

func (s *world) abort(w *workflow, got []part) {
	start := w.start
	for _, p := range w.parts {
		s.sent[p.cluster].add(w.home, start, w.length, -p.nodes)
	}
	for _, p := range got {
		s.after(oneWay(w.home, p.cluster/clustersEach), func() { s.held[p.cluster].add(w.home, start, w.length, -p.nodes) })
	}
	switch s.policy {
	case "back off":
		s.after(s.random.Float64()*50*float64(int(1)<<min(w.rounds, 6)), func() { s.ask(w) })
	case "turns in order":
		if s.refused[w.home] = append(s.refused[w.home], w); !s.touring[w.home] {
			s.touring[w.home] = true
			s.tour(w.home, 0, map[int]*use{})
		}
	default:
		s.ask(w)
	}
}

// tour takes each site's turn in order, and then places all of a home's refused workflows.
func (s *world) tour(home, site int, quotes map[int]*use) {
	if site == sites {
		batch := s.refused[home]
		s.refused[home], s.touring[home] = nil, false
		for _, w := range batch {
			s.choose(w, quotes)
		}
		for site := range sites {
			s.after(oneWay(home, site), func() {
				if s.turns[site] = s.turns[site][1:]; len(s.turns[site]) > 0 {
					s.turns[site][0]()
				}
			})
		}
		return
	}
	begin := func() {
		s.turnOf[site] = home
		for c := site * clustersEach; c < (site+1)*clustersEach; c++ {
			quotes[c] = new(s.held[c])
		}
		s.after(oneWay(home, site), func() { s.tour(home, site+1, quotes) })
	}
	s.after(oneWay(home, site), func() {
		if s.turns[site] = append(s.turns[site], begin); len(s.turns[site]) == 1 {
			begin()
		}
	})
}

// play has each home submit 300 workflows, at a mean gap in ms.
func play(policy string, gap float64, seed uint64) *world {
	s := &world{policy: policy, random: rand.New(rand.NewPCG(seed, 1))}
	for home := range sites {
		at := 0.0
		for range 300 {
			at += s.random.ExpFloat64() * gap
			w := &workflow{home: home, length: 1 + s.random.IntN(6), submitted: at}
			for _, c := range slices.Sorted(slices.Values(s.random.Perm(sites * clustersEach)[:2+s.random.IntN(2)])) {
				w.parts = append(w.parts, part{c, 1 << s.random.IntN(7)})
			}
			s.after(at, func() { s.ask(w) })
		}
	}
	for end := s.events[len(s.events)-1].at + giveUpAt; len(s.events) > 0 && s.now < end; {
		e := s.events[0]
		s.events, s.now = s.events[1:], e.at
		e.do()
	}
	return s
}

func main() {
	for _, gap := range []float64{12_000, 1000, 50, 0.1} {
		for _, policy := range []string{"ask again", "back off", "holds in order", "turns in order"} {
			var took []float64
			rounds := 0
			for seed := range uint64(5) {
				s := play(policy, gap, seed)
				took, rounds = append(took, s.took...), max(rounds, s.rounds)
			}
			slices.Sort(took)
			fmt.Printf("gap %g ms, %s: %d of 4500 agreed, median %.0f ms, p99 %.0f, worst %.0f, most rounds %d\n",
				gap, policy, len(took), took[len(took)/2], took[len(took)*99/100], took[len(took)-1], rounds)
		}
	}
}
