package e2e

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
	"tutti/internal/replication/replica/store"
	"tutti/internal/server/launch"
	"tutti/internal/server/transport"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/backup"
	"tutti/internal/upkeep/folder"
)

func TestUpStartsNothingThatRunsFromAnotherFolder(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	job := s.running(simulated(4, time.Hour, "ash"))
	// The copy is as `tutti init` leaves the authority's folder.
	other := filepath.Join(t.TempDir(), "copy")
	for _, name := range []string{"site.toml", "roster.toml", "authority.pem", "credential.pem"} {
		check(t, os.MkdirAll(other, 0o700))
		check(t, os.WriteFile(filepath.Join(other, name), must(os.ReadFile(filepath.Join(string(s.Folder), name)))(t), 0o600))
	}
	for name := range s.pids() {
		check(t, os.MkdirAll(filepath.Join(other, "processes", name), 0o700))
		check(t, os.Link(s.process(name).Credential(), filepath.Join(other, "processes", name, pki.CredentialFile)))
	}
	sh.shows(sh.run(1, "up", "--dir", other), "replica-1 is running, but not from")

	// Only an agent is elsewhere.
	agent, moved := string(s.process("ash-agent-1")), filepath.Join(t.TempDir(), "moved")
	check(t, os.Rename(agent, moved))
	check(t, os.Rename(filepath.Join(other, "processes", "ash-agent-1"), agent))
	defer func() { check(t, os.RemoveAll(agent)); check(t, os.Rename(moved, agent)) }()
	for _, verb := range []string{"up", "restart"} {
		sh.shows(sh.run(1, verb), "ash-agent-1 is running, but not from")
	}
	s.stillRunning(job)
}

func TestANodeMovesToAnotherClusterOnlyWhenItIsIdle(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	moved := writeFile(t, "moved.toml", movedSite)
	job := s.running(simulated(4, time.Hour, "ash")).Summary.Id
	sh.shows(sh.run(1, "restart", "--site", moved), "ash4 cannot move")
	sh.run(0, "cancel", fmt.Sprint(job))
	s.eventually("the nodes to be idle", func() bool { return must(s.client.Status(s.ctx, "ash"))(t).Running == 0 })
	sh.shows(sh.run(1, "grow", "--site", moved), "ash4 cannot move")
	sh.run(0, "restart", "--site", moved)
	s.finish(s.submit(simulated(5, 0, "birch")).Id, tuttiv1.State_STATE_COMPLETED)
	sh.run(0, "down")
	sh.run(0, "up")
}

func TestAMovedNodeKeepsItsDrainAndLeavesNoWindowBehind(t *testing.T) {
	sh, _ := newOperatedSite(t, smallSite)
	moved := writeFile(t, "moved.toml", movedSite)
	sh.run(0, "drain", "ash4", "--reason", "bad memory")
	sh.run(0, "maintenance", "add", "repair", "--nodes", "ash4", "--from", "+1h", "--for", "1h")
	for _, verb := range []string{"grow", "restart"} {
		sh.shows(sh.run(1, verb, "--site", moved), `ash4 cannot move .* window "repair"`)
	}
	sh.run(0, "maintenance", "remove", "repair")
	sh.run(0, "restart", "--site", moved)
	sh.shows(sh.run(0, "nodes"), `birch +drained .* bad memory.* ash4`)
	sh.run(0, "resume", "ash4")
	sh.run(0, "submit", "--piece", "birch:5", "-t", "1m", "--runtime", "0.1s", "--wait")
}

func TestANodeMovesOnlyOnItsOldClustersWord(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up("--site", writeFile(t, "site.toml", smallSite))
	moved := writeFile(t, "moved.toml", movedSite)
	sh.run(0, "drain", "ash4", "--reason", "it moves")
	sh.run(0, "down")
	sh.shows(sh.run(1, "grow", "--site", moved), "ash4 cannot move .* ash does not answer")
	sh.run(0, "up", "--site", moved)
	sh.run(0, "down")
	// A move that is over holds up no later edit.
	sh.run(0, "grow", "--site", writeFile(t, "later.toml", strings.Replace(string(must(os.ReadFile(moved))(t)), "birch[1-4]", "birch[1-5]", 1)))
}

