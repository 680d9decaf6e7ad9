package launch_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

var manyAgents = flag.Int("agents", 6000, "how many agents BenchmarkManyAgents has")

// upWithAgents starts a cluster "a" with an agent for each node, and a small cluster "b".
func upWithAgents(tb testing.TB, agents, perProcess int, settings string) *rig {
	text := strings.Replace(smallSite, "1-4", fmt.Sprint("1-", agents), 1) + "nodes_per_agent = 1\n" + settings +
		"[[cluster]]\nname = \"b\"\nnodes = [{names = \"b[1-4]\", cpus = 1, memory = \"1G\"}]\n"
	r := up(tb, launch.Options{Dir: tb.TempDir(), SiteFile: siteFile(tb, text), Test: true, Disposable: true, AgentsPerProcess: perProcess})
	tb.Cleanup(func() { check(tb, r.Crashes()) })
	return r
}

func agentOfA(number int) core.Addr { return core.Addr{Peer: core.Peer{Group: 1, Agent: number}} }

// A wideStart is a workflow that has been promised a start on many nodes of "a" and one of "b".
type wideStart struct {
	*rig
	id    uint64
	nodes int
	at    time.Time
}

func (r *rig) promiseWide(nodes int) wideStart {
	spec := job("a", int32(nodes))
	spec.Pieces, spec.FixedStart = append(spec.Pieces, job("b", 1).Pieces...), true
	spec.Begin = float64(time.Now().Unix() + 5)
	promise := must(r.api.Submit(r.ctx, spec))
	r.eventually("a start is promised", func() bool {
		promise = must(r.api.Get(r.ctx, promise.Id)).Summary
		return promise.State != tuttiv1.State_STATE_WAITING
	})
	return wideStart{r, promise.Id, nodes + 1, time.Unix(0, int64(core.TimeOf(promise.Start)))}
}

func (w wideStart) state() tuttiv1.State { return must(w.api.Get(w.ctx, w.id)).Summary.State }

// await returns how long after the promised time the last node started.
func (w wideStart) await() time.Duration {
	w.tb.Helper()
	for w.state() != tuttiv1.State_STATE_RUNNING && time.Since(w.at) < 15*time.Second {
		time.Sleep(50 * time.Millisecond)
	}
	var starts []int64
	for _, seen := range must(w.Witnesses()) {
		if seen.Kind == wire.Witness_KIND_RUN_STARTED && seen.Job == w.id && seen.Attempt == 1 {
			starts = append(starts, seen.At)
		}
	}
	if state := w.state(); len(starts) != w.nodes || state != tuttiv1.State_STATE_RUNNING {
		w.tb.Fatalf("it is %v, and %d nodes of %d kept the first promise: %v", state, len(starts), w.nodes, must(w.api.Get(w.ctx, w.id)).History)
	}
	return time.Unix(0, slices.Max(starts)).Sub(w.at)
}

func (w wideStart) cancel() {
	must(w.api.Cancel(w.ctx, w.id))
	w.eventually("its nodes are free", func() bool {
		time.Sleep(100 * time.Millisecond)
		class := w.status().Classes[0]
		return class.Busy+class.Down == 0
	})
}

// spare keeps jobs off an agent's node, since one that loses a node of its own cannot start.
func (r *rig) spare(agent core.Addr) (undo func()) {
	node := fmt.Sprint("a", agent.Agent)
	if code, out := tutti("drain", node, "--reason", "spared", "--dir", string(r.Folder)); code != 0 {
		r.tb.Fatal(out)
	}
	return func() { tutti("resume", node, "--dir", string(r.Folder)) }
}

func (r *rig) usageOf(addr core.Addr) launch.Usage {
	all := r.Usage()
	return all[slices.IndexFunc(all, func(u launch.Usage) bool { return u.Addr == addr })]
}

func (r *rig) coresOf(addr core.Addr, over time.Duration) float64 {
	before := r.usageOf(addr).CPU
	time.Sleep(over)
	return (r.usageOf(addr).CPU - before).Seconds() / over.Seconds()
}

// BenchmarkManyAgents has one cluster with an agent for each node. It times a start on 99% of them,
// with no fault and with each of several. Give it -benchtime 1x, and -agents for another size.
func BenchmarkManyAgents(b *testing.B) {
	r := upWithAgents(b, *manyAgents, 1000, "")
	agents := folder.Agents(r.Config, 1)
	leader := func() core.Addr { return must(r.Leader(r.ctx, 1)) }
	run := func(name string, measure func(b *testing.B, r *rig)) {
		b.Run(name, func(b *testing.B) {
			check(b, r.AwaitReady(r.ctx))
			own := *r
			own.tb = b
			measure(b, &own)
			b.ReportMetric(0, "ns/op")
		})
	}
	run("idle", func(b *testing.B, r *rig) {
		time.Sleep(15 * time.Second)
		b.ReportMetric(r.coresOf(leader(), 10*time.Second), "leader-cores")
		b.ReportMetric(float64(r.usageOf(leader()).PeakMemory>>20), "leader-MB")
	})
	run("start", func(b *testing.B, r *rig) {
		w := r.promiseWide(len(agents) * 99 / 100)
		defer w.cancel()
		b.ReportMetric(w.await().Seconds(), "last-start-s")
		b.ReportMetric(r.coresOf(leader(), 10*time.Second), "running-leader-cores")
	})
	for _, victim := range []string{"leader", "relay"} {
		for _, fault := range []string{"kill", "pause", "isolate"} {
			for _, lead := range []time.Duration{core.ArmAhead + 50*time.Millisecond, core.ArmAhead - 50*time.Millisecond, 0} {
				run(fmt.Sprint(fault, "/", victim, "/", lead), func(b *testing.B, r *rig) {
					addr := leader()
					if victim == "relay" {
						addr = agentOfA(r.Config.Group(1).BlockOf(len(agents) / 2).First)
						defer r.spare(addr)()
					}
					w := r.promiseWide(len(agents) * 99 / 100)
					defer w.cancel()
					time.Sleep(time.Until(w.at) - lead)
					undo := must(r.Apply(fault, 0, addr))
					defer func() { check(b, undo()) }()
					b.ReportMetric(w.await().Seconds(), "last-start-s")
				})
			}
		}
	}
	run("boot", func(b *testing.B, r *rig) {
		undo, begun := must(r.Kill(slices.Concat(agents, folder.Replicas(r.Config, 1))...)), time.Now()
		check(b, undo())
		check(b, r.AwaitReady(r.ctx))
		b.ReportMetric(time.Since(begun).Seconds(), "all-up-s")
	})
}
