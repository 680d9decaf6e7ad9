// Command stored writes a fixture: the data folders that one version of tutti
// leaves after a power cut, and what its API said just before. This package's
// test opens every fixture in testdata with today's code.
//
//	go run ./e2e/stored PROGRAM e2e/stored/testdata/NAME.zip
//
// The program must serve all that this tool asks of it, so an older fixture is written
// again only by the tool as it was in that fixture's commit. A fixture holds no
// credentials, and no scripts that were running. From format 6 on it also has two sites
// that are partners, each in a folder of its name. From format 8 on it has a fourth, with notices and files to send.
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
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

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
	// Books holds the result of booksOf. Formats 1 to 5 lack it, and what follows.
	Books []json.RawMessage
	// Expired has the completed jobs that are no longer kept, by key.
	Expired map[string]uint64
	// Then has the state in which a job comes to rest after the power cut, if that need not be as its next attempt, or as it was.
	Then map[uint64]string
	// Events has all that the site had, unless it lets them expire at once. Formats 1 to 7 lack it, and what follows.
	Events []event
	// Retries has the id of each job's retry.
	Retries map[uint64]uint64
}

// An event is a tuttiv1.JobEvent, with the cursor that came with it.
type event struct {
	Event  json.RawMessage
	Cursor string
}

// A stage is a site that the program under test is running.
type stage struct {
	ctx     context.Context
	program string
	dir     folder.Folder
	client  *client.Client
	jobs    []uint64
	said    record
	// gathered is the folder that gets the site's part of the fixture.
	gathered string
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
	gathered := filepath.Join(temp, "fixture")
	stageAt := func(place string) *stage {
		return &stage{
			ctx: ctx, program: os.Args[1], dir: folder.Folder(filepath.Join(temp, "site"+place)), gathered: filepath.Join(gathered, place),
			said: record{Requests: map[string]json.RawMessage{}, Then: map[uint64]string{}, Retries: map[uint64]uint64{}},
		}
	}
	var plays errgroup.Group
	plays.Go(caught(func() { writeLoneSite(stageAt("")) }))
	plays.Go(caught(func() { writePartners(stageAt(homeSite), stageAt(hostSite)) }))
	plays.Go(caught(func() { writeErrands(stageAt(errandSite)) }))
	check(plays.Wait())
	file := must(os.Create(os.Args[2]))
	archive := zip.NewWriter(file)
	check(errors.Join(archive.AddFS(os.DirFS(gathered)), archive.Close(), file.Close()))
}

// caught keeps one play's panic from leaving the sites of another running.
func caught(play func()) func() error {
	return func() (err error) {
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("%v\n%s", cause, debug.Stack())
			}
		}()
		play()
		return nil
	}
}

func writeLoneSite(s *stage) {
	s.up(siteText)
	defer s.run("down")
	s.play()
	cutPower(s)
}

func (s *stage) up(text string) {
	siteFile, credential := string(s.dir)+".toml", string(s.dir)+".pem"
	check(os.WriteFile(siteFile, []byte(text), 0o600))
	s.run("up", "--site", siteFile)
	s.run("credential", "operator", "--admin", "--out", credential)
	s.client = must(client.Open(credential))
}

// cutPower records and backs up some sites, kills them, and gathers their files.
func cutPower(stages ...*stage) {
	for _, s := range stages {
		s.record()
		check(os.MkdirAll(s.gathered, 0o700))
		s.run("backup", filepath.Join(s.gathered, backupFile))
	}
	// Every process stops before any dies, so that none saves the loss of another.
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, s := range stages {
			s.signal(signal, func(folder.Process) bool { return true })
		}
	}
	for _, s := range stages {
		s.run("down")
		s.gather()
	}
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

func (s *stage) record() {
	said := &s.said
	said.Written, said.Usage, said.Upkeep = time.Now().UTC(), map[string]float64{}, map[string]json.RawMessage{}
	for _, id := range s.jobs {
		said.Jobs = append(said.Jobs, must(protojson.Marshal(must(s.client.Peek(s.ctx, id)))))
	}
	for _, cluster := range s.client.ClusterNames() {
		for _, standing := range must(s.client.Share(s.ctx, cluster, pastUser)) {
			said.Usage[cluster] += standing.Usage
		}
		said.Upkeep[cluster] = must(protojson.Marshal(upkeepOf(s.ctx, s.client, cluster)))
	}
	for _, book := range booksOf(s.ctx, s.client) {
		said.Books = append(said.Books, must(protojson.Marshal(book)))
	}
	if said.Expired == nil {
		for e, err := range s.client.Events(s.ctx, client.EventQuery{}) {
			check(err)
			said.Events = append(said.Events, event{must(protojson.Marshal(e.JobEvent)), e.Cursor})
		}
	}
}

// booksOf returns a site's bill, its reservations and its partnerships, less what the date or a new authority changes.
func booksOf(ctx context.Context, c *client.Client) []proto.Message {
	reservations, partners := must(c.Reserve(ctx, &tuttiv1.ReserveRequest{})), must(c.Partners(ctx, &tuttiv1.PartnersRequest{}))
	for _, r := range reservations {
		r.Slots = nil
	}
	for i, p := range partners {
		partners[i] = &tuttiv1.Partner{Name: p.Name, Terms: p.Terms, Offer: p.Offer}
	}
	return []proto.Message{
		&tuttiv1.UsageResponse{Lines: must(c.Usage(ctx, &tuttiv1.UsageRequest{User: pastUser, By: tuttiv1.UsageRequest_BY_CLUSTER}))},
		&tuttiv1.ReserveResponse{Reservations: reservations},
		&tuttiv1.PartnersResponse{Partners: partners},
	}
}

// upkeepOf returns a cluster's windows, and its drained and removed nodes.
func upkeepOf(ctx context.Context, c *client.Client, cluster string) *tuttiv1.NodesResponse {
	nodes := must(c.Nodes(ctx, cluster))
	nodes.Sets = slices.DeleteFunc(nodes.Sets, func(set *tuttiv1.NodeSet) bool { return !set.Drained })
	for _, set := range nodes.Sets {
		set.Down = false // Every agent is back after the power cut.
	}
	nodes.RemovedBusy, nodes.RemovedUnheard = "", "" // The power cut ends what ran there.
	return nodes
}

func (s *stage) gather() {
	for _, p := range must(s.dir.Processes()) {
		if !p.IsAgent() {
			check(os.CopyFS(filepath.Join(s.gathered, "processes", p.Name(), "data"), os.DirFS(p.Data())))
		}
	}
	for _, file := range []string{s.dir.SiteFile(), s.dir.RosterFile()} {
		check(os.WriteFile(filepath.Join(s.gathered, filepath.Base(file)), must(os.ReadFile(file)), 0o600))
	}
	check(os.WriteFile(filepath.Join(s.gathered, recordFile), must(json.Marshal(s.said)), 0o600))
}
