package main

import (
	"cmp"
	"os"
	"os/user"
	"slices"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/upkeep/folder"
)

// homeText gives each play that needs certain nodes a feature of its own.
const homeText = `name = "home"
parent = { replicas = 1 }
policy = { horizon = "3650d", node_timeout = "15s", users = { dee = { max_nodes = 1 } } }
account = [{ name = "beamline", users = ["ann"], booking_node_hours = 100000, urgent_node_hours = 100000 }]

[[cluster]]
name = "elm"
replicas = 1
prolog = "/bin/true"
epilog = "/bin/true"
health = "/bin/true"
nodes = [
  { names = "elm[1-40]", cpus = 4, memory = "8G", features = ["plain"] },
  { names = "replace[1-3]", cpus = 4, memory = "8G", features = ["replace"] },
  { names = "continue[1-3]", cpus = 4, memory = "8G", features = ["continue"] },
  { names = "mute1", cpus = 4, memory = "8G", features = ["mute"] },
  { names = "cleared1", cpus = 4, memory = "8G", features = ["cleared"] },
  { names = "clearing1", cpus = 4, memory = "8G", features = ["clearing"] },
]
agent = [{ nodes = "elm[1-40],replace1,continue1,cleared1,clearing1" }, { nodes = "replace2,continue2" }, { nodes = "mute1" }, { nodes = "replace3,continue3" }]

[[cluster]]
name = "fir"
replicas = 1
nodes = [{ names = "fir[1-40]", cpus = 4, memory = "8G" }, { names = "shared[1-2]", cpus = 4, memory = "8G", features = ["shared"], slices = 4 }]
agent = [{ nodes = "fir[1-40],shared[1-2]" }]

[[cluster]]
name = "oak"
replicas = 1
nodes = [{ names = "oak1", cpus = 4, memory = "8G" }]
`

// on returns a piece of one of elm's nodes that have a feature, and one on each other cluster.
func on(feature string, others ...string) []*tuttiv1.Piece {
	return append([]*tuttiv1.Piece{{Cluster: "elm", Nodes: 1, Features: []string{feature}}}, pieces(others...)...)
}

// runAndPromise leaves a workflow running, which it returns, and a like one promised. That has scripts, with stage-ins.
func (s *stage) runAndPromise(job *spec) uint64 {
	job.User, job.Limit = cmp.Or(job.User, "ann"), cmp.Or(job.Limit, 50*day)
	later := proto.CloneOf(job)
	running := s.submit("running", job)
	later.Begin, later.FixedStart = float64(time.Now().Unix()+101*day), true
	for _, piece := range later.Pieces {
		piece.Script, piece.PrepareLimit = scripted(piece.Cluster)[0].Script, 30
		piece.Script.Prepare, piece.Script.Inputs = "true", []*tuttiv1.Script_File{{Name: "run.nml", Data: []byte("dt = 60\r\n\xff")}}
		if piece.Service {
			piece.Script.Ready, piece.ReadyLimit = "true", 90
		}
	}
	s.submit("promised", later)
	return running
}

func (s *stage) playRetired() {
	s.submit("completed", &spec{User: pastUser, Limit: 60, Runtime: new(0.5), Pieces: pieces("oak")})
	s.run("drain", "oak1")
	check(os.WriteFile(s.dir.SiteFile(), []byte(homeText+"retired = true\n"), 0o600))
	s.run("restart")
}

// playKinds leaves work of each kind that came with format 6.
func (s *stage) playKinds() {
	// Without a script, the job would be known to have died with its agent.
	me, mute := must(user.Current()).Username, on("mute")
	// No receipt can be written in this folder. One that was left on the machine would complete the job when the fixture is opened.
	mute[0].Script = &tuttiv1.Script{Text: "sleep 4", Dir: "/proc", Output: os.DevNull}
	unsettled := s.submit("running", &spec{Name: "unsettled", User: me, Limit: 5, NoRequeue: true, Pieces: mute})
	s.signal(syscall.SIGKILL, func(p folder.Process) bool { return p.Name() == "elm-agent-3" })

	staged := on("plain")
	staged[0].Script = &tuttiv1.Script{Text: "true", Prepare: "sleep 0.2", Dir: "/", Output: os.DevNull}
	s.submit("completed", &spec{Name: "staged", User: me, Limit: 60, Pieces: staged})

	served := on("plain", "fir")
	served[0].Name, served[0].Service, served[1].Name, served[1].Needs = "db", true, "model", []string{"db"}
	id := s.runAndPromise(&spec{Name: "served", Grace: new(30.0), Deadline: distant, Pieces: served})
	s.awaitJob(id, func(job *tuttiv1.Job) bool { return job.Runs[0].Ready && !job.Runs[1].Waiting })
	served[0].ReadyAfter, served[0].ReadyLimit = 3000, 3600
	s.submit("running", &spec{Name: "unready", User: "ann", Limit: day, Pieces: served})

	sliced := []*tuttiv1.Piece{{Cluster: "fir", Nodes: 2, Cpus: 1, Features: []string{"shared"}}}
	s.submit("completed", &spec{User: pastUser, Limit: 60, Runtime: new(0.5), Pieces: sliced})
	s.runAndPromise(&spec{Name: "sliced", Preemptible: true, Pieces: append(on("plain"), sliced...)})
	s.submit("running", &spec{Name: "choosy", User: "bob", Limit: 50 * day, Pieces: []*tuttiv1.Piece{{Cluster: "fir", Nodes: 1, Exclusive: true, Exclude: "fir[1-30]"}}})

	s.playQueued()
	s.playReserved()
	s.playOutliving()
	s.playUrgent()
	s.awaitJob(unsettled, func(job *tuttiv1.Job) bool { return job.Summary.Cause == tuttiv1.Cause_CAUSE_HELD_AFTER_TRIES })
}

