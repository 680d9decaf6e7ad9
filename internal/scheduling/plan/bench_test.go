package plan

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

type job struct {
	needs  []Need
	length int64
}

// A problem is a nearly full cluster and a queue to plan on it, in order.
type problem struct {
	base  *Timeline
	queue []job
}

// newProblem draws jobs as a large cluster sees them: a third want one node, a
// few want a third of the cluster, and limits run from ten minutes to a day. On
// two classes, a fifth of the jobs can use only the smaller.
func newProblem(jobs int, capacity ...int32) problem {
	random := rand.New(rand.NewPCG(7, 7))
	all := []int32{0, 1}[:len(capacity)]
	draw := func() job {
		need := Need{int32(min(2048, math.Pow(1-random.Float64(), -1/0.62))), all}
		if need.Nodes > 16 {
			need.Nodes = 16 + (need.Nodes-16)/3*(1+2*int32(random.IntN(2)))
		}
		if len(capacity) > 1 && random.IntN(5) == 0 && need.Nodes <= capacity[1] {
			need.Classes = all[1:]
		}
		minutes := int64(10 * math.Pow(144, random.Float64()))
		return job{[]Need{need}, minutes * int64(time.Minute)}
	}
	p := problem{base: NewTimeline(capacity)}
	p.base.Trim(0)
	for range 300 {
		j := draw()
		left := (1 + random.Int64N(j.length/1e9)) * 1e9
		if take, ok := p.base.Take(j.needs, 0, left, nil); ok {
			p.base.Reserve(0, left, take)
		}
	}
	for range jobs {
		p.queue = append(p.queue, draw())
	}
	return p
}

// plan appends each job's start to starts.
func (p problem) plan(pass *Pass, starts []int64) []int64 {
	var take []int32
	pass.Reset(p.base, 0)
	for _, j := range p.queue {
		start, _ := pass.Find(j.needs, 0, Never, j.length)
		take, _ = pass.Take(j.needs, start, j.length, take)
		pass.Reserve(start, start+j.length, take)
		starts = append(starts, start)
	}
	return starts
}

// scan plans a problem of one class in two sorted arrays, searching from the
// start for every job. It is the yardstick for the benchmarks.
func (p problem) scan(starts []int64) []int64 {
	var times []int64
	var free []int32
	for at, when := (cursor{}), int64(0); when != Never; at, when = p.base.columns[0].next(at) {
		times, free = append(times, when), append(free, p.base.columns[0].count(at))
	}
	for _, j := range p.queue {
		nodes, first, end := j.needs[0].Nodes, 0, 0
		for {
			for first = end; free[first] < nodes; {
				first++
			}
			until := times[first] + j.length
			for end = first; end < len(free) && free[end] >= nodes && times[end] < until; {
				end++
			}
			if end == len(free) || times[end] >= until {
				break
			}
		}
		if until := times[first] + j.length; end == len(times) || times[end] != until {
			times, free = slices.Insert(times, end, until), slices.Insert(free, end, free[end-1])
		}
		for i := first; i < end; i++ {
			free[i] -= nodes
		}
		starts = append(starts, times[first])
	}
	return starts
}

func TestLongQueueAgreesWithArrayScan(t *testing.T) {
	p := newProblem(10000, 6000)
	if !slices.Equal(p.plan(&Pass{}, nil), p.scan(nil)) {
		t.Error("the starts differ")
	}
}

func TestPassDoesNotAllocate(t *testing.T) {
	p, pass := newProblem(300, 4500, 1500), &Pass{}
	starts := p.plan(pass, nil)
	if n := testing.AllocsPerRun(10, func() { p.plan(pass, starts[:0]) }); n > 1 {
		t.Errorf("a pass made %v allocations, want only the caller's take", n)
	}
}

func benchmarkPlan(b *testing.B, capacity ...int32) {
	for _, jobs := range []int{300, 24000, 240000} {
		b.Run(fmt.Sprint(jobs), func(b *testing.B) {
			p, pass, starts := newProblem(jobs, capacity...), &Pass{}, make([]int64, 0, jobs)
			for b.Loop() {
				p.plan(pass, starts)
			}
		})
	}
}

func BenchmarkFullPlan(b *testing.B)   { benchmarkPlan(b, 6000) }
func BenchmarkTwoClasses(b *testing.B) { benchmarkPlan(b, 4500, 1500) }

func BenchmarkArrayScan(b *testing.B) {
	for _, jobs := range []int{24000, 240000} {
		b.Run(fmt.Sprint(jobs), func(b *testing.B) {
			p := newProblem(jobs, 6000)
			for b.Loop() {
				p.scan(nil)
			}
		})
	}
}

// planned returns a timeline on which a queue has been planned.
func planned(jobs int) *Timeline {
	var pass Pass
	newProblem(jobs, 6000).plan(&pass, nil)
	return &pass.Timeline
}

func BenchmarkReset(b *testing.B) {
	for _, jobs := range []int{1500, 30000} {
		base, pass := planned(jobs), &Pass{}
		b.Run(fmt.Sprint(jobs), func(b *testing.B) {
			for b.Loop() {
				pass.Reset(base, 1)
			}
		})
	}
}

func BenchmarkRoom(b *testing.B) {
	t := planned(24000)
	for b.Loop() {
		t.Room([]Need{{512, []int32{0}}}, 0, Never, int64(2*time.Hour))
	}
}

// BenchmarkManyClasses plans on 6,000 nodes of many classes. Each job takes one class, or
// one in three takes any.
func BenchmarkManyClasses(b *testing.B) {
	for _, classes := range []int{20, 250} {
		for _, anyEvery := range []int{0, 3} {
			b.Run(fmt.Sprint(classes, "/any", anyEvery), func(b *testing.B) {
				size := int32(6000 / classes)
				p, pass := newProblem(8000, 6000), &Pass{}
				p.base = NewTimeline(slices.Repeat([]int32{size}, classes))
				all := make([]int32, classes)
				for i := range all {
					all[i] = int32(i)
				}
				for i, j := range p.queue {
					if need := &j.needs[0]; anyEvery != 0 && i%anyEvery == 0 {
						need.Classes = all
					} else {
						need.Nodes, need.Classes = min(need.Nodes, size), all[i*7%classes:][:1]
					}
				}
				for b.Loop() {
					p.plan(pass, nil)
				}
			})
		}
	}
}
