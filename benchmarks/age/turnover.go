package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tutti/api/tuttiv1"
)

// A use is what all the site's processes have taken, with the children that they have reaped.
type use struct{ ms, childrenMS, writtenKB, memoryMB float64 }

func (s *site) use() (u use) {
	const msPerTick = 10
	for _, p := range s.processes() {
		stat := must(p.Stat())
		u.ms += float64(int(stat.UTime+stat.STime)+stat.CUTime+stat.CSTime) * msPerTick
		u.childrenMS += float64(stat.CUTime+stat.CSTime) * msPerTick
		u.writtenKB += float64(must(p.IO()).WriteBytes) / 1e3
		u.memoryMB += float64(stat.ResidentMemory()) / 1e6
	}
	return u
}

// turnOver puts through workflows that take a node of each cluster, and end at once.
func (s *site) turnOver(workflows int) {
	var answers []float64
	var over atomic.Bool
	var asking sync.WaitGroup
	asking.Go(func() {
		for ; !over.Load(); time.Sleep(20 * time.Millisecond) {
			answers = append(answers, timed(func() { must(s.Status(s.ctx, "parent")) }))
		}
	})
	before := s.use()
	took := timed(func() {
		s.submit(workflows, 1, "parent", func(dice *rand.Rand) *tuttiv1.JobSpec {
			spec := draw(dice, false, "c1", "c2")
			spec.Limit, spec.Runtime = 600, new(0.0)
			return spec
		})
		s.await("parent", 0)
	})
	after, n := s.use(), float64(workflows)
	over.Store(true)
	asking.Wait()
	if listed, _ := s.run(s.tutti, "history"); bytes.Count(listed, []byte("completed")) != workflows {
		panic("not every workflow has completed once")
	}
	slices.Sort(answers)
	fmt.Printf("%.0f workflows a second, for %.2f ms of CPU and %.1f KB of writes each. The site has %.0f MB, and the parent's status a p99 of %.0f ms\n",
		n/took, (after.ms-before.ms)/n, (after.writtenKB-before.writtenKB)/n, after.memoryMB, 1e3*answers[len(answers)*99/100])
}

// launch runs real scripts, 16 at a time, which each add a line to a file.
func (s *site) launch(scripts int) {
	before := s.use()
	must(s.Submit(s.ctx, &tuttiv1.JobSpec{
		Limit: 300, Array: &tuttiv1.Array{Indices: fmt.Sprint("1-", scripts), Throttle: 16},
		Pieces: []*tuttiv1.Piece{{Cluster: "c1", Nodes: 1, Script: &tuttiv1.Script{Text: "#!/bin/bash\n/bin/true\necho >>ran\n", Dir: s.dir, Output: os.DevNull}}},
	}))
	s.await("c1", 0)
	after, n := s.use(), float64(scripts)
	if len(must(os.ReadFile(filepath.Join(s.dir, "ran")))) != scripts {
		panic("not every script has run once")
	}
	fmt.Printf("A script takes %.1f ms of CPU, of which %.1f in its watchdog, its launcher and bash\n", (after.ms-before.ms)/n, (after.childrenMS-before.childrenMS)/n)
}
