package main

import (
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/upkeep/folder"
)

// errandSite is the folder, in a fixture, of a site that has notices and files yet to send.
const errandSite = "lake"

// failingNotifier keeps every notice on disk.
const failingNotifier = "/bin/false"

// errandText has reed first, so that its node copies files at home.
const errandText = `name = "lake"
parent = { replicas = 1 }
policy = { horizon = "3650d" }
notices = { program = "` + failingNotifier + `" }

[[cluster]]
name = "reed"
replicas = 1
nodes = [{ names = "reed1", cpus = 4, memory = "8G" }]

[[cluster]]
name = "sedge"
replicas = 1 # grows
node_epilog = "/bin/true"
nodes = [{ names = "sedge[1-8]", cpus = 4, memory = "8G" }]
agent = [{ nodes = "sedge[1-8]" }]
`

// demoted is the replica that has no vote at the power cut.
const demoted = "sedge-replica-3"

// writeErrands leaves what came with format 8.
func writeErrands(s *stage) {
	s.up(errandText)
	defer s.run("down")
	check(os.WriteFile(s.dir.SiteFile(), []byte(strings.Replace(errandText, "1 # grows", "3", 1)), 0o600))
	s.run("restart")
	s.playNotices()
	s.playRetries()
	s.playDetached()
	s.playStaging()
	s.playDemotion()
	cutPower(s)
}

// playNotices leaves a notice with a cluster, and one with the parent.
func (s *stage) playNotices() {
	for _, all := range [][]*tuttiv1.Piece{pieces("sedge"), pieces("sedge", "reed")} {
		s.submit("completed", &spec{
			Name: "noticed", User: pastUser, Limit: 60, Runtime: new(0.5), Notify: []string{"end"}, NotifyTo: "cy@example.org", Pieces: all,
		})
	}
	served := pieces("sedge", "sedge")
	served[0].Name, served[0].Service, served[0].ServiceExit = "db", true, tuttiv1.ServiceExit_SERVICE_EXIT_IGNORE
	served[1].Name, served[1].Needs = "model", []string{"db"}
	s.runAndPromise(&spec{Name: "wishful", Notify: []string{"soon"}, RetryOn: []int32{75}, Retries: 2, MaxIdle: 600, Pieces: served})
}

// playRetries leaves a job and a workflow that failed at each of their tries, and the retry of each.
func (s *stage) playRetries() {
	for _, all := range [][]*tuttiv1.Piece{pieces("sedge"), pieces("sedge", "reed")} {
		id := s.submit("failed", &spec{Name: "retried", User: "bob", Limit: 60, Runtime: new(0.1), ExitCode: 75, RetryOn: []int32{75}, Retries: 1, Pieces: all})
		retry := must(s.client.Retry(s.ctx, id, 0)).Id
		s.await(retry, "failed", 2)
		s.jobs, s.said.Retries[id] = append(s.jobs, retry), retry
	}
}

// playDetached leaves an array that waits, with a task that has dependencies of its own.
func (s *stage) playDetached() {
	after := func() []*tuttiv1.Dependency {
		id := s.submit("pending", &spec{User: "bob", Limit: 60, Begin: distant, Pieces: pieces("sedge")})
		return []*tuttiv1.Dependency{{Kind: tuttiv1.Dependency_KIND_AFTER_OK, Job: id}}
	}
	tasks := s.submitArray("pending", &spec{User: "bob", Limit: 60, After: after(), Pieces: pieces("sedge")})
	s.run("after", "--to", fmt.Sprint("afterok:", after()[0].Job), fmt.Sprint(tasks[1]))
}

// playStaging leaves a job whose files have travelled, one whose results have not, and one whose inputs have not.
func (s *stage) playStaging() {
	home, away := string(s.dir)+"-home", string(s.dir)+"-away"
	check(os.Mkdir(home, 0o700))
	check(os.WriteFile(filepath.Join(home, "input"), []byte("dt = 60\n"), 0o600))
	job := func(name, text string) *spec {
		all := pieces("sedge")
		all[0].Script = &tuttiv1.Script{Text: text, Dir: away, Output: os.DevNull, StageIn: []string{"input"}, StageOut: []string{"result"}}
		return &spec{Name: name, User: must(user.Current()).Username, Limit: 60, StageDir: home, Pieces: all}
	}
	s.submit("completed", job("travelled", "cp input result"))
	returning := s.submit("running", job("returning", "until [ -e go ]; do sleep 0.1; done; date > result"))
	s.run("drain", "reed1")
	s.signal(syscall.SIGKILL, func(p folder.Process) bool { return strings.HasPrefix(p.Name(), "reed-agent-") })
	check(os.WriteFile(filepath.Join(away, "go"), nil, 0o600))
	s.awaitJob(returning, func(job *tuttiv1.Job) bool { return job.Summary.Staging.GetResults() })
	leaving := s.submit("waiting", job("leaving", "cp input result"))
	s.awaitJob(leaving, func(job *tuttiv1.Job) bool { return job.Summary.Cause == tuttiv1.Cause_CAUSE_STAGING })
	s.said.Then[returning], s.said.Then[leaving] = "running", "waiting"
}

// playDemotion kills a replica, and waits until both of the others have taken its vote.
func (s *stage) playDemotion() {
	s.signal(syscall.SIGKILL, func(p folder.Process) bool { return p.Name() == demoted })
	others := slices.DeleteFunc(must(s.dir.Processes()), func(p folder.Process) bool { return !votesAtLast(p) })
	for _, p := range others {
		for {
			log := string(must(os.ReadFile(p.Log())))
			if i := strings.LastIndex(log, "voters="); i >= 0 && strings.HasPrefix(log[i:], `voters="[1 2]"`) {
				break
			}
			check(s.ctx.Err())
			time.Sleep(100 * time.Millisecond)
		}
	}
}

func votesAtLast(p folder.Process) bool {
	return strings.HasPrefix(p.Name(), "sedge-replica-") && p.Name() != demoted
}
