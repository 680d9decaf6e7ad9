package launch_test

import (
	"io/fs"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/upkeep/folder"
)

// BenchmarkRestart kills Basalt's replicas under a full queue, and times them from
// their start: one until it has caught up, and all three until they answer.
func BenchmarkRestart(b *testing.B) {
	l := newLoad(b)
	replicas := folder.Replicas(l.Config, 1)
	restart := func(addrs []core.Addr, await func()) time.Duration {
		check(b, l.AwaitReady(l.ctx))
		undo := must(l.Kill(addrs...))
		begun := time.Now()
		check(b, undo())
		await()
		return time.Since(begun)
	}
	var one, all time.Duration
	for b.Loop() {
		leader := must(l.Leader(l.ctx, 1))
		one = max(one, restart([]core.Addr{leader}, func() { check(b, l.AwaitReady(l.ctx)) }))
		all = max(all, restart(replicas, func() { must(l.api.Peek(l.ctx, l.ids[loadBacklog-1])) }))
	}
	b.ReportMetric(one.Seconds(), "slowest-leader-s")
	b.ReportMetric(all.Seconds(), "slowest-group-s")
}

// BenchmarkTurnover runs b.N short jobs to their end past a full queue, and follows
// the memory and disk of Basalt's leader. Give it -benchtime 1000000x.
func BenchmarkTurnover(b *testing.B) {
	const wave, reports = 2000, 5
	l := newLoad(b)
	l.ctx = b.Context()
	leader := must(l.Leader(l.ctx, 1))
	data := l.Folder.Process(l.Config, leader).Data()
	b.ResetTimer()
	var running uint64
	for sent := 0; sent < b.N; {
		specs := make([]*tuttiv1.JobSpec, min(wave, b.N-sent))
		for i := range specs {
			specs[i] = job("basalt", 1)
			specs[i].User, specs[i].Priority, specs[i].Runtime = unevenUser(), 1, new(0.001)
		}
		results := l.api.SubmitBatch(l.ctx, specs)
		for _, result := range results {
			check(b, result.Err)
		}
		// One wave is submitted while the one before runs.
		if running != 0 {
			l.eventually("a wave ends", func() bool {
				return must(l.api.Peek(l.ctx, running)).Summary.State == tuttiv1.State_STATE_COMPLETED
			})
		}
		running, sent = results[len(results)-1].Job.Id, sent+len(specs)
		if sent%max(wave, b.N/reports) == 0 {
			usage := l.Usage()[slices.Index(l.Addrs(), leader)]
			b.Logf("%d jobs, %d queued: memory %d MB, peak %d MB, disk %d MB",
				sent, l.status().Queued, usage.Memory/1e6, usage.PeakMemory/1e6, folderBytes(data)/1e6)
		}
	}
	b.StopTimer()
	check(b, l.Crashes())
	must(l.Kill(leader))
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "jobs/s")
	b.ReportMetric(float64(logBytes(b, data))/1e6, "log-MB")
}

// folderBytes leaves out the files that vanish while it counts.
func folderBytes(dir string) (size int64) {
	_ = filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, _ error) error {
		if info, err := entry.Info(); err == nil {
			size += info.Size()
		}
		return nil
	})
	return size
}

// logBytes adds up the Raft entries of a stopped replica, whose keys begin with l.
func logBytes(b *testing.B, dir string) (size int) {
	db := must(pebble.Open(dir, &pebble.Options{ReadOnly: true}))
	entries := must(db.NewIter(&pebble.IterOptions{LowerBound: []byte("l"), UpperBound: []byte("m")}))
	for entries.First(); entries.Valid(); entries.Next() {
		size += len(entries.Value())
	}
	check(b, entries.Close())
	check(b, db.Close())
	return size
}
