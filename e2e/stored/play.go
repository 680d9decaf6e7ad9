package main

import (
	"cmp"
	"fmt"
	"os"
	"os/user"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/upkeep/folder"
)

// siteText lists ash's classes against their order of scarcity, so that a version
// which numbered them another way would misplace a hold.
const siteText = `name = "stored"

[policy]
horizon = "3650d"
half_life = "3650d"
node_timeout = "15s"

[[account]]
name = "physics"
users = ["ann", "cy"]
booking_node_hours = 100

[[cluster]]
name = "ash"
[[cluster.nodes]]
names = "gpu[1-2]"
cpus = 8
memory = "64G"
gpus = 2
[[cluster.nodes]]
names = "ash[1-6]"
cpus = 4
memory = "8G"

[[cluster]]
name = "birch"
replicas = 1
[[cluster.nodes]]
names = "birch[1-4]"
cpus = 4
memory = "8G"

[[cluster]]
name = "cedar"
replicas = 1
nodes_per_agent = 2
[[cluster.nodes]]
names = "cedar[1-2]"
cpus = 4
memory = "8G"
features = ["first"]
[[cluster.nodes]]
names = "cedar[3-4]"
cpus = 4
memory = "8G"
features = ["second"]
[[cluster.nodes]]
names = "cedar[5-8]"
cpus = 4
memory = "8G"
features = ["spare"]
`

// pastUser has only finished jobs, so that only decay changes the usage.
const pastUser = "cy"

const (
	day = 24 * 60 * 60
	// distant is a begin time in 2099, beyond the horizon.
	distant = 4_080_000_000
)

type spec = tuttiv1.JobSpec

func pieces(clusters ...string) (all []*tuttiv1.Piece) {
	for _, cluster := range clusters {
		all = append(all, &tuttiv1.Piece{Cluster: cluster, Nodes: 1})
	}
	return all
}

func scripted(clusters ...string) []*tuttiv1.Piece {
	all := pieces(clusters...)
	for _, piece := range all {
		piece.Script = &tuttiv1.Script{Text: "#!/bin/sh\necho 'größe' $RUN\n", Env: []string{"RUN=7"}, Dir: "/", Output: "/dev/null"}
	}
	return all
}

// play leaves a job in every state. Those that are running have a priority, so
// that they get their nodes back when the site resumes.
func (s *stage) play() {
	brief, gpus := new(0.5), []*tuttiv1.Piece{{Cluster: "ash", Nodes: 2, Gpus: 1}}
	for _, clusters := range [][]string{{"ash"}, {"ash", "birch"}} {
		s.submit("completed", &spec{User: pastUser, Limit: 60, Runtime: brief, Pieces: pieces(clusters...)})
		s.submit("failed", &spec{User: pastUser, Limit: 60, Runtime: brief, ExitCode: 3, Pieces: pieces(clusters...)})
		s.submit("timeout", &spec{User: pastUser, Limit: 1, Runtime: new(9.0), Pieces: pieces(clusters...)})
	}
	homeless := scripted("birch")
	homeless[0].Script.Dir = "/no/such/folder"
	s.submit("failed", &spec{User: must(user.Current()).Username, Limit: 60, Pieces: homeless})
	s.cancel(s.submit("pending", &spec{User: "bob", Limit: 60, Begin: distant, Pieces: scripted("ash")}))
	s.cancel(s.submit("waiting", &spec{User: "bob", Limit: 60, Begin: distant, Pieces: scripted("ash", "birch")}))
	s.cancel(s.submit("running", &spec{User: "bob", Limit: day, Pieces: pieces("birch")}))

	requeued := s.submit("running", &spec{User: "ann", Priority: 2, Limit: 100 * day, Pieces: gpus})
	lost := s.submit("running", &spec{User: "bob", Limit: day, NoRequeue: true, Pieces: pieces("ash")})
	s.signal(syscall.SIGKILL, func(p folder.Process) bool { return p.Name() == "ash-agent-1" })
	time.Sleep(time.Second)
	s.run("up")
	s.await(requeued, "running", 2)
	s.await(lost, "failed", 1)

	s.submit("running", &spec{User: "bob", Priority: 1, Limit: 100 * day, Pieces: pieces("birch")})
	s.submit("running", &spec{User: "ann", Priority: 1, Limit: 100 * day, Pieces: pieces("ash", "birch")})
	s.submit("pending", &spec{User: "bob", Limit: day, Pieces: gpus})
	s.submit("pending", &spec{User: "ann", Account: "physics", Limit: 60, Begin: distant, Pieces: scripted("birch")})
	s.submit("waiting", &spec{User: "ann", Limit: 60, Begin: distant, Pieces: scripted("ash", "birch")})
	s.submit("promised", &spec{
		User: "ann", Limit: day, Begin: float64(time.Now().Unix() + 1000*day), FixedStart: true,
		Pieces: append(scripted("birch"), gpus...),
	})
	s.playGates(requeued)
	s.playLateHold()
	s.playChoices(gpus[0])
	s.playWishes(requeued)
	s.playUpkeep()
	s.playGivenUp()
	// A leader with runs saves twice a minute that its agents are alive.
	time.Sleep(35 * time.Second)
	s.playUnknown()
}

