package main

import (
	"archive/zip"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/upkeep/admin"
)

func timed(do func()) float64 {
	began := time.Now()
	do()
	return time.Since(began).Seconds()
}

// copies times the three ways in which all of c1's rows are copied, in megabytes of rows a second. It needs three replicas.
// Each is refilled in turn, so the history that is compared at the end has come through all three ways.
func (s *site) copies() {
	history := func() string {
		usage, _ := s.run(s.tutti, "usage", "--since", "365d", "--json")
		jobs, _ := s.run(s.tutti, "history", "--since", "30d", "--json", "--user", everyone()[0].name)
		return string(usage) + string(jobs)
	}
	before, file := history(), filepath.Join(s.dir, "backup.zip")
	refill := (s.refill(1) + s.refill(2) + s.refill(3)) / 3
	backup := timed(func() { s.run(s.tutti, "backup", file) })
	defer os.Remove(file)
	s.run(s.tutti, "down")
	restore := timed(func() { s.run(s.tutti, "restore", file) })
	s.run(s.tutti, "up")
	if history() != before {
		panic("the history has changed")
	}
	archive := must(zip.OpenReader(file))
	defer archive.Close()
	size := float64(archive.File[2].UncompressedSize64) / 1e6 // It follows the manifest and the parent.
	fmt.Printf("%.0f MB of rows take %d MB of disk, and %d MB in a backup. The disk writes %.0f MB/s, and one TLS connection carries %.0f.\n",
		size, s.disk()/1e6, must(os.Stat(file)).Size()/1e6, s.diskSpeed(), linkSpeed())
	fmt.Printf("refill %.2f s, %.0f MB/s; backup %.2f s, %.0f MB/s; restore of three replicas %.2f s, %.0f MB/s\n",
		refill, size/refill, backup, size/backup, restore, size/restore)
}

// refill empties a replica of c1, and returns the seconds from its start until it has caught up.
func (s *site) refill(number int) float64 {
	name := fmt.Sprint("c1-replica-", number)
	for _, p := range s.replicas("c1") {
		if slices.Contains(must(p.CmdLine()), fmt.Sprint(number)) {
			check(syscall.Kill(p.PID, syscall.SIGTERM))
		}
	}
	for len(s.replicas("c1")) == 3 {
		time.Sleep(10 * time.Millisecond)
	}
	check(os.RemoveAll(filepath.Join(s.dir, "site", "processes", name, "data")))
	caller := admin.Caller{Credential: must(pki.Load(filepath.Join(s.dir, "site", "credential.pem")))}
	return timed(func() {
		s.run(s.tutti, "up")
		for ; s.ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if answer, err := caller.Do(s.ctx, core.Addr{Peer: core.Peer{Group: 1}, Replica: number}, endpoint.ReadyPath, nil); err == nil {
				answer.Close()
				return
			}
		}
	})
}

const probeMegabytes = 1000

func writeProbe(w io.Writer) {
	block := slices.Repeat([]byte("0123456789"), 1e5)
	for range probeMegabytes {
		must(w.Write(block))
	}
}

func (s *site) diskSpeed() float64 {
	file := must(os.CreateTemp(s.dir, "probe"))
	defer os.Remove(file.Name())
	defer file.Close()
	return probeMegabytes / timed(func() {
		writeProbe(file)
		check(file.Sync())
	})
}

func linkSpeed() float64 {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { writeProbe(w) }))
	defer server.Close()
	return probeMegabytes / timed(func() {
		answer, err := server.Client().Get(server.URL)
		check(err)
		defer answer.Body.Close()
		must(io.Copy(io.Discard, answer.Body))
	})
}
