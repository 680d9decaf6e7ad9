package launch_test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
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
	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/server/launch"
	"tutti/internal/server/transport"
	"tutti/internal/upkeep/folder"
)

func expect(t *testing.T, code int, words string, args ...string) {
	t.Helper()
	if got, out := tutti(args...); got != code || !strings.Contains(out, words) {
		t.Fatalf("tutti %v exited with %d, want %d and %q:\n%s", args, got, code, words, out)
	}
}

func TestUpDownAndResume(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { tutti("down", "--dir", dir) })
	expect(t, 0, "started 6 processes", "up", "--dir", dir, "--site", siteFile(t, smallSite))
	expect(t, 0, "1000001001", "submit", "--dir", dir, "--cluster", "a", "--limit", "1h", "--begin", "+1h", "--timeout", "1m")
	expect(t, 1, "already in use", "up", "--dir", dir)
	expect(t, 1, "already in use", "replica", "a", "2", "--dir", dir)
	expect(t, 1, "already holds a site", "init", "--dir", dir)

	agent := folder.Process(filepath.Join(dir, "processes", "a-agent-1"))
	pid := must(agent.Holder())
	check(t, must(os.FindProcess(pid)).Kill())
	for must(agent.Holder()) != 0 {
		time.Sleep(time.Millisecond)
	}
	expect(t, 0, "started 1 process", "up", "--dir", dir)

	expect(t, 0, "Stopped 6 processes", "down", "--dir", dir)
	expect(t, 0, "Stopped 0 processes", "down", "--dir", dir)
	expect(t, 1, "nodes or agents of a have changed", "up", "--dir", dir,
		"--site", siteFile(t, smallSite+"nodes_per_agent = 3\n"))
	expect(t, 0, "has resumed", "up", "--dir", dir, "--site", siteFile(t, smallSite+"[policy]\nhorizon = \"1h\"\n"))
	expect(t, 0, "pending", "show", "1000001001", "--dir", dir, "--timeout", "1m")
}

func TestBadInputChangesNothing(t *testing.T) {
	t.Parallel()
	dir := filepath.Join(t.TempDir(), "new")
	expect(t, 2, "site.toml:6", "up", "--dir", dir, "--site", siteFile(t, strings.Replace(smallSite, "cpus", "cpu", 1)))
	expect(t, 1, "no site in", "down", "--dir", dir)
	expect(t, 1, "tutti init", "replica", "parent", "1", "--dir", dir)
	expect(t, 2, `did you mean "basalt"`, "agent", "basal", "1", "--dir", dir)
	expect(t, 2, "it has 3", "replica", "basalt", "4", "--dir", dir)
	if _, err := os.Stat(dir); err == nil {
		t.Error("the folder was made")
	}
	check(t, os.MkdirAll(filepath.Join(dir, "thesis"), 0o700))
	expect(t, 1, "needs an empty folder", "up", "--dir", dir)
	if entries := must(os.ReadDir(dir)); len(entries) != 1 {
		t.Errorf("someone's folder now holds %v", entries)
	}
}

