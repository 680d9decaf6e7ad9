//go:build slurm

package e2e

import (
	"fmt"
	"math"
	"os"
	"regexp"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/slurmlocal"
	"tutti/internal/lab/trace"
)

// newBridgedHost returns a home whose clock is minutes out, and a partner that offers it a Slurm cluster.
func newBridgedHost(t *testing.T, settings ...string) (home, coast *facility, s *bridgedSite) {
	t.Parallel()
	s = emptyBridgedSite(t)
	s.slurms[ash] = startSlurm(t, "petrel", settings...)
	s.up("name = 'coast'\n[[account]]\nname = 'guests'\n" + s.table(ash))
	home, coast = newFacility(t, "home", "ash", -7*time.Minute), &facility{site: s.site, name: "coast", sh: newShell(t)}
	join(home, coast, 45*time.Millisecond)
	coast.offer(home, "--urgent-node-hours", "5")
	home.submit(&tuttiv1.JobSpec{Limit: 1, Pieces: []*tuttiv1.Piece{{Cluster: "ash", Nodes: 1}, {Cluster: "ash", Nodes: 1}}}) // The sites' ids now differ.
	return home, coast, s
}

func TestBridgeRunsAGuestAsItsAccountAndTellsItsHomeNothingElse(t *testing.T) {
	prolog := program(t, "echo $SLURM_JOB_USER >> $0.log")
	home, coast, s := newBridgedHost(t, slurmlocal.Accounting, "AccountingStorageEnforce=limits", "Prolog="+prolog, "PrologFlags=Alloc")
	refused := func(nodes int32, want string) {
		t.Helper()
		spec := home.across(coast, "true", "true")
		spec.Pieces[1].Nodes = nodes
		job := home.finish(home.submit(spec).Id, tuttiv1.State_STATE_FAILED)
		if home.sh.shows(job.Summary.Reason, want); regexp.MustCompile("secret|guests|batch").MatchString(job.String()) {
			t.Errorf("the home has learnt too much: %v", job)
		}
	}
	refused(1, "takes no such job from your account")
	s.addToAccounts(1, "add account secret GrpTRES=node=2", "add account guests parent=secret", "add user nobody,"+owner+" account=guests")
	refused(3, "the limit GrpTRES")
	refused(4, "petrel has 3")
	refused(11, "quota of 10")

	spec := home.across(coast, stamp, stamp+`echo $(id -un) $HOME $DATA ${PATH%%:*} $SLURM_JOB_ACCOUNT $(cat $TUTTI_INPUTS/given) $(srun printenv SLURMD_NODENAME | sort) $SLURM_SUBMIT_DIR > seen; sleep 1`)
	script := spec.Pieces[1].Script
	spec.Pieces[1].Nodes, script.Dir, script.Env = 2, "$BASE", []string{"BASE=" + coast.work, "DATA=~/in/$USER", "PATH=~/bin:$PATH"}
	script.Inputs = []*tuttiv1.Script_File{{Name: "given", Data: []byte("input")}}
	job := home.finish(home.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	home.sh.shows(coast.read("seen"), fmt.Sprintf("^nobody %s %[1]s/in/nobody %[1]s/bin guests input petrel. petrel. %s$", guestAccount(t).HomeDir, coast.work))
	home.sh.shows(string(must(os.ReadFile(prolog+".log"))(t)), "^nobody\nnobody\n")
	for piece, f := range []*facility{home, coast} {
		var started float64
		must(fmt.Sscan(f.read(fmt.Sprint("start-", piece)), &started))(t)
		home.within(f.name+"'s start", timeOf(job.Summary.Start).Add(-home.ahead), timeOf(started), startWindow)
	}
	coast.eventually("the guest to end", func() bool { return len(coast.guests()) == 0 })
	charged := must(coast.client.Jobs(coast.ctx, client.Search{}))(t)
	if len(charged) != 1 || charged[0].Account != "guests" || charged[0].NodeSeconds < 2 || math.Abs(charged[0].NodeSeconds-job.Runs[1].GetNodeSeconds()) > 0.1 {
		t.Errorf("home has %v, and coast %v", job, charged)
	}
	coast.sh.shows(coast.run(0, "partner", "list"), "0 of 10")
	s.nothingLeft()
}

func TestBridgeCarriesAGuestsTunnelsUntilThePartnershipEnds(t *testing.T) {
	home, coast, s := newBridgedHost(t)
	both := startSpread(home, coast)
	both.echo(0)
	both.echo(1)
	there, back := both.greet(0, 1), both.greet(1, 0)
	check(t, coast.kill(ash, trace.AllReplicas)())
	check(t, isEchoed(there, 1<<20))
	check(t, isEchoed(back, 1<<20))
	coast.run(0, "partner", "end", "home")
	s.within("freeing the nodes", time.Now(), s.nothingLeft(), 2*toldLimit)
	home.finish(both.id, tuttiv1.State_STATE_CANCELLED)
}

func TestBridgeLetsAHomeLookInsideItsGuestAndCancelIt(t *testing.T) {
	home, coast, s := newBridgedHost(t)
	id := home.submit(home.across(coast, "sleep 600", "echo far; echo $$ > pid; exec sleep 600")).Id
	guest, piece := coast.pidsIn("pid"), fmt.Sprint(id, "+1")
	home.await(id, "its output", func(job *tuttiv1.Job) bool { return len(job.Runs) == 2 && job.Runs[1].Output != "" })
	home.sh.shows(home.sh.run(7, "exec", "--dir", string(home.Folder), piece, "--", "sh", "-c", "echo $(id -un) $TUTTI_CLUSTER; exit 7"), "^nobody petrel")
	home.sh.shows(home.run(0, "output", piece), "^far")
	home.run(0, "cancel", fmt.Sprint(id))
	s.within("freeing the nodes", time.Now(), s.nothingLeft(), aloneLimit)
	s.deathOf(guest)
	coast.eventually("the guest to end", func() bool { return len(coast.guests()) == 0 })
	home.sh.shows(home.run(0, "output", piece), "^far")

	id = home.submit(home.across(coast, "sleep 600", "echo $SLURM_JOB_ID > slurms; exec sleep 600")).Id
	s.slurm(ash, "scancel", coast.read("slurms"))
	home.sh.shows(home.finish(id, tuttiv1.State_STATE_CANCELLED).Summary.Reason, `Slurm ended its job \d+`)
}

func TestBridgeKeepsAPilotUntilItsScriptsBytesHaveCrossed(t *testing.T) {
	home, coast, s := newBridgedHost(t)
	sendsAndEnds(t, home, coast)
	s.nothingLeft()
}

func TestBridgeSaysThatAPilotsLimitCameBeforeItsLastBytesHadCrossed(t *testing.T) {
	home, coast, s := newBridgedHost(t)
	spec := home.across(coast, "exec sleep 600", "#!/bin/bash\necho hi > /dev/tcp/$TUTTI_HOST_STORE/$TUTTI_PORT_STORE; echo $SLURM_JOB_ID > slurms")
	spec.Limit, spec.Pieces[0].Name, spec.Pieces[0].Service = 600, "store", true
	id := home.submit(spec).Id
	home.awaitLastBytes(id)
	s.slurm(ash, "scontrol", "update", "job="+coast.read("slurms"), "EndTime=now+1")
	home.sh.shows(home.finish(id, tuttiv1.State_STATE_FAILED).Summary.Reason, "the last bytes of piece 1 may not have reached piece store")
	s.nothingLeft()
}