func TestGrowKeepsOtherSitesOffANewClustersPorts(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "grow", "--site", writeFile(t, "new.toml", grownSite))
	schedulers := must(pki.Load(s.Folder.Credential()))(t).Schedulers
	port := int(must(netip.ParseAddrPort(schedulers[len(schedulers)-1].Addresses[0]))(t).Port())
	claim := filepath.Join(must(os.UserCacheDir())(t), "tutti", "ports", fmt.Sprint(port-port%32))
	if owner, err := os.Readlink(claim); owner != string(s.Folder) {
		t.Errorf("port %d is claimed by %q: %v", port, owner, err)
	}
}

func TestUpRefusesNodesThatWereEditedUnderARunningSite(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	s.terminate("ash-replica-1")
	check(t, os.WriteFile(s.Folder.SiteFile(), []byte(strings.Replace(smallSite, "ash[1-4]", "ash[1-3]", 1)), 0o600))
	sh.shows(sh.run(1, "up"), "`tutti restart` applies")
}

func TestDownEndsARestart(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	// This program has been started, but has yet to take its folder, when the stop comes.
	slow := filepath.Join(s.work, "slow")
	script := fmt.Sprintf("#!/bin/sh\ncd %s\necho > begun\nuntil [ -e stopped ]; do sleep 0.05; done\nexec %s \"$@\"\n", s.work, must(os.Executable())(t))
	check(t, exec.Command("sh", "-c", `printf %s "$1" > "$0" && chmod +x "$0"`, slow, script).Run())
	restarted := make(chan error)
	go func() {
		_, err := launch.Up(s.ctx, launch.Options{Dir: string(s.Folder), Binary: slow, Restart: func(string) {}})
		restarted <- err
	}()
	s.read("begun")
	sh.run(0, "down")
	s.touch("stopped")
	err := <-restarted
	for name, pid := range s.pids() {
		if pid != 0 {
			t.Errorf("%s is running, and the restart gave %v", name, err)
		}
	}
}

func TestACommandAwaitsAProcessThatAnInterruptedOneHadJustSpawned(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	s.terminate("ash-replica-1")
	slow := filepath.Join(s.work, "slow")
	script := fmt.Sprintf("#!/bin/sh\ncd %s\necho $$ > begun\nsleep 3\nexec %s \"$@\"\n", s.work, must(os.Executable())(t))
	check(t, exec.Command("sh", "-c", `printf %s "$1" > "$0" && chmod +x "$0"`, slow, script).Run())
	ctx, interrupt := context.WithCancel(s.ctx)
	restarted := make(chan error)
	go func() {
		_, err := launch.Up(ctx, launch.Options{Dir: string(s.Folder), Binary: slow, Restart: func(string) {}})
		restarted <- err
	}()
	pid := strings.TrimSpace(s.read("begun"))
	interrupt()
	if <-restarted == nil {
		t.Fatal("the restart was not interrupted")
	}
	sh.run(0, "down")
	s.eventually("the late process to have been stopped too", func() bool {
		_, err := os.Stat(filepath.Join("/proc", pid))
		return err != nil
	})
}

// poseAsOlder stands in for a stopped replica, as one of the last format that answers any request.
func (s *site) poseAsOlder(name string) {
	credential := must(pki.Load(s.process(name).Credential()))(s)
	config := credential.ServerTLS()
	config.NextProtos = []string{fmt.Sprint(endpoint.PeerProtocol, store.Format-1), "http/1.1"}
	listener := must(tls.Listen("tcp", credential.Address(credential.Addr), config))(s)
	s.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go func() {
				defer conn.Close()
				if n, _ := conn.Read(make([]byte, 4096)); n > 0 {
					fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}")
				}
			}()
		}
	}()
}

func TestNothingIsStartedBesideAnotherFormat(t *testing.T) {
	if want := fmt.Sprint(endpoint.PeerProtocol, store.Format); transport.Protocol != want {
		t.Fatalf("the peers' protocol is %s, want %s", transport.Protocol, want)
	}
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "backup", "site.zip")
	b := must(backup.Open(filepath.Join(sh.home, "site.zip")))(t)
	if check(t, b.Close()); b.Format != store.Format {
		t.Errorf("the backup has format %d", b.Format)
	}
	s.terminate("parent-replica-1")
	s.poseAsOlder("parent-replica-1")
	lock := must(s.process("parent-replica-1").Lock())(t)
	defer lock.Close()
	s.terminate("ash-replica-1")
	for _, verb := range []string{"up", "restart"} {
		sh.shows(sh.run(1, verb), "the site runs format")
	}
}

