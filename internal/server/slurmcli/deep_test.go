package slurmcli

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
)

// BenchmarkScanOfADeepQueue times a scan of 6,000 nodes and 24,000 pending jobs, of which backfill has planned 500.
// The commands only copy files.
func BenchmarkScanOfADeepQueue(b *testing.B) {
	const nodes, pending, planned, size = 6000, 24_000, 500, 12
	random, printed := rand.New(rand.NewPCG(1, 1)), map[string]*strings.Builder{"sinfo": {}, "squeue": {}, "scontrol": {}}
	for n := range nodes {
		fmt.Fprintf(printed["sinfo"], "n%05d¦allocated¦64¦256000¦0¦(null)¦(null)¦none¦10.0.%d.%d¦\n", n, n/250, n%250)
	}
	for id := range nodes/size + pending {
		first := id % (nodes / size) * size
		list := fmt.Sprintf("n[%05d-%05d]", first, first+size-1)
		job := record{
			"JobID": fmt.Sprint(id + 1), "State": "PENDING", "PriorityLong": fmt.Sprint(random.IntN(1000)), "SubmitTime": "1800000000", "NumNodes": fmt.Sprint(size),
			"TimeLimit": fmt.Sprint(1+random.IntN(12), ":00:00"), "Partition": "batch", ownerField: "1000", "Reason": "Priority", "Name": "wrap", "MinCpus": "1",
		}
		if id < nodes/size {
			job["State"], job["NodeList"], job["EndTime"] = "RUNNING", list, "1800003600"
		} else if id < nodes/size+planned {
			job["SchedNodes"], job["StartTime"] = list, "1800003600"
		}
		for _, field := range append(jobFields, folderField) { //nolint:gocritic // The list is full, and so is copied.
			if job[field] == "" {
				job[field] = "N/A"
			}
			printed["squeue"].WriteString(job[field] + "¦")
		}
		printed["squeue"].WriteString("\n")
	}
	dir := b.TempDir()
	for name, text := range printed {
		script := "#!/bin/sh\nfor last; do :; done\nsed \"s/¦/${last##*:}/g\" $0.txt\n"
		if os.WriteFile(filepath.Join(dir, name), []byte(script), 0o700) != nil || os.WriteFile(filepath.Join(dir, name+".txt"), []byte(text.String()), 0o600) != nil {
			b.Fatal("cannot write ", name)
		}
	}
	c := New(site.Slurm{Commands: dir}, &wire.PilotTicket{})
	b.ReportAllocs()
	for b.Loop() {
		c.config = parse(c, "", usualPartition)
		if s, err := c.Scan(nil); err != nil || len(s.Jobs) != nodes/size+pending {
			b.Fatal(err)
		}
	}
}
