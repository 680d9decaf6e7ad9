package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	sitefile "tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

// newOperatedSite starts a site with the command line, so that the commands which
// stop and start its processes may.
func newOperatedSite(t *testing.T, text string) (*shell, *site) {
	t.Parallel()
	s, sh := emptySite(t, 3*time.Minute, t.TempDir()), newShell(t)
	keepIfFailed(t, sh.home)
	sh.up("--site", writeFile(t, "site.toml", text))
	s.Site = &launch.Site{Config: must(sitefile.Parse("site.toml", []byte(text)))(t), Folder: folder.Folder(filepath.Join(sh.home, ".tutti"))}
	s.client = s.open(s.Folder.Credential())
	return sh, s
}

func (s *site) process(name string) folder.Process {
	return folder.Process(filepath.Join(string(s.Folder), "processes", name))
}

// leader names the process that leads a scheduler.
func (s *site) leader(scheduler string) string {
	return fmt.Sprint(scheduler, "-replica-", must(s.client.Status(s.ctx, scheduler))(s).Leader)
}

// pids gives the id of each process by name, or 0 if it is not running.
func (s *site) pids() map[string]int {
	pids := map[string]int{}
	for _, p := range must(s.Folder.Processes())(s) {
		pids[p.Name()] = must(p.Holder())(s)
	}
	return pids
}

// simulated asks for nodes on some clusters, to run no script for a time.
func simulated(nodes int32, runtime time.Duration, clusters ...string) *tuttiv1.JobSpec {
	spec := &tuttiv1.JobSpec{Limit: runtime.Seconds() + 1, Runtime: new(runtime.Seconds())}
	for _, cluster := range clusters {
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: cluster, Nodes: nodes})
	}
	return spec
}

func (s *site) running(spec *tuttiv1.JobSpec) *tuttiv1.Job {
	s.Helper()
	return s.await(s.submit(spec).Id, "a start", inState(tuttiv1.State_STATE_RUNNING))
}

// flood submits short jobs from several clients, until the function that it returns
// is called. That gives the jobs that were acknowledged.
func (s *site) flood(places ...[]string) (stop func() []uint64) {
	var (
		all  sync.WaitGroup
		mu   sync.Mutex
		ids  []uint64
		over = make(chan struct{})
	)
	for i := range 4 * len(places) {
		all.Go(func() {
			for {
				job, err := s.client.Submit(s.ctx, simulated(1, 50*time.Millisecond, places[i%len(places)]...))
				if err != nil {
					s.Errorf("a submission failed: %v", err)
					return
				}
				mu.Lock()
				ids = append(ids, job.Id)
				mu.Unlock()
				select {
				case <-over:
					return
				case <-time.After(20 * time.Millisecond):
				}
			}
		})
	}
	stop = sync.OnceValue(func() []uint64 {
		close(over)
		all.Wait()
		return ids
	})
	s.Cleanup(func() { stop() })
	return stop
}

func (s *site) allComplete(ids []uint64) {
	s.Helper()
	s.eventually("an empty queue", func() bool { return len(must(s.client.List(s.ctx, client.Filter{SkipEstimates: true}))(s)) == 0 })
	jobs := must(s.client.List(s.ctx, client.Filter{IDs: ids}))(s)
	if len(jobs) != len(ids) {
		s.Errorf("%d jobs were acknowledged, and %d are known", len(ids), len(jobs))
	}
	for _, job := range jobs {
		if job.State != tuttiv1.State_STATE_COMPLETED {
			s.Errorf("did not complete: %v", job)
		}
	}
}

func TestARollingRestartUnderLoadMissesNoStart(t *testing.T) {
	sh, s := newOperatedSite(t, strings.ReplaceAll(smallSite, "[1-4]", "[1-200]"))
	const starts, gap, notice = 100, 100 * time.Millisecond, 3 * time.Second
	long := s.running(simulated(4, notice+starts*gap, "ash", "birch"))
	// One after another, they would outlast their notice on a crowded machine.
	promises := make([]*tuttiv1.Summary, starts)
	first := time.Now().Add(notice)
	var asking sync.WaitGroup
	for i := range starts {
		spec := simulated(1, time.Second, "ash", "birch")
		spec.Begin, spec.FixedStart = float64(first.Add(time.Duration(i)*gap).UnixMilli())/1000, true
		asking.Go(func() {
			id := s.submit(spec).Id
			s.await(id, "a promise", func(j *tuttiv1.Job) bool {
				at := slices.IndexFunc(j.History, func(e *tuttiv1.Event) bool { return e.Start != 0 })
				if at >= 0 {
					promises[i] = &tuttiv1.Summary{Id: id, Start: j.History[at].Start}
				}
				return at >= 0
			})
		})
	}
	if asking.Wait(); t.Failed() {
		return
	}
	before, stop := s.pids(), s.flood([]string{"ash"}, []string{"birch"})
	time.Sleep(time.Until(first))
	rounds := 0
	for last := timeOf(promises[starts-1].Start); rounds == 0 || time.Now().Before(last); rounds++ {
		sh.shows(sh.run(0, "restart"), "restarted 9 processes")
	}
	ids := stop()
	t.Logf("%d restarts of all 9 replicas, beside %d jobs", rounds, len(ids))
	for name, pid := range s.pids() {
		if pid == 0 || (pid == before[name]) != strings.Contains(name, "agent") {
			t.Errorf("%s was process %d, and is now %d", name, before[name], pid)
		}
	}
	s.allComplete(ids)
	var worst time.Duration
	for _, promise := range append(promises, long.Summary) {
		job := s.finish(promise.Id, tuttiv1.State_STATE_COMPLETED)
		for _, run := range job.Runs {
			worst = max(worst, timeOf(run.Started).Sub(timeOf(promise.Start)).Abs())
		}
		if job.Attempt != 1 {
			t.Errorf("the appointment was broken: %v", job)
		}
	}
	s.within("the latest start", first, first.Add(worst), startWindow)
}

func TestARestartThatCannotBeRolledChangesNothing(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	before := s.pids()
	for want, text := range map[string]string{
		"nodes_per_agent cannot change":  strings.Replace(smallSite, "[[cluster.nodes]]", "nodes_per_agent = 3\n[[cluster.nodes]]", 1),
		"cluster 1 was ash and is now e": strings.Replace(smallSite, "[[cluster]]", elm+"[[cluster]]", 1),
		"had 3 replicas and now has 1":   smallSite + "[parent]\nreplicas = 1\n",
	} {
		sh.shows(sh.run(1, "restart", "--site", writeFile(t, "new.toml", text)), want)
	}
	if now := s.pids(); fmt.Sprint(now) != fmt.Sprint(before) || string(must(os.ReadFile(s.Folder.SiteFile()))(t)) != smallSite {
		t.Errorf("the processes were %v, and are now %v", before, now)
	}
	sh.run(0, "down")
	sh.shows(sh.run(1, "restart"), "no replica is running")
}

func (s *site) stillRunning(before *tuttiv1.Job) {
	s.Helper()
	job := must(s.client.Peek(s.ctx, before.Summary.Id))(s)
	if jobspec.Finished(job.Summary.State) || job.Attempt != before.Attempt || job.Runs[0].Nodes != before.Runs[0].Nodes {
		s.Errorf("it was %v\nand is now %v", before, job)
	}
}
