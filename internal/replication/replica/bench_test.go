package replica_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica"
)

// A liveWorld runs a replica in real time on a real disk. Envelopes pass
// between goroutines.
type liveWorld struct {
	addr    core.Addr
	began   time.Time
	others  []*liveWorld
	replica *replica.Replica
	serving atomic.Bool
	inbox   chan func()
	stop    chan struct{}
}

func (w *liveWorld) Mono() core.Time       { return core.Time(time.Since(w.began)) }
func (w *liveWorld) Boot() uint64          { return 1 }
func (w *liveWorld) Wall() core.Time       { return epoch + w.Mono() }
func (w *liveWorld) Truth() core.Time      { return w.Wall() }
func (w *liveWorld) Random() uint64        { return rand.Uint64() }
func (w *liveWorld) Witnessing() bool      { return false }
func (w *liveWorld) Witness(*wire.Witness) {}

func (w *liveWorld) Background(work, done func()) {
	go func() {
		work()
		w.inbox <- done
	}()
}

func (w *liveWorld) Send(to core.Addr, envelope *wire.Envelope) {
	if to.Peer == w.addr.Peer {
		other := w.others[to.Replica-1]
		other.inbox <- func() { other.replica.Deliver(w.addr, envelope) }
	}
}

func (w *liveWorld) run(b *testing.B) {
	defer w.replica.Close()
	for timer := time.NewTimer(0); ; {
		select {
		case <-w.stop:
			return
		case <-timer.C:
		case f := <-w.inbox:
			f()
			for range len(w.inbox) {
				(<-w.inbox)()
			}
		}
		due, err := w.replica.Advance()
		if err != nil {
			b.Error(err)
			return
		}
		w.serving.Store(w.replica.Serving())
		timer.Reset(due.Sub(w.Mono()))
	}
}

// startLive returns the leader of a new group of three.
func startLive(b *testing.B) *liveWorld {
	worlds, stop, began := make([]*liveWorld, 3), make(chan struct{}), time.Now()
	for i := range worlds {
		w := &liveWorld{addr: addrOf(i + 1), began: began, others: worlds, inbox: make(chan func(), 1<<16), stop: stop}
		config := replica.Config{
			Site: siteOf(b, "bench", 3, "a"), Addr: w.addr, World: w, FS: vfs.Default, Dir: b.TempDir(),
			NewScheduler: func(env core.SchedulerEnv) core.Scheduler {
				return &counter{env: env, t: b, loaded: func() {}, served: func() {}, claims: func() int { return 0 }, started: func() {}}
			},
		}
		err := replica.Init(config)
		if err == nil {
			w.replica, err = replica.Open(config)
		}
		if err != nil {
			b.Fatal(err)
		}
		worlds[i] = w
	}
	var running sync.WaitGroup
	for _, w := range worlds {
		running.Go(func() { w.run(b) })
	}
	b.Cleanup(func() { close(stop); running.Wait() })
	for time.Since(began) < time.Minute {
		if i := slices.IndexFunc(worlds, func(w *liveWorld) bool { return w.serving.Load() }); i >= 0 {
			return worlds[i]
		}
		time.Sleep(time.Millisecond)
	}
	b.Fatal("no leader")
	return nil
}

// BenchmarkCommit measures durable submissions, each with a random key, a row of
// 300 bytes and three small changes.
func BenchmarkCommit(b *testing.B) {
	name := strings.Repeat("x", 300)
	for _, clients := range []int{1, 16, 256} {
		b.Run(fmt.Sprint("clients=", clients), func(b *testing.B) {
			leader, latencies := startLive(b), make([]time.Duration, b.N)
			var next atomic.Int64
			var all sync.WaitGroup
			b.ResetTimer()
			for range clients {
				all.Go(func() {
					answers := make(chan error, 1)
					for i := next.Add(1) - 1; i < int64(b.N); i = next.Add(1) - 1 {
						began, call := time.Now(), &core.Call{
							Request: &tuttiv1.SubmitRequest{Spec: &tuttiv1.JobSpec{Key: fmt.Sprint(rand.Uint64()), Name: name}},
							Done:    func(_ func() proto.Message, err error) { answers <- err },
						}
						leader.inbox <- func() { leader.replica.Serve(call) }
						if err := <-answers; err != nil {
							b.Error(err)
							return
						}
						latencies[i] = time.Since(began)
					}
				})
			}
			all.Wait()
			b.StopTimer()
			slices.Sort(latencies)
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
			b.ReportMetric(latencies[b.N/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
		})
	}
}
