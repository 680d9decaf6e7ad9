package launch_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/cli"
	"tutti/internal/server/launch"
)

// TestMain lets the test binary stand in for tutti.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) < 2 || strings.HasPrefix(os.Args[1], "-"):
		m.Run()
	case os.Args[1] == "launcher":
		must(launch.Up(context.Background(), launch.Options{Dir: os.Args[2], SiteFile: os.Args[3], Test: true}))
		fmt.Println("up")
		bufio.NewScanner(os.Stdin).Scan()
	default:
		os.Exit(cli.Main(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
}

const smallSite = `name = "small"
[parent]
replicas = 1
[[cluster]]
name = "a"
nodes = [{names = "a[1-4]", cpus = 1, memory = "1G"}]
`

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

func siteFile(tb testing.TB, text string) string {
	path := filepath.Join(tb.TempDir(), "site.toml")
	check(tb, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// A rig is a running site, with an admin's client and a generous deadline.
type rig struct {
	*launch.Site
	tb  testing.TB
	ctx context.Context
	api *client.Client
}

func up(tb testing.TB, options launch.Options) *rig {
	tb.Helper()
	life := 2 * time.Minute
	if _, benchmark := tb.(*testing.B); benchmark {
		life = 10 * time.Minute
	}
	ctx, cancel := context.WithTimeout(tb.Context(), life)
	tb.Cleanup(cancel)
	s, err := launch.Up(ctx, options)
	check(tb, err)
	r := &rig{Site: s, tb: tb, ctx: ctx, api: must(client.Open(s.Folder.Credential()))}
	tb.Cleanup(func() {
		r.api.Close()
		check(tb, s.Down())
	})
	return r
}

func testSite(t *testing.T) *rig {
	t.Parallel()
	r := up(t, launch.Options{Dir: t.TempDir(), SiteFile: siteFile(t, smallSite), Test: true})
	t.Cleanup(func() { check(t, r.Crashes()) })
	return r
}

func job(cluster string, nodes int32) *tuttiv1.JobSpec {
	return &tuttiv1.JobSpec{Limit: 3600, Pieces: []*tuttiv1.Piece{{Cluster: cluster, Nodes: nodes}}}
}

func (r *rig) submit(spec *tuttiv1.JobSpec) uint64 {
	r.tb.Helper()
	summary, err := r.api.Submit(r.ctx, spec)
	check(r.tb, err)
	return summary.Id
}

func (r *rig) eventually(what string, holds func() bool) {
	r.tb.Helper()
	for !holds() {
		if r.ctx.Err() != nil {
			r.tb.Fatalf("gave up waiting until %s", what)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

func (r *rig) status() *tuttiv1.StatusResponse {
	r.tb.Helper()
	report := r.api.Clusters(r.ctx)[1]
	check(r.tb, report.Err)
	return report.Status
}

// alive reports whether a process exists, and is more than a zombie.
func alive(pid int) bool {
	line, err := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
	return err == nil && len(line) > 0
}

// tutti runs a command, and returns its exit code and all that it printed.
func tutti(args ...string) (int, string) {
	var out strings.Builder
	return cli.Main(args, nil, &out, &out), out.String()
}
