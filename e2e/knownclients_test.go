package e2e

import (
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
)

func TestSacctGivesAnEarlierRunItsOwnCluster(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	run := s.slurmShell()
	spec := s.spec(1, time.Hour, `[ $TUTTI_ATTEMPT -gt 1 ] || { echo $TUTTI_CLUSTER > first; sleep 600; }`)
	spec.Pieces[0].Or = []*tuttiv1.Piece{{Cluster: "birch", Nodes: 1}}
	id := s.submit(spec).Id
	s.await(id, "a start", inState(tuttiv1.State_STATE_RUNNING))
	first := s.read("first")
	sh.run(0, "drain", first+"[1-4]")
	sh.run(0, "down")
	sh.run(0, "up")
	s.finish(id, tuttiv1.State_STATE_COMPLETED)
	if got, _ := run("sacct -nPD -o State,Partition"); !strings.Contains(got, "REQUEUED|"+first) {
		t.Fatalf("it first ran on %s, and sacct says\n%s", first, got)
	}
	other := map[string]string{"ash": "birch", "birch": "ash"}[first]
	for options, want := range map[string]string{
		"-D -M " + first: "REQUEUED", "-D -r " + first: "REQUEUED", "-D -N '" + first + "[1-4]'": "REQUEUED", "-s RQ -S now-1hour": "REQUEUED",
		"-D -M " + other: "COMPLETED", "-D -N '" + other + "[1-4]'": "COMPLETED", "-s RQ,CD -S now-1hour": "COMPLETED",
	} {
		if got, _ := run("sacct -nP -o State " + options); got != want+"\n" {
			t.Errorf("with %s it says %q", options, got)
		}
	}
}

func TestAListOfClustersIsServedThroughFollowers(t *testing.T) {
	s := newSite(t)
	// For this user, every leader's address takes connections and never answers.
	hole := must(net.Listen("tcp", "127.0.0.1:0"))(t)
	defer hole.Close()
	credential, text := must(pki.Load(s.Folder.Credential()))(t), string(must(os.ReadFile(s.Folder.Credential()))(t))
	for group, name := range []string{parent: "parent", ash: "ash", birch: "birch"} {
		leader := core.Addr{Peer: core.Peer{Group: group}, Replica: int(must(s.client.Status(s.ctx, name))(t).Leader)}
		text = strings.Replace(text, fmt.Sprintf("'%s'", credential.Address(leader)), fmt.Sprintf("'%s'", hole.Addr()), 1)
	}
	if said, code := s.slurmShell()("TUTTI_CREDENTIAL=" + writeFile(t, "cut.pem", text) + " sbatch -M ash,birch job.sh 2>&1"); code != 0 {
		t.Errorf("sbatch says %s", said)
	}
}
