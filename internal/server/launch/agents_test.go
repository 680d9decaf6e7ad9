package launch_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/server/daemon"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

const (
	manyAgents = 6000
	// agentsPerHost share a process, and nothing else: each has its own loop,
	// credential, folder and connections.
	agentsPerHost = 1000
)

func hostAgents(dir folder.Folder, host string) {
	s, first := must(site.Load(dir.SiteFile())), must(strconv.Atoi(host))*agentsPerHost
	if err := dir.Number(s); err != nil {
		panic(err)
	}
	failed := make(chan error)
	for _, addr := range folder.Agents(s, 1)[first : first+agentsPerHost] {
		go func() {
			failed <- daemon.Run(context.Background(), daemon.Config{
				Site: s, Folder: dir, Addr: addr, WitnessDir: filepath.Join(string(dir), "witness"),
			})
		}()
	}
	panic(<-failed)
}

func upWithManyAgents(b *testing.B) *rig {
	dir := folder.Folder(b.TempDir())
	text := strings.Replace(smallSite, "1-4", fmt.Sprint("1-", manyAgents), 1) + "nodes_per_agent = 1\n"
	if code, out := tutti("init", "--dir", string(dir), "--site", siteFile(b, text)); code != 0 {
		b.Fatal(out)
	}
	for host := range manyAgents / agentsPerHost {
		cmd := exec.CommandContext(b.Context(), os.Args[0], "agents", string(dir), strconv.Itoa(host))
		cmd.Env, cmd.Stderr = append(os.Environ(), "GOMAXPROCS=2"), os.Stderr
		cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		check(b, cmd.Start())
		b.Cleanup(func() { _ = cmd.Wait() })
	}
	deadline := time.Now().Add(time.Minute)
	for _, p := range must(dir.Processes()) {
		for p.IsAgent() && must(p.Holder()) == 0 {
			if time.Now().After(deadline) {
				b.Fatalf("%s has not started", p.Name())
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	return up(b, launch.Options{Dir: string(dir)})
}

// BenchmarkFailoverAtT starts a workflow on all of 6,000 separate agents, and kills
// their leader at some moment before T. Give it -benchtime 1x.
func BenchmarkFailoverAtT(b *testing.B) {
	for _, lead := range []time.Duration{core.ArmLead + 200*time.Millisecond, core.ArmLead - 50*time.Millisecond, 0} {
		b.Run(lead.String(), func(b *testing.B) {
			r := upWithManyAgents(b)
			check(b, r.AwaitReady(r.ctx))
			leader := must(r.Leader(r.ctx, 1))
			usage := func() launch.Usage { return r.Usage()[slices.Index(r.Addrs(), leader)] }
			idle := usage().CPU
			time.Sleep(2 * time.Second)
			b.ReportMetric((usage().CPU-idle).Seconds()/2, "idle-leader-cores")
			b.ReportMetric(float64(usage().PeakMemory>>20), "leader-MB")

			spec := job("a", manyAgents/2)
			spec.Pieces, spec.FixedStart = append(spec.Pieces, spec.Pieces[0]), true
			spec.Begin = float64(time.Now().Unix() + 5)
			promise := must(r.api.Submit(r.ctx, spec))
			if promise.State != tuttiv1.State_STATE_PROMISED {
				b.Fatalf("no start was promised: %v", promise)
			}
			start := time.Unix(0, int64(core.TimeOf(promise.Start)))
			time.Sleep(time.Until(start) - lead)
			must(r.Kill(leader))
			killed := time.Now()
			must(r.Leader(r.ctx, 1))
			b.ReportMetric(time.Since(killed).Seconds(), "failover-s")
			r.eventually("the workflow runs", func() bool {
				job, err := r.api.Get(r.ctx, promise.Id)
				check(b, err)
				return job.Summary.State == tuttiv1.State_STATE_RUNNING
			})
			var starts []int64
			for _, w := range must(r.Witnesses()) {
				if w.Kind == wire.Witness_KIND_RUN_STARTED && w.Attempt == 1 {
					starts = append(starts, w.At)
				}
			}
			if len(starts) != manyAgents {
				b.Fatalf("%d agents kept the first promise: %v", len(starts), must(r.api.Get(r.ctx, promise.Id)).History)
			}
			b.ReportMetric(time.Unix(0, slices.Max(starts)).Sub(start).Seconds(), "last-start-s")
		})
	}
}
