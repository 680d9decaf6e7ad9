// Command stored writes a fixture: the data folders that one version of tutti
// leaves after a power cut, and what its API said just before. This package's
// test opens every fixture in testdata with today's code.
//
//	go run ./e2e/stored PROGRAM e2e/stored/testdata/NAME.zip
//
// The program must serve all that this tool asks of it, so an older fixture is written
// again only by the tool as it was in that fixture's commit. A fixture holds no
// credentials, ports or scripts that were running.
package main

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/upkeep/folder"
)

// recordFile is the name of a fixture's record. Its other files are where they
// were in the site's folder.
const recordFile = "record.json"

// backupFile is the name of a backup that was taken with the record. The oldest fixtures have none.
const backupFile = "backup.zip"

// A record is what the API said of a site.
type record struct {
	Written time.Time
	// Jobs holds each tuttiv1.Job.
	Jobs []json.RawMessage
	// Requests holds each tuttiv1.JobSpec as it was submitted, by key. Formats 1 to 3 have none.
	Requests map[string]json.RawMessage
	// Usage is the node-seconds of pastUser, by cluster.
	Usage map[string]float64
	// Upkeep holds the result of upkeepOf, by cluster.
	Upkeep map[string]json.RawMessage
}

// A stage is a site that the program under test is running.
type stage struct {
	ctx      context.Context
	program  string
	dir      folder.Folder
	client   *client.Client
	jobs     []uint64
	requests map[string]json.RawMessage
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

// check panics, so that the site is stopped on the way out.
func check(err error) {
	if err != nil {
		panic(err)
	}
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: stored PROGRAM FIXTURE.zip")
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
	defer cancel()
	temp := must(os.MkdirTemp("", "stored"))
	defer os.RemoveAll(temp)
	s := &stage{ctx: ctx, program: os.Args[1], dir: folder.Folder(filepath.Join(temp, "site")), requests: map[string]json.RawMessage{}}
	siteFile, credential := filepath.Join(temp, "site.toml"), filepath.Join(temp, "operator.pem")
	check(os.WriteFile(siteFile, []byte(siteText), 0o600))
	s.run("up", "--site", siteFile)
	defer s.run("down")
	s.run("credential", "operator", "--admin", "--out", credential)
	s.client = must(client.Open(credential))

	s.play()
	said, gathered := s.record(), filepath.Join(temp, "fixture")
	check(os.Mkdir(gathered, 0o700))
	s.run("backup", filepath.Join(gathered, backupFile))
	// Every process stops before any dies, so that none saves the loss of another.
	s.signal(syscall.SIGSTOP, func(folder.Process) bool { return true })
	s.signal(syscall.SIGKILL, func(folder.Process) bool { return true })
	s.run("down")
	s.pack(said, gathered, os.Args[2])
}

func (s *stage) run(args ...string) {
	if out, err := exec.Command(s.program, append(args, "--dir", string(s.dir))...).CombinedOutput(); err != nil {
		panic(fmt.Errorf("%v: %w\n%s", args, err, out))
	}
}

func (s *stage) signal(signal syscall.Signal, wanted func(folder.Process) bool) {
	for _, p := range must(s.dir.Processes()) {
		if pid := must(p.Holder()); pid != 0 && wanted(p) {
			check(syscall.Kill(pid, signal))
		}
	}
}

func (s *stage) record() record {
	said := record{Written: time.Now().UTC(), Requests: s.requests, Usage: map[string]float64{}, Upkeep: map[string]json.RawMessage{}}
	for _, id := range s.jobs {
		said.Jobs = append(said.Jobs, must(protojson.Marshal(must(s.client.Peek(s.ctx, id)))))
	}
	for _, cluster := range s.client.ClusterNames() {
		for _, standing := range must(s.client.Share(s.ctx, cluster, pastUser)) {
			said.Usage[cluster] += standing.Usage
		}
		said.Upkeep[cluster] = must(protojson.Marshal(upkeepOf(s.ctx, s.client, cluster)))
	}
	return said
}

// upkeepOf returns a cluster's windows, and its drained and removed nodes.
func upkeepOf(ctx context.Context, c *client.Client, cluster string) *tuttiv1.NodesResponse {
	nodes := must(c.Nodes(ctx, cluster))
	nodes.Sets = slices.DeleteFunc(nodes.Sets, func(set *tuttiv1.NodeSet) bool { return !set.Drained })
	nodes.RemovedBusy, nodes.RemovedUnheard = "", "" // The power cut ends what ran there.
	return nodes
}

// pack gathers the fixture's files in a new folder, and writes its archive.
func (s *stage) pack(said record, gathered, path string) {
	for _, p := range must(s.dir.Processes()) {
		if !p.IsAgent() {
			check(os.CopyFS(filepath.Join(gathered, "processes", p.Name(), "data"), os.DirFS(p.Data())))
		}
	}
	for _, file := range []string{s.dir.SiteFile(), s.dir.RosterFile()} {
		check(os.WriteFile(filepath.Join(gathered, filepath.Base(file)), must(os.ReadFile(file)), 0o600))
	}
	check(os.WriteFile(filepath.Join(gathered, recordFile), must(json.Marshal(said)), 0o600))
	file := must(os.Create(path))
	archive := zip.NewWriter(file)
	check(errors.Join(archive.AddFS(os.DirFS(gathered)), archive.Close(), file.Close()))
}