func TestAFolderWithOnlyALaterAuthorityIsRestored(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	held := simulated(1, 0, "ash")
	held.Held = true
	id := s.submit(held).Id
	sh.run(0, "backup", "site.zip")
	sh.run(0, "restart", "--site", writeFile(t, "grown.toml", grownSite))
	later := writeFile(t, "later.pem", string(must(os.ReadFile(s.Folder.Credential()))(t)))
	lost := must(pki.Load(later))(t).Schedulers[3]
	// A folder that has the credential keeps other tests' sites off the lost cluster's ports.
	keeper := folder.Folder(t.TempDir())
	check(t, os.Link(later, keeper.Credential()))
	claim := filepath.Join(must(os.UserCacheDir())(t), "tutti", "ports", fmt.Sprint(must(netip.ParseAddrPort(lost.Addresses[0]))(t).Port()/32*32))
	check(t, errors.Join(os.Remove(claim), os.Symlink(string(keeper), claim)))
	sh.run(0, "down")
	for _, entry := range must(os.ReadDir(string(s.Folder)))(t) {
		if entry.Name() != "authority.pem" {
			check(t, os.RemoveAll(filepath.Join(string(s.Folder), entry.Name())))
		}
	}
	sh.run(0, "restore", "site.zip")
	sh.run(0, "up")
	sh.shows(sh.run(0, "show", fmt.Sprint(id)), "held")

	as := func(code int, args ...string) string { return sh.run(code, append(args, "--credential", later)...) }
	sh.shows(as(0, "queue"), fmt.Sprint(id))
	for _, verb := range []string{"clusters", "nodes", "share", "history"} {
		if out := as(0, verb); strings.Contains(out, "elm") {
			t.Errorf("%s has the lost cluster:\n%s", verb, out)
		}
	}
	sh.shows(as(2, "nodes", "-M", "elm"), "a restore has dropped elm")

	// Another cluster takes the lost one's place and addresses, and then one of its name comes at others.
	addresses := fmt.Sprintf(`replicas = ["%s"]`, strings.Join(lost.Addresses, `", "`))
	oak := smallSite + strings.NewReplacer(`"elm"`, `"oak"`+"\n"+addresses, "elm", "oak").Replace(elm)
	sh.run(0, "restart", "--site", writeFile(t, "oak.toml", oak))
	if out := as(0, "clusters"); strings.Contains(out, "elm") || !strings.Contains(out, "oak") {
		t.Errorf("with oak in the place of elm:\n%s", out)
	}
	sh.shows(as(2, "maintenance", "add", "power", "--cluster", "elm", "--from", "now", "--for", "1h"), "a restore has dropped elm")
	sh.run(0, "restart", "--site", writeFile(t, "elm.toml", oak+elm))
	as(0, "submit", "-M", "elm", "-t", "1m", "--runtime", "1s", "--hold", "--name", "returned")
	if out := as(0, "queue"); strings.Count(out, "returned") != 1 {
		t.Errorf("with elm added again:\n%s", out)
	}
}

func TestAClusterThatAnOldAuthorityAddsBearsTheMarkOfTheRestore(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	dir := string(s.Folder)
	old := must(os.ReadFile(filepath.Join(dir, "authority.pem")))(t)
	sh.run(0, "backup", "site.zip")
	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	want := must(pki.Load(s.Folder.Credential()))(t).Restore
	grow := func(dir string) {
		check(t, os.WriteFile(filepath.Join(dir, "authority.pem"), old, 0o600))
		sh.run(0, "grow", "--dir", dir, "--site", writeFile(t, "elm.toml", smallSite+elm))
		if got := must(pki.Load(filepath.Join(dir, "processes", "elm-replica-1", pki.CredentialFile)))(t).Restore; got != want {
			t.Errorf("the cluster that was added in %s has the mark %d, want %d", dir, got, want)
		}
	}
	// One folder has only the site to ask, and the other only its own files.
	other := t.TempDir()
	for _, name := range []string{"site.toml", "roster.toml"} {
		check(t, os.WriteFile(filepath.Join(other, name), must(os.ReadFile(filepath.Join(dir, name)))(t), 0o600))
	}
	sh.run(0, "up")
	grow(other)
	sh.run(0, "down")
	grow(dir)
}

