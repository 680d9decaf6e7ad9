package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/text/hostlist"
)

const elm = `
[[cluster]]
name = "elm"
[[cluster.nodes]]
names = "elm[1-2]"
cpus = 4
memory = "8G"
`

// grownSite puts a class before ash's old one, both in the file and in scarcity, and
// nodes at each end of the old ones.
var grownSite = strings.Replace(smallSite, `names = "ash[1-4]"`, `names = "tiny[1-3]"
cpus = 1
memory = "1G"
[[cluster.nodes]]
names = "ash[0-5]"`, 1) + elm + `
[[account]]
name = "physics"
users = ["ann"]
`

func withCPUs(spec *tuttiv1.JobSpec) *tuttiv1.JobSpec {
	spec.Pieces[0].Cpus = 4
	return spec
}

func TestGrowingKeepsTheQueueAndWhatIsRunning(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "credential", "ann")
	// A site that the first release created has no roster.
	check(t, os.Remove(s.Folder.RosterFile()))
	wide := s.running(simulated(3, time.Hour, "ash"))
	script := s.running(s.spec(1, time.Hour, "echo $$ > pid; until [ -e done ]; do sleep 0.1; done"))
	s.read("pid")
	promised := s.promise(withCPUs(simulated(4, time.Minute, "ash", "birch")), time.Minute)
	queued := s.submit(withCPUs(simulated(2, time.Hour, "ash")))

	sh.shows(sh.run(1, "up", "--site", writeFile(t, "new.toml", grownSite)), "tutti restart")
	sh.shows(sh.run(0, "restart", "--site", writeFile(t, "new.toml", grownSite)), "restarted 9 processes, and started 6 more")
	s.stillRunning(wide)
	s.stillRunning(script)
	if job := s.await(queued.Id, "a start", inState(tuttiv1.State_STATE_RUNNING)); job.Runs[0].Nodes != "ash[0,5]" {
		t.Errorf("the queued job is on %s", job.Runs[0].Nodes)
	}
	if job := must(s.client.Peek(s.ctx, promised.Id))(t); job.Summary.Start != promised.Start || job.Attempt != 1 {
		t.Errorf("the promise was %v\nand is now %v", promised, job)
	}
	// A hold that had come to mean the new class would keep this job off it.
	if job := s.running(simulated(3, 100*time.Hour, "ash")); job.Runs[0].Nodes != "tiny[1-3]" {
		t.Errorf("a small job is on %s", job.Runs[0].Nodes)
	}
	sh.shows(sh.run(0, "clusters"), `(?s)ash .* 3 +3 +0 +1 CPU.* 6 +6 +0 +4 CPUs.*elm`)

	// Each command starts from the old credential, and has to learn of elm afresh.
	asAnn := func(args ...string) string { return sh.run(0, append(args, "--credential", "ann.pem")...) }
	sh.shows(asAnn("submit", "-M", "elm", "-t", "1h", "--account", "physics"), "1000001003")
	sh.shows(asAnn("queue"), "1000001003")
	sh.shows(asAnn("queue", "-M", "elm"), "1000001003")
	sh.shows(asAnn("show", "1000001003"), "physics")
	sh.shows(asAnn("clusters"), "elm")
	sh.shows(asAnn("nodes"), "elm")
	sh.shows(asAnn("share"), "elm")
	s.finish(s.submit(simulated(1, 0, "birch", "elm")).Id, tuttiv1.State_STATE_COMPLETED)

	s.touch("done")
	s.finish(script.Summary.Id, tuttiv1.State_STATE_COMPLETED)
	sh.run(0, "down")
	sh.run(0, "up")
	sh.shows(asAnn("queue"), "1000001003", strconv.FormatUint(wide.Summary.Id, 10))
}

// A machine is a folder with the files of one process.
type machine struct {
	*site
	dir  string
	args []string
}

// moveOut stops a replica, and gives it a machine of its own with today's site files.
func (s *site) moveOut(scheduler, number string) machine {
	m := machine{s, s.TempDir(), []string{"replica", scheduler, number}}
	p := s.process(scheduler + "-replica-" + number)
	s.terminate(p.Name())
	check(s, os.Mkdir(filepath.Join(m.dir, "processes"), 0o700))
	check(s, os.Symlink(string(p), filepath.Join(m.dir, "processes", p.Name())))
	m.copyFiles("site.toml", "roster.toml")
	return m
}

func (s *site) terminate(name string) {
	if pid := must(s.process(name).Holder())(s); pid != 0 {
		check(s, syscall.Kill(pid, syscall.SIGTERM))
	}
	s.eventually(name+" to stop", func() bool { return must(s.process(name).Holder())(s) == 0 })
}

func (m machine) copyFiles(names ...string) {
	for _, name := range names {
		check(m, os.WriteFile(filepath.Join(m.dir, name), must(os.ReadFile(filepath.Join(string(m.Folder), name)))(m), 0o600))
	}
}

// start returns once the replica has recovered.
func (m machine) start() {
	log := m.process(m.args[1] + "-replica-" + m.args[2]).Log()
	recoveries := func() int { return strings.Count(string(must(os.ReadFile(log))(m)), "recovered") }
	before := recoveries()
	cmd := exec.CommandContext(m.ctx, must(os.Executable())(m), append(m.args, "--dir", m.dir)...)
	check(m, cmd.Start())
	go cmd.Wait() //nolint:errcheck // It ends with the test.
	m.eventually("a recovery", func() bool { return recoveries() > before })
}