func TestUpExplainsATakenPortAndLeavesNothing(t *testing.T) {
	t.Parallel()
	taken := must(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	dir, text := t.TempDir(), strings.Replace(smallSite, "replicas = 1", fmt.Sprintf("replicas = [%q]", taken.Addr()), 1)
	expect(t, 1, "address already in use. Stop the program", "up", "--dir", dir, "--site", siteFile(t, text))
	expect(t, 0, "Stopped 0 processes", "down", "--dir", dir)
}

func TestUpAndInitClaimTheirPorts(t *testing.T) {
	// With a cache of its own, it could take the ports of another test's stopped site.
	cache := must(os.UserCacheDir())
	dirs := []string{t.TempDir(), t.TempDir()}
	expect(t, 0, "6 processes", "init", "--dir", dirs[0], "--site", siteFile(t, smallSite))
	expect(t, 0, "6 processes", "up", "--dir", dirs[1], "--site", siteFile(t, smallSite))
	expect(t, 0, "Stopped 6 processes", "down", "--dir", dirs[1])
	var claimed []string
	for _, link := range must(filepath.Glob(filepath.Join(cache, "tutti", "ports", "*"))) {
		// Any claim that leads into this test's folders is its own, and no claim may be relative.
		if dir, err := os.Readlink(link); err == nil && (!filepath.IsAbs(dir) || strings.HasPrefix(dir, filepath.Dir(dirs[0])+"/")) {
			claimed = append(claimed, dir)
		}
	}
	if slices.Sort(claimed); !slices.Equal(claimed, dirs) {
		t.Errorf("%v have claims, and not %v", claimed, dirs)
	}
}

func TestAStoppedSiteCanLeaveATakenPort(t *testing.T) {
	t.Parallel()
	taken := must(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	at := func(address net.Addr) string {
		return siteFile(t, strings.Replace(smallSite, "replicas = 1", fmt.Sprintf("replicas = [%q]", address), 1))
	}
	dir := t.TempDir()
	expect(t, 1, "other addresses in the site file", "up", "--dir", dir, "--site", at(taken.Addr()))
	// Nothing else uses this port on another loopback address, while it is taken on this one.
	other := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: taken.Addr().(*net.TCPAddr).Port}
	t.Cleanup(func() { expect(t, 0, "Stopped", "down", "--dir", dir) })
	expect(t, 0, other.String(), "up", "--dir", dir, "--site", at(other))
}

// TestRolesStartByThemselves gives each process a folder with only its own files.
func TestRolesStartByThemselves(t *testing.T) {
	t.Parallel()
	origin := t.TempDir()
	expect(t, 0, "6 processes", "init", "--dir", origin, "--site", siteFile(t, smallSite))
	for _, p := range must(folder.Folder(origin).Processes()) {
		machine := t.TempDir()
		check(t, os.CopyFS(filepath.Join(machine, "processes", p.Name()), os.DirFS(string(p))))
		words := strings.Split(p.Name(), "-")
		cmd := exec.CommandContext(t.Context(), os.Args[0], words[1], words[0], words[2], "--dir", machine, "--site", siteFile(t, smallSite))
		check(t, cmd.Start())
		t.Cleanup(func() { _ = cmd.Wait() })
	}
	alice := filepath.Join(t.TempDir(), "alice.pem")
	expect(t, 0, "Wrote", "credential", "alice", "--dir", origin, "--out", alice)
	expect(t, 2, "already exists", "credential", "bob", "--dir", origin, "--out", alice)
	if mode := must(os.Stat(alice)).Mode(); mode != 0o600 {
		t.Errorf("the credential's mode is %v", mode)
	}
	submit := []string{"submit", "--credential", alice, "--cluster", "a", "--nodes", "4", "--limit", "1s", "--timeout", "1m"}
	expect(t, 0, "completed", append(submit, "--wait")...)
	expect(t, 3, "admin", append(submit, "--priority", "1")...)
}

func TestDownEndsScripts(t *testing.T) {
	r := testSite(t)
	dir, spec := t.TempDir(), job("a", 1)
	spec.Pieces[0].Script = &tuttiv1.Script{Text: "#!/bin/sh\ntrap '' TERM\necho $$ > pid\nexec sleep 600\n", Dir: dir}
	r.submit(spec)
	var pid int
	r.eventually("the script runs", func() bool {
		text, _ := os.ReadFile(filepath.Join(dir, "pid"))
		pid, _ = strconv.Atoi(strings.TrimSpace(string(text)))
		return pid != 0
	})
	// A handle stays with its process, though a busy machine gives out an id again within seconds.
	processes := []*os.Process{must(os.FindProcess(pid))}
	for _, u := range r.Usage() {
		processes = append(processes, must(os.FindProcess(u.PID)))
	}
	check(t, r.Down())
	for _, p := range processes {
		if alive(p.Pid) && p.Signal(syscall.Signal(0)) == nil {
			t.Errorf("process %d is still there; the script was %d", p.Pid, pid)
		}
	}
}

func TestProcessesDieWithTheirLauncher(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	launcher := exec.CommandContext(t.Context(), os.Args[0], "launcher", dir, siteFile(t, smallSite))
	must(launcher.StdinPipe())
	out := must(launcher.StdoutPipe())
	check(t, launcher.Start())
	must(bufio.NewReader(out).ReadString('\n'))
	check(t, launcher.Process.Kill())
	_ = launcher.Wait()
	deadline := time.Now().Add(time.Minute)
	for _, p := range must(folder.Folder(dir).Processes()) {
		for must(p.Holder()) != 0 {
			if time.Now().After(deadline) {
				t.Fatalf("%s outlived its launcher", p.Name())
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

func TestNormalSiteIsClosed(t *testing.T) {
	t.Parallel()
	r := up(t, launch.Options{Dir: t.TempDir(), SiteFile: siteFile(t, smallSite), Attached: true})
	leader := must(r.Leader(r.ctx, 1))

	t.Run("no hooks or witnesses", func(t *testing.T) {
		if _, err := r.Isolate(leader); err == nil {
			t.Error("a process was isolated")
		}
		for _, u := range r.Usage() {
			args := string(must(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", u.PID))))
			stdin := must(os.Readlink(fmt.Sprintf("/proc/%d/fd/0", u.PID)))
			if strings.Contains(args, "--test-hooks") || strings.Contains(args, "--witness") || stdin != os.DevNull {
				t.Errorf("%s runs as %q, and reads %s", u.Name, args, stdin)
			}
		}
	})

	t.Run("a user is no peer", func(t *testing.T) {
		first := core.Addr{Replica: 1}
		config := r.Admin.ReplicaTLS(first)
		config.NextProtos = []string{transport.Protocol}
		conn := must(tls.Dial("tcp", r.Admin.Address(first), config))
		defer conn.Close()
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("an admin's connection as a peer gave %v", err)
		}
	})

	t.Run("a stranger is no user", func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "stranger.pem")
		check(t, os.WriteFile(path, must(must(pki.NewAuthority(r.Admin.Directory)).IssueUser("root", true, time.Hour)), 0o600))
		stranger := must(client.Open(path))
		defer stranger.Close()
		if _, err := stranger.Submit(r.ctx, job("a", 1)); !errors.Is(err, client.ErrRefused) {
			t.Errorf("got %v", err)
		}
	})

	t.Run("curl may ask any replica", func(t *testing.T) {
		if _, err := exec.LookPath("curl"); err != nil {
			t.Skip(err)
		}
		credential := must(r.IssueUser("alice", false))
		for _, address := range r.Admin.Schedulers[1].Addresses {
			out, err := exec.Command("curl", "-sS", "--noproxy", "*", "--cert", credential, "--cacert", credential,
				"-H", "Content-Type: application/json", "-d", `{"spec":{"limit":60,"pieces":[{"cluster":"a","nodes":1}]}}`,
				"https://"+address+"/tutti.v1.Scheduler/Submit").CombinedOutput()
			if err != nil || !strings.Contains(string(out), `"alice"`) {
				t.Errorf("%s said %s, %v", address, out, err)
			}
		}
	})
}
