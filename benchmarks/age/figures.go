package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"tutti/api/tuttiv1"
)

// age gives the figures after a tenth of the jobs, and after all.
func (s *site) age(total, tasks int, scripted float64) {
	failure := draw(rand.New(rand.NewPCG(3, 3)), false, "c1")
	failure.Runtime, failure.ExitCode = new(0.0), 1
	after := []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: must(s.Submit(s.ctx, failure)).Id}}
	done := 1
	for _, goal := range []int{total / 10, total} {
		began, submissions := time.Now(), (goal-done+1)/tasks
		s.submit(submissions, tasks, "c1", func(dice *rand.Rand) *tuttiv1.JobSpec {
			spec := draw(dice, dice.Float64() < scripted, "c1")
			if tasks > 1 {
				spec.Array = &tuttiv1.Array{Indices: fmt.Sprint("1-", tasks)}
			}
			if spec.Pieces[0].Script != nil {
				spec.After = after
			} else {
				spec.Runtime = new(0.0)
			}
			return spec
		})
		s.await("c1", 0)
		rate, replica := float64(submissions*tasks)/time.Since(began).Seconds(), s.replicas("c1")[0]
		done += submissions * tasks
		fmt.Printf("%d jobs, %.0f a second. A replica has %d MB of memory, and for each job %d bytes of disk, %d written and %.0f us of CPU\n",
			done, rate, must(replica.Stat()).ResidentMemory()/1e6, s.disk()/done, int(must(replica.IO()).WriteBytes)/done, must(replica.Stat()).CPUTime()*1e6/float64(done))
		s.ask(done, tasks)
	}
}

func (s *site) ask(jobs, tasks int) {
	var lines []struct{ Jobs int }
	printed, usage := s.run(s.tutti, "usage", "--since", "365d", "--json")
	check(json.Unmarshal(printed, &lines))
	for _, line := range lines {
		jobs -= line.Jobs
	}
	u := everyone()[users/4] // This one has an average share.
	listed, history := s.run(s.tutti, "history", "--since", "30d", "--user", u.name)
	accounted, sacct := s.run(filepath.Join(s.dir, "links", "sacct"), "-S", "now-30days", "-X", "-n", "-u", u.name)
	own := int(u.jobs.Load()) * tasks
	if jobs != 0 || bytes.Count(listed, []byte("\n")) != own+1 || bytes.Count(accounted, []byte("\n")) != own {
		panic("an answer is wrong")
	}
	fmt.Printf("  usage %s; for a user with %d jobs, history %s and sacct %s\n", usage, own, history, sacct)
}

func (s *site) crowd(workflows int, scripted float64) {
	for _, cluster := range s.ClusterNames() {
		must(s.Submit(s.ctx, &tuttiv1.JobSpec{Limit: 86400, Pieces: []*tuttiv1.Piece{{Cluster: cluster, Nodes: nodes}}}))
	}
	began := time.Now()
	s.submit(workflows, 1, "", func(dice *rand.Rand) *tuttiv1.JobSpec { return draw(dice, dice.Float64() < scripted, "c1", "c2") })
	fmt.Printf("%d workflows, %.0f a second. MB of the parent's replicas, 10 s later and at most:", workflows, float64(workflows)/time.Since(began).Seconds())
	time.Sleep(10 * time.Second)
	if status := must(s.Status(s.ctx, "parent")); int(status.Queued+status.Held) != workflows {
		panic(fmt.Sprint("some workflows neither wait nor are promised: ", status))
	}
	for _, replica := range s.replicas("parent") {
		status := must(replica.NewStatus())
		fmt.Printf(" %d/%d", status.VmRSS/1e6, status.VmHWM/1e6)
	}
	fmt.Println()
}

func (s *site) replicas(group string) []procfs.Proc { return s.processes("replica", group) }

// processes returns those of the site that have all these arguments.
func (s *site) processes(words ...string) []procfs.Proc {
	words = append(words, filepath.Join(s.dir, "site"))
	return slices.DeleteFunc(must(procfs.AllProcs()), func(p procfs.Proc) bool {
		args, _ := p.CmdLine() // It may have ended.
		return slices.ContainsFunc(words, func(word string) bool { return !slices.Contains(args, word) })
	})
}

// disk returns the bytes of one replica of c1, its log included.
func (s *site) disk() (size int) {
	for _, entry := range must(os.ReadDir(filepath.Join(s.dir, "site", "processes", "c1-replica-1", "data"))) {
		if info, err := entry.Info(); err == nil {
			size += int(info.Size())
		}
	}
	return size
}