func TestAReplicaThatWasAwayWhenItWasRevokedStops(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	// The first is only dialled by its group, and the last only dials it.
	for _, name := range []string{"parent-replica-1", "ash-replica-3"} {
		pid := s.pids()[name]
		check(t, syscall.Kill(pid, syscall.SIGSTOP))
		authority := must(pki.LoadAuthority(filepath.Join(string(s.Folder), "authority.pem")))(t)
		identity := must(pki.Load(s.process(name).Credential()))(t).Identity
		check(t, authority.Revoke(identity))
		caller := must(admin.For(authority))(t)
		others := slices.DeleteFunc(caller.Replicas(), func(a core.Addr) bool { return a == identity.Addr })
		caller.Exchange(s.ctx, authority.Revoked, others)
		check(t, syscall.Kill(pid, syscall.SIGCONT))
		s.eventually(name+" to stop", func() bool { return s.pids()[name] == 0 })
	}
	sh.run(0, "queue")
}

func TestConnectionsLeaveAReplicaDescriptorsForItsStore(t *testing.T) {
	_, s := newOperatedSite(t, smallSite)
	const limit = 128
	pid := s.pids()["ash-replica-1"]
	check(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	user, addr := must(pki.Load(s.Folder.Credential()))(t), core.Addr{Peer: core.Peer{Group: ash}, Replica: 1}
	config := user.ReplicaTLS(addr)
	config.NextProtos = []string{"http/1.1"}
	for range limit {
		conn, err := tls.DialWithDialer(&net.Dialer{Timeout: 5 * time.Second}, "tcp", user.Address(addr), config)
		if err != nil {
			break
		}
		defer conn.Close()
	}
	if open := len(must(os.ReadDir(fmt.Sprint("/proc/", pid, "/fd")))(t)); open > limit-limit/8 {
		t.Errorf("it has %d of its %d descriptors open", open, limit)
	}
}

func TestDownStopsAProcessWhoseFolderIsALink(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	sh.run(0, "down")
	agent, disk := s.process("ash-agent-1"), filepath.Join(t.TempDir(), "disk")
	check(t, os.Rename(string(agent), disk))
	check(t, os.Symlink(disk, string(agent)))
	sh.run(0, "up")
	sh.run(0, "down")
	if must(agent.Holder())(t) != 0 {
		t.Error("the agent is still running")
		s.terminate(agent.Name())
	}
}

func TestAnAddressStaysWhenTheSiteFileNoLongerGivesIt(t *testing.T) {
	single := strings.Replace(smallSite, "[[cluster.nodes]]", "replicas = 1\n[[cluster.nodes]]", 1)
	sh, s := newOperatedSite(t, single)
	sh.run(0, "down")
	// The site's own port is free on every other loopback address.
	address := strings.Replace(must(pki.Load(s.Folder.Credential()))(t).Schedulers[ash].Addresses[0], "127.0.0.1", "127.0.0.2", 1)
	sh.run(0, "up", "--site", writeFile(t, "given.toml", strings.Replace(single, "replicas = 1", fmt.Sprintf("replicas = [%q]", address), 1)))
	sh.run(0, "restart", "--site", writeFile(t, "dropped.toml", single))
	sh.run(0, "down")
	sh.run(0, "up")
	sh.run(0, "submit", "-M", "ash", "-t", "1m", "--runtime", "0.1s", "--wait")
}

func TestAnUpThatFailsStopsOnlyTheScriptsThatItStarted(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	s.running(s.spec(1, time.Hour, "echo $$ > earlier; exec sleep 600"))
	s.read("earlier")
	spec := s.spec(1, time.Hour, "echo $$ > later; exec sleep 600")
	spec.Held = true
	id := s.submit(spec).Id
	for name := range s.pids() {
		s.terminate(name)
	}
	for _, name := range []string{"birch-replica-1", "birch-replica-2"} {
		check(t, os.RemoveAll(s.process(name).Data()))
	}
	up := sh.command("up")
	check(t, up.Start())
	s.eventually("the release", func() bool { return sh.command("release", fmt.Sprint(id)).Run() == nil })
	s.read("later")
	check(t, up.Process.Signal(os.Interrupt))
	if up.Wait() == nil {
		t.Fatal("the site started")
	}
	for name, want := range map[string]bool{"earlier": true, "later": false} {
		if runs := s.pidsIn(name).alive(); runs != want {
			t.Errorf("the %s script runs: %v", name, runs)
		}
	}
}
