package e2e

import (
	"context"
	"flag"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/cli"
	"tutti/internal/contract/core"
	"tutti/internal/frontend/slurm"
	"tutti/internal/server/launch"
	"tutti/internal/upkeep/folder"
)

// TestMain makes the test binary double as tutti.
func TestMain(m *testing.M) {
	if name := filepath.Base(os.Args[0]); slurm.Answers(name) {
		os.Exit(slurm.Main(name, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-test.") {
		os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	if flag.Parse(); os.Getenv(apartName) != "" && os.Getenv(insideApartName) == "" && testFlag("list") == "" {
		log.Fatal(runApart())
	}
	os.Exit(m.Run())
}

const smallSite = `name = "small"

[[cluster]]
name = "ash"
[[cluster.nodes]]
names = "ash[1-4]"
cpus = 4
memory = "8G"

[[cluster]]
name = "birch"
[[cluster.nodes]]
names = "birch[1-4]"
cpus = 4
memory = "8G"
`

// The small site's groups.
const parent, ash, birch = 0, 1, 2

// The bounds of promise 1.
const (
	startWindow = 5 * time.Second
	aloneLimit  = 30 * time.Second
)

// A site is a running small site, with its admin's client.
type site struct {
	*testing.T
	*launch.Site
	// ctx bounds the whole test, so that nothing waits for ever.
	ctx    context.Context
	client *client.Client
	// work is the folder in which scripts run.
	work string
	// binary, if it is set, starts the site's processes in this program's place.
	binary string
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		check(t, err)
		return value
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func writeFile(t *testing.T, name, text string) string {
	path := filepath.Join(t.TempDir(), name)
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func newSite(t *testing.T) *site { return newSiteFrom(t, smallSite) }

func newSiteFrom(t *testing.T, text string) *site { return newSiteFor(t, text, 3*time.Minute) }

func newSiteFor(t *testing.T, text string, life time.Duration) *site {
	t.Parallel()
	s := emptySite(t, life, t.TempDir())
	s.up(text)
	return s
}

// emptySite has nothing running yet.
func emptySite(t *testing.T, life time.Duration, work string) *site {
	awaitSlot(t)
	ctx, cancel := context.WithTimeout(t.Context(), life)
	t.Cleanup(cancel)
	return &site{T: t, ctx: ctx, work: keepIfFailed(t, work)}
}

// up starts the site of this file, until the test ends.
func (s *site) up(text string) {
	t := s.T
	// A test that shortens the node timeout looks at a lost attempt, whose fence must not pass while it does.
	longFence := strings.Contains(text, "node_timeout") && !strings.Contains(text, withArbiters)
	s.Site = must(launch.Up(s.ctx, launch.Options{Dir: keepIfFailed(t, t.TempDir()), SiteFile: writeFile(t, "site.toml", text), Binary: s.binary, Test: true, NoArbiters: longFence}))(t)
	t.Cleanup(func() {
		crashes := s.Crashes()
		check(t, s.Down())
		check(t, crashes)
	})
	s.client = s.open(s.Folder.Credential())
}

func (s *site) open(credential string) *client.Client {
	c := must(client.Open(credential))(s)
	s.Cleanup(c.Close)
	if s.client == nil && s.Site != nil {
		s.Cleanup(func() { s.showIfFailed(c) })
	}
	return c
}

// spec asks for a piece on ash for the first script, and on birch for the second.
func (s *site) spec(nodes int32, limit time.Duration, scripts ...string) *tuttiv1.JobSpec {
	spec := &tuttiv1.JobSpec{Limit: limit.Seconds()}
	for i, text := range scripts {
		script := &tuttiv1.Script{Text: text, Dir: s.work, Env: []string{"TUTTI=" + must(os.Executable())(s)}}
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: s.Config.Clusters[i].Name, Nodes: nodes, Script: script})
	}
	return spec
}

func (s *site) submit(spec *tuttiv1.JobSpec) *tuttiv1.Summary {
	s.Helper()
	return must(s.client.Submit(s.ctx, spec))(s)
}

// promise submits a workflow that is to start no sooner than a given time from
// now, and returns it once it is promised.
func (s *site) promise(spec *tuttiv1.JobSpec, notice time.Duration) *tuttiv1.Summary {
	s.Helper()
	spec.Begin, spec.FixedStart = float64(time.Now().Add(notice).UnixMilli())/1000, true
	return s.await(s.submit(spec).Id, "a promise", inState(tuttiv1.State_STATE_PROMISED)).Summary
}

// eventually polls until done is true, and returns when it was.
func (s *site) eventually(what string, done func() bool) time.Time {
	s.Helper()
	for !done() {
		if s.ctx.Err() != nil {
			s.Fatalf("gave up waiting for %s", what)
		}
		time.Sleep(25 * time.Millisecond)
	}
	return time.Now()
}

// stays checks for a while that something remains true. A slow machine cannot fail it.
func (s *site) stays(length time.Duration, what string, holds func() bool) {
	s.Helper()
	for since := time.Now(); time.Since(since) < length; time.Sleep(25 * time.Millisecond) {
		if !holds() {
			s.Fatalf("it is no longer true that %s", what)
		}
	}
}

func (s *site) await(id uint64, what string, done func(*tuttiv1.Job) bool) (job *tuttiv1.Job) {
	s.Helper()
	s.eventually(what, func() bool {
		next, err := s.client.Peek(s.ctx, id)
		if err != nil {
			s.Fatalf("waiting for %s: %v\nlast seen: %v", what, err, job)
		}
		job = next
		return done(job)
	})
	return job
}

func inState(state tuttiv1.State) func(*tuttiv1.Job) bool {
	return func(job *tuttiv1.Job) bool { return job.Summary.State == state }
}

// armed is true once both clusters have named their nodes. Go follows when the agents
// have answered, so a cluster that is lost now may yet prevent it.
func armed(job *tuttiv1.Job) bool {
	return len(job.Runs) == 2 && job.Runs[0].Nodes != "" && job.Runs[1].Nodes != ""
}

// awaitGo waits until one of ash's agents has the order to start a site's first script.
func (s *site) awaitGo() {
	s.Helper()
	s.eventually("go", func() bool {
		return slices.ContainsFunc(folder.Agents(s.Config, ash), func(agent core.Addr) bool {
			scripts, _ := os.ReadDir(s.Folder.Process(s.Config, agent).Data())
			return len(scripts) > 0
		})
	})
}

// finish waits for a job to end in the given state.
func (s *site) finish(id uint64, want tuttiv1.State) *tuttiv1.Job {
	s.Helper()
	job := must(s.client.Wait(s.ctx, id))(s)
	if job.Summary.State != want {
		s.Fatalf("want %v, got %v", want, job)
	}
	return job
}

// kill sends SIGKILL to some of a group's processes, named as in a trace.
func (s *site) kill(group int, who string) launch.Undo {
	s.Helper()
	return must(s.Kill(must(s.Select(s.ctx, group, who, 0))(s)...))(s)
}

// read waits for a script to write a whole line to a file, and returns the file.
func (s *site) read(name string) (text string) {
	s.Helper()
	s.eventually("the file "+name, func() bool {
		data, _ := os.ReadFile(filepath.Join(s.work, name))
		text = string(data)
		return strings.HasSuffix(text, "\n")
	})
	return strings.TrimSpace(text)
}

func (s *site) touch(name string) {
	check(s, os.WriteFile(filepath.Join(s.work, name), nil, 0o600))
}

// stubborn is a script that leaves its process id in a file, and that only
// SIGKILL can end.
const stubborn = "trap '' TERM; echo $$ > pid; exec sleep 600"

// deathOfStubborn waits for that script to start and then to die.
func (s *site) deathOfStubborn() time.Time {
	s.Helper()
	script := s.pidsIn("pid")
	return s.eventually("the script to be killed", func() bool { return !script.alive() })
}

func timeOf(seconds float64) time.Time { return time.UnixMicro(int64(seconds * 1e6)) }

func (s *site) within(what string, from, to time.Time, limit time.Duration) {
	s.Helper()
	took := to.Sub(from)
	s.Logf("%s: %v", what, took.Round(time.Millisecond))
	if took.Abs() > limit {
		s.Errorf("%s took %v, over the promised %v", what, took, limit)
	}
}