// playQueued leaves jobs that wait for a cap, for their namesake, and for the tasks of another array.
func (s *stage) playQueued() {
	for _, state := range []string{"running", "pending"} {
		s.submit(state, &spec{Name: "capped", User: "dee", Limit: 50 * day, Deadline: distant, Grace: new(20.0), Pieces: pieces("fir")})
	}
	singleton := []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_SINGLETON}}
	for _, state := range []string{"running", "waiting"} {
		s.submit(state, &spec{Name: "singleton", User: "bob", Limit: 50 * day, After: singleton, Pieces: pieces("fir")})
	}
	first := s.submitArray("pending", &spec{User: "bob", Limit: 60, Begin: distant, Pieces: scripted("fir")})[0]
	after := []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_CORR, Job: must(s.client.Peek(s.ctx, first)).Summary.ArrayId}}
	s.submitArray("pending", &spec{Name: "aftercorr", User: "bob", Limit: 60, After: after, KeepWaiting: true, Pieces: scripted("elm")})
}

// playReserved leaves a workflow running in a reservation's first slot, and one promised in its second.
func (s *stage) playReserved() {
	must(s.client.Reserve(s.ctx, &tuttiv1.ReserveRequest{Change: &tuttiv1.ReserveRequest_Add{Add: &tuttiv1.Reservation{
		Name: "season", User: "ann", Account: "beamline", Pieces: pieces("fir", "fir"), Begin: float64(time.Now().Unix() + 2), Length: 90 * day, Period: 100 * day,
	}}}))
	s.runAndPromise(&spec{Name: "tenant", Reservation: "season", Limit: day, Pieces: pieces("fir", "fir")})
}

// playOutliving leaves a workflow that has had a node replaced, and a job that goes on without one.
func (s *stage) playOutliving() {
	replacing, continuing := on("replace", "fir"), on("continue")
	replacing[0].Nodes, replacing[0].OnNodeLoss = 2, tuttiv1.NodeLoss_NODE_LOSS_REPLACE
	continuing[0].Nodes, continuing[0].OnNodeLoss = 2, tuttiv1.NodeLoss_NODE_LOSS_CONTINUE
	events := map[uint64]string{
		s.runAndPromise(&spec{Name: "replacing", Pieces: replacing}):                                     "replaced replace2",
		s.submit("running", &spec{Name: "continuing", User: "bob", Limit: 50 * day, Pieces: continuing}): "continue2",
	}
	s.signal(syscall.SIGKILL, func(p folder.Process) bool { return p.Name() == "elm-agent-2" })
	// This is refused until the agent is missed.
	for s.client.Drain(s.ctx, "elm", &tuttiv1.DrainRequest{Nodes: "replace2,continue2", Dead: true, Reason: "burnt"}) != nil {
		check(s.ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
	for id, text := range events {
		s.awaitJob(id, func(job *tuttiv1.Job) bool {
			return slices.ContainsFunc(job.History, func(e *tuttiv1.Event) bool { return strings.Contains(e.Text, text) })
		})
		s.said.Then[id] = "running"
	}
}

// playUrgent leaves an urgent workflow that has preempted a job, and one whose victim is in its grace.
func (s *stage) playUrgent() {
	s.submit("running", &spec{Name: "preempted", User: "bob", Limit: day, Preemptible: true, Pieces: on("cleared")})
	s.runAndPromise(&spec{Name: "urgent", Urgent: true, Pieces: on("cleared", "fir")})
	victim := s.submit("running", &spec{Name: "victim", User: "bob", Limit: day, Preemptible: true, Grace: new(300.0), Pieces: on("clearing")})
	urgent := s.submit("promised", &spec{Name: "clearing", User: "ann", Limit: 50 * day, Urgent: true, Pieces: on("clearing", "fir")})
	s.awaitJob(urgent, func(job *tuttiv1.Job) bool { return strings.Contains(job.Summary.Reason, "preempting") })
	s.said.Then[victim], s.said.Then[urgent] = "pending", "running"
}