func (s *site) logs(name, text string) {
	s.Helper()
	s.eventually(name+" to log "+text, func() bool { return strings.Contains(string(must(os.ReadFile(s.process(name).Log()))(s)), text) })
}

func TestReplicasWithAnOlderSiteFileKeepRowsButDoNotLead(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	var stale []machine
	for _, number := range []string{"1", "2"} {
		stale = append(stale, s.moveOut("ash", number))
		stale[len(stale)-1].start()
	}
	old := s.running(simulated(4, time.Hour, "ash"))
	sh.shows(sh.run(0, "grow", "--site", writeFile(t, "new.toml", grownSite)), "processes/ash-agent-3", "processes/elm-replica-1")
	fresh := s.moveOut("ash", "3")
	fresh.start()
	// The lead goes round until it comes to the one replica that has the new file.
	for leader := int32(0); leader != 3; {
		if leader = must(s.client.Status(s.ctx, "ash"))(t).Leader; leader != 3 {
			s.terminate("ash-replica-" + stale[leader-1].args[2])
			stale[leader-1].start()
		}
	}
	sh.run(0, "up")
	added := s.running(simulated(5, time.Hour, "ash"))

	// The parent has not been restarted, so an old credential could not find a job on elm.
	brief, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if _, err := s.client.Submit(brief, simulated(1, 0, "elm")); err == nil || !strings.Contains(err.Error(), "elm is new") {
		t.Errorf("elm answered %v", err)
	}

	s.terminate("ash-replica-3")
	s.logs("ash-replica-1", "this replica cannot lead")
	s.logs("ash-replica-2", "this replica cannot lead")
	brief, cancel = context.WithTimeout(s.ctx, 2*time.Second)
	defer cancel()
	if job, err := s.client.Peek(brief, added.Summary.Id); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("replicas with the old file answered %v, %v", job, err)
	}
	fresh.start()
	for _, m := range stale {
		s.terminate("ash-replica-" + m.args[2])
		sh.shows(sh.run(1, append(m.args, "--dir", m.dir)...), "grown beyond this replica's site file")
		m.copyFiles("site.toml")
		sh.shows(sh.run(1, append(m.args, "--dir", m.dir)...), "not in .*roster.toml")
		m.copyFiles("roster.toml")
		m.start()
	}
	s.terminate("ash-replica-3")
	s.stillRunning(old)
	s.stillRunning(added)
}

func TestAClusterThatIsBehindTheParentLetsItsWorkflowsWait(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	before := s.pids()
	sh.run(0, "grow", "--site", writeFile(t, "new.toml", strings.Replace(grownSite, "cpus = 1\n", "cpus = 1\ngpus = 1\n", 1)))
	for _, number := range []string{"1", "2", "3"} {
		s.moveOut("parent", number).start()
	}
	var ids []uint64
	for _, pieces := range [][]*tuttiv1.Piece{
		{{Cluster: "ash", Nodes: 1, Gpus: 1}, {Cluster: "birch", Nodes: 1}},
		{{Cluster: "ash", Nodes: 9}, {Cluster: "birch", Nodes: 1}},
		{{Cluster: "ash", Nodes: 1, Gpus: 1}, {Cluster: "ash", Nodes: 1}},
		{{Cluster: "ash", Nodes: 1}, {Cluster: "elm", Nodes: 1}},
	} {
		spec := &tuttiv1.JobSpec{Limit: 1, Runtime: new(0.0), Pieces: pieces}
		brief, cancel := context.WithTimeout(s.ctx, time.Second)
		if plan, _ := s.client.Plan(brief, spec); plan.GetPromisable() {
			t.Errorf("%v could be promised", spec)
		}
		cancel()
		ids = append(ids, s.submit(spec).Id)
	}
	s.finish(s.submit(simulated(4, 0, "ash")).Id, tuttiv1.State_STATE_COMPLETED)
	// The last cannot be asked about, since elm has not been started.
	for _, id := range ids[:3] {
		if job := must(s.client.Get(s.ctx, id))(t); job.Summary.State != tuttiv1.State_STATE_WAITING {
			t.Errorf("got %v", job)
		}
	}
	for name, pid := range s.pids() {
		if strings.HasPrefix(name, "ash") && pid != before[name] {
			t.Fatalf("%s has stopped:\n%s", name, must(os.ReadFile(s.process(name).Log()))(t))
		}
	}
	sh.run(0, "restart")
	s.allComplete(ids)
}

func TestAPromiseAndAWindowOutlastANewClass(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	now := float64(time.Now().Unix())
	must(s.client.Maintain(s.ctx, "ash", &tuttiv1.MaintainRequest{
		Window: &tuttiv1.Window{Name: "fans", Nodes: "ash[1-2]", From: now + 3600, Until: now + 7200},
	}))(t)
	promise := s.promise(withCPUs(s.spec(4, time.Minute, clockIn, clockIn)), 8*time.Second)
	sh.run(0, "restart", "--site", writeFile(t, "new.toml", grownSite))
	s.startedAtT(promise)
	if job := s.running(simulated(7, 2*time.Hour, "ash")); slices.ContainsFunc(
		must(hostlist.Expand(job.Runs[0].Nodes))(t), func(node string) bool { return node == "ash1" || node == "ash2" }) {
		t.Errorf("a job that overlaps the window is on %s", job.Runs[0].Nodes)
	}
}