// playGates leaves arrays, and jobs that are held or wait for one that is running.
func (s *stage) playGates(running uint64) {
	after := []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: running}}
	for i, clusters := range [][]string{{"birch"}, {"ash", "birch"}} {
		state := []string{"pending", "waiting"}[i]
		s.submit(state, &spec{User: "bob", Limit: 60, After: after, NoRequeue: true, Pieces: pieces(clusters...)})
		held := s.submit(state, &spec{User: "bob", Limit: 60, Held: true, Comment: "later", Pieces: scripted(clusters...)})
		must(s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: held, Priority: new(int32(-3))}))
		tasks := s.submitArray(state, &spec{User: "ann", Limit: 60, Begin: distant, Pieces: scripted(clusters...)})
		s.cancel(tasks[0])
		s.submitArray("completed", &spec{User: pastUser, Limit: 60, Runtime: new(0.1), Pieces: pieces(clusters...)})
	}
}

// heldLate is the comment of an array that is held while a task of it runs.
const heldLate = "held late"

func (s *stage) playLateHold() {
	array := must(s.client.Submit(s.ctx, &spec{
		User: "bob", Limit: 100 * day, Comment: heldLate, Pieces: pieces("birch"), Array: &tuttiv1.Array{Indices: "1-2", Throttle: 1},
	})).Id
	s.await(jobspec.TaskID(array, 0), "running", 0)
	must(s.client.Update(s.ctx, &tuttiv1.UpdateRequest{Id: array, Held: new(true)}))
	s.jobs = append(s.jobs, jobspec.TaskID(array, 0), jobspec.TaskID(array, 1))
}

func (s *stage) submitArray(state string, job *spec) (tasks []uint64) {
	job.Array = &tuttiv1.Array{Indices: "2,5,8", Throttle: 1}
	array := must(s.client.Submit(s.ctx, job)).Id
	for place := range 3 {
		tasks = append(tasks, jobspec.TaskID(array, place))
		s.await(tasks[place], state, 0)
	}
	s.jobs = append(s.jobs, tasks...)
	return tasks
}

// playUpkeep adds a class that comes first in the file, removes a node, and drains and books nodes.
func (s *stage) playUpkeep() {
	const first = `names = "gpu[1-2]"`
	grown := strings.Replace(siteText, first, "names = \"tiny[1-2]\"\ncpus = 1\nmemory = \"1G\"\n[[cluster.nodes]]\n"+first, 1)
	grown = strings.Replace(grown, "cedar[5-8]", "cedar[5-7]", 1)
	check(os.WriteFile(s.dir.SiteFile(), []byte(grown), 0o600))
	s.run("restart")
	check(s.client.Drain(s.ctx, "ash", &tuttiv1.DrainRequest{Nodes: "tiny2", Reason: "a noisy fan"}))
	must(s.client.Maintain(s.ctx, "ash", &tuttiv1.MaintainRequest{
		Window: &tuttiv1.Window{Name: "cooling", Nodes: "ash[5-6]", From: distant, Until: distant + day},
	}))
}

// submit returns once the job is in the given state.
func (s *stage) submit(state string, job *spec) uint64 {
	job.Name = cmp.Or(job.Name, fmt.Sprint("job ", len(s.jobs)))
	id := must(s.client.Submit(s.ctx, s.keyed(fmt.Sprint("key-", len(s.jobs)), job))).Id
	s.jobs = append(s.jobs, id)
	s.await(id, state, 0)
	return id
}

// keyed gives a job its key, and records the request.
func (s *stage) keyed(key string, job *spec) *spec {
	job.Key = key
	s.said.Requests[key] = must(protojson.Marshal(job))
	return job
}

func (s *stage) cancel(id uint64) { must(s.client.Cancel(s.ctx, id)) }

func (s *stage) await(id uint64, state string, attempt uint32) {
	s.awaitJob(id, func(job *tuttiv1.Job) bool { return jobspec.Word(job.Summary.State) == state && job.Attempt >= attempt })
}

func (s *stage) awaitJob(id uint64, done func(*tuttiv1.Job) bool) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		if job := must(s.client.Peek(s.ctx, id)); done(job) {
			return
		} else if time.Now().After(deadline) {
			panic(fmt.Errorf("this job stays as it is: %v", job))
		}
	}
}
