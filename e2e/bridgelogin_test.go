//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
)

// researchersSite reaches ash and birch only through ssh, as a plain account. Each cluster's nodes have a route to its
// controller, its login node and each other, and to nothing else.
func (n *network) researchersSite(keys string) *bridgedSite {
	check(n, slurmlocal.CheckLogin())
	s, text := emptyBridgedSite(n.T), "name = 'mine'\n"
	for group, name := range []string{ash: "ash", birch: "birch"} {
		if name == "" {
			continue
		}
		hosts := func(daemon string) (string, []string) { return n.host(name + "/" + daemon) }
		c := must(slurmlocal.StartOn(n.Context(), hosts, name, 2, slurmlocal.LoginNode))(n)
		n.Cleanup(func() { check(n, c.Stop()) })
		s.slurms[group], text = c, text+c.LoginTable()+keys
		for _, node := range []string{name + "1", name + "2"} {
			routes := []string{"route flush dev eth0"}
			for _, near := range []string{slurmlocal.Controller, slurmlocal.Login, name + "1", name + "2"} {
				address, _ := hosts(near)
				routes = append(routes, "route add "+address+" dev eth0")
			}
			_, enter := hosts(node)
			check(n, ip(enter, routes...))
		}
	}
	s.up(text)
	return s
}

// atHome waits for a file in the researcher's home on a cluster.
func (s *bridgedSite) atHome(group int, name string) string {
	s.Helper()
	return s.read(must(filepath.Rel(s.work, filepath.Join(s.slurms[group].Home(), name)))(s))
}

func (s *bridgedSite) touchAtHome(group int, name string) {
	check(s, os.WriteFile(filepath.Join(s.slurms[group].Home(), name), nil, 0o644))
}

func (s *bridgedSite) awaitWarning(cluster, words string) {
	s.Helper()
	s.eventually("a warning that "+words, func() bool {
		status, _ := s.client.Status(s.ctx, cluster) // Its leader may be changing.
		return strings.Contains(strings.Join(status.GetWarnings(), "\n"), words)
	})
}

const coupledOverSSH = `limit = "3m"
[[piece]]
cluster = "ash"
nodes = 2
dir = "~/run"
command = '''
echo "$(id -un) $PWD ${SECRET:-unset}" $(srun printenv SLURMD_NODENAME | sort)
python3 -c "import socket; print(socket.create_server(('', $TUTTI_PORT)).accept()[0].makefile().readline(), end='')"
'''
[[piece]]
cluster = "birch"
nodes = 1
command = '''
#!/bin/bash
echo "from $SLURMD_NODENAME" | sed 's/[0-9]//' > /dev/tcp/${TUTTI_LEADS%,*}/$TUTTI_PORT
'''
`

func TestBridgeRunsAWorkflowAsAPlainAccountThroughSSH(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	s := n.researchersSite("")
	check(t, os.Mkdir(s.slurms[ash].Home()+"/run", 0o777))
	check(t, os.Chmod(s.slurms[ash].Home()+"/run", 0o777))
	submit := s.visitor("submit", "--quiet", writeFile(t, "coupled.toml", coupledOverSSH))
	submit.Env = append(submit.Env, "SECRET=leaked")
	var id uint64
	must(fmt.Sscan(string(must(submit.Output())(t)), &id))(t)
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.wantFrom(s.visitor("output", id), 0, fmt.Sprintf("games /home/games/run unset ash1 ash2\ntutti-%d-0.out: from birch\n", id))
	s.nothingLeft()

	others := s.spec(1, time.Minute, "true", "true")
	others.User = "ann"
	if job := s.finish(s.submit(others).Id, tuttiv1.State_STATE_FAILED); !strings.Contains(job.Summary.Reason, "no right to submit a job as ann") {
		t.Errorf("another user's workflow failed because %s", job.Summary.Reason)
	}
}

func TestBridgeOutlastsAnExpiredLogin(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	s := n.researchersSite("max_offline = '10s'\n")
	c := s.slurms[ash]
	expire := func() {
		check(t, c.AllowLogins(false))
		check(t, c.HangUp())
	}
	queued := func() bool { return s.slurm(ash, "squeue", "--noheader", "--user="+slurmlocal.Researcher) != "" }
	blocker := s.slurm(ash, "sbatch", "--parsable", "--nodes=2", "--time=1", "--output=/dev/null", "--wrap=sleep 600")
	const script = "echo $TUTTI_JOB_ID >> runs; while [ ! -e enough ]; do sleep 0.1; done; echo > done"
	spec := s.spec(2, 3*time.Minute, script, script)
	for _, piece := range spec.Pieces {
		piece.Script.Dir = ""
	}
	id := s.submit(spec).Id

	s.eventually("a queued pilot", queued)
	s.slurm(ash, "scontrol", "update", "JobId="+blocker, "TimeLimit=10")
	expire()
	s.eventually("the reaper to cancel it", func() bool { return !queued() })
	s.awaitWarning("ash", "Permission denied (publickey)")
	s.slurm(ash, "scancel", blocker)
	check(t, c.AllowLogins(true))

	s.atHome(ash, "runs")
	s.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	expire()
	s.touchAtHome(ash, "enough")
	s.touchAtHome(birch, "enough")
	receipts := func() int { return len(must(filepath.Glob(c.Home() + "/.cache/tutti/*-end"))(t)) }
	s.eventually("a receipt", func() bool { return receipts() == 1 })
	s.nothingLeft()
	check(t, c.AllowLogins(true))
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	s.eventually("that to be removed", func() bool { return receipts() == 0 })
	if runs := s.atHome(ash, "runs"); runs != fmt.Sprint(id) {
		t.Errorf("it ran as %q", runs)
	}
}
