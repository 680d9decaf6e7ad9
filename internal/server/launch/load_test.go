package launch_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/server/launch"
)

const (
	loadBacklog = 40_000
	loadClients = 4
)

// A load is Harrowgate with a full queue on Basalt, whose nodes keep turning over.
type load struct {
	*rig
	b       *testing.B
	clients []*client.Client
	ids     []uint64
}

func newLoad(b *testing.B) *load {
	l := &load{rig: up(b, launch.Options{Dir: b.TempDir(), Attached: true}), b: b}
	specs := make([]*tuttiv1.JobSpec, loadBacklog)
	for i := range specs {
		specs[i] = variedJob()
	}
	begun := time.Now()
	for _, result := range l.api.SubmitBatch(l.ctx, specs) {
		check(b, result.Err)
		l.ids = append(l.ids, result.Job.Id)
	}
	b.Logf("the backlog of %d took %v", loadBacklog, time.Since(begun))
	for range loadClients {
		c := must(client.Open(l.Folder.Credential()))
		b.Cleanup(c.Close)
		must(c.Get(l.ctx, l.ids[loadBacklog-1]))
		l.clients = append(l.clients, c)
	}
	return l
}

// unevenUser gives the busiest of 800 users a ninth of the jobs.
func unevenUser() string {
	x := rand.Float64()
	return fmt.Sprint("u", int(800*x*x*x))
}

func variedJob() *tuttiv1.JobSpec {
	spec := job("basalt", 1<<rand.IntN(1+rand.IntN(8)))
	spec.User, spec.Limit, spec.Runtime = unevenUser(), float64(600*(1+rand.IntN(72))), new(1+30*rand.Float64())
	return spec
}

// measure reports the latencies that run returns, and the CPU that Basalt's leader used.
func (l *load) measure(run func() []time.Duration) {
	leader := slices.Index(l.Addrs(), must(l.Leader(l.ctx, 1)))
	before := l.Usage()[leader].CPU
	l.b.ResetTimer()
	took := run()
	l.b.StopTimer()
	slices.Sort(took)
	l.b.ReportMetric(float64(len(took))/l.b.Elapsed().Seconds(), "calls/s")
	l.b.ReportMetric(took[len(took)/2].Seconds()*1e3, "p50-ms")
	l.b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "p99-ms")
	l.b.ReportMetric(float64((l.Usage()[leader].CPU-before).Microseconds())/float64(len(took)), "leader-µs/call")
	l.b.ReportMetric(float64(l.Usage()[leader].PeakMemory>>20), "leader-MB")
	check(l.b, l.Crashes())
}

// BenchmarkSubmit has callers who each submit one job after another. Give it a
// count, such as -benchtime 100000x.
func BenchmarkSubmit(b *testing.B) {
	for _, callers := range []int{16, 256} {
		b.Run(fmt.Sprint(callers), func(b *testing.B) {
			l := newLoad(b)
			l.measure(func() []time.Duration {
				took := make([]time.Duration, b.N)
				var next atomic.Int64
				var wg sync.WaitGroup
				for caller := range callers {
					wg.Go(func() {
						for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
							begun := time.Now()
							must(l.clients[caller%loadClients].Submit(l.ctx, variedJob()))
							took[i] = time.Since(begun)
						}
					})
				}
				wg.Wait()
				return took
			})
		})
	}
}

// BenchmarkStatus asks 2,000 times a second after a job or, one time in ten, a
// user. Latency counts from when each question was due. In a storm, another user
// lists the whole queue from 200 callers.
func BenchmarkStatus(b *testing.B) {
	for name, listers := range map[string]int{"calm": 0, "storm": 200} {
		b.Run(name, func(b *testing.B) {
			l := newLoad(b)
			defer l.storm(listers)()
			l.measure(func() []time.Duration {
				took, begun := make([]time.Duration, b.N), time.Now()
				var wg sync.WaitGroup
				for i := range took {
					due := begun.Add(time.Duration(i) * time.Second / 2000)
					time.Sleep(time.Until(due))
					wg.Go(func() {
						if c := l.clients[i%loadClients]; i%10 == 0 {
							must(c.List(l.ctx, client.Filter{User: fmt.Sprint("u", rand.IntN(800)), Schedulers: []string{"basalt"}}))
						} else {
							must(c.Get(l.ctx, l.ids[rand.IntN(loadBacklog)]))
						}
						took[i] = time.Since(due)
					})
				}
				wg.Wait()
				return took
			})
		})
	}
}

func (l *load) storm(listers int) (stop func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	c := must(client.Open(must(l.IssueUser("storm", false))))
	var wg sync.WaitGroup
	var listed atomic.Int64
	for range listers {
		wg.Go(func() {
			for ctx.Err() == nil {
				if _, err := c.List(ctx, client.Filter{Schedulers: []string{"basalt"}}); err == nil {
					listed.Add(1)
				}
			}
		})
	}
	return func() {
		cancel()
		wg.Wait()
		c.Close()
		l.b.ReportMetric(float64(listed.Load())/l.b.Elapsed().Seconds(), "listings/s")
	}
}
