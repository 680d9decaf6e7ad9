//go:build slurm

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/slurmlocal"
)

// bridgedSite has a host for each of ash's Slurm daemons, and one for each group's three replicas.
func (n *network) bridgedSite() *bridgedSite {
	check(n, slurmlocal.Check())
	s := emptyBridgedSite(n.T)
	starter := "#!/bin/sh\ncase $2 in\n"
	replicas := func(group string) string {
		address, enter := n.host(group)
		starter += fmt.Sprintf("%s) exec %s %s \"$@\" ;;\n", group, strings.Join(enter, " "), filepath.Join(s.work, "tutti"))
		return fmt.Sprintf("replicas = ['%[1]s:7401', '%[1]s:7402', '%[1]s:7403']\n", address)
	}
	text := "name = 'bridged'\n[parent]\n" + replicas("parent")
	for _, group := range []int{ash, birch} {
		name, hosts := "ash", n.host
		if group == birch {
			name, hosts = "birch", func(string) (string, []string) { return n.host("birch") }
		}
		c := must(slurmlocal.StartOn(n.Context(), hosts, name, 3))(n)
		n.Cleanup(func() { check(n, c.Stop()) })
		s.slurms[group] = c
		text += strings.Replace(s.table(group), "[cluster.slurm]", replicas(name)+"[cluster.slurm]", 1)
	}
	s.binary = filepath.Join(s.work, "starter")
	check(n, os.WriteFile(s.binary, []byte(starter+"esac\n"), 0o700))
	s.up(text)
	return s
}

func TestBridgeStartsAPieceThoughItsLeaderIsCutOffFromTheNodes(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	s := n.bridgedSite()
	leader := must(s.Leader(s.ctx, ash))(t)
	for _, node := range []string{"ash1", "ash2", "ash3"} {
		check(t, ip(n.hosts[node].enter, fmt.Sprint("rule add ipproto 6 dport ", 7400+leader.Replica, " blackhole")))
	}
	s.wantJointStart(s.finish(s.submit(s.workflow(stamp, stamp)).Id, tuttiv1.State_STATE_COMPLETED))
}

func TestBridgeLetsATaskOnAnotherMachineRequeueItsJob(t *testing.T) {
	n := newNetwork(t)
	if n == nil {
		return
	}
	s := n.bridgedSite()
	const first = "[ $TUTTI_ATTEMPT = 1 ] || exit 0\n"
	id := s.submit(s.workflow(first+"srun --relative=1 -N1 -n1 "+s.work+"/tutti requeue 2> said; exit 0", first+"sleep 10")).Id
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 2 {
		t.Errorf("it ran once, and was told: %s", s.read("said"))
	}
}
