package e2e

import (
	"crypto/tls"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
)

func TestAGuestHasItsInputsItsStageInAndOnlyNamedVariables(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 4*time.Minute)
	join(home, coast, 17*time.Millisecond)
	coast.offer(home)
	submit := func(file string) {
		t.Helper()
		command := home.sh.command("submit", "--wait", "--dir", string(home.Folder), file)
		command.Env = append(command.Env, "SECRET=home's", "PRICE=$5")
		if out, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
	}
	const bytes = "\ufeffdt = 60\r\n\x00\xff"
	withInput := func(input string) string {
		return writeFile(t, "ocean.toml", fmt.Sprintf(`limit = "1m"
[[piece]]
cluster = "coast/petrel"
nodes = 1
dir = "$WORK"
env = {WORK = %q, DATA = "~/data"}
inputs = [%q]
prepare = 'cp $TUTTI_INPUTS/ocean.nml staged; echo $DATA $(id -un) > stager'
command = 'cmp staged $TUTTI_INPUTS/ocean.nml && until [ -e probed ]; do sleep 0.1; done'
ready = 'touch probed'
`, coast.work, writeFile(t, "ocean.nml", input)))
	}
	submit(withInput(bytes))
	if staged := string(must(os.ReadFile(filepath.Join(coast.work, "staged")))(t)); staged != bytes {
		t.Errorf("the input came as %q", staged)
	}
	guest := guestAccount(t)
	home.sh.shows(coast.read("stager"), "^"+guest.HomeDir+"/data "+guest.Username+"$")
	home.sh.shows(home.run(2, "submit", withInput(strings.Repeat("x", 1<<20+1))), "ocean.nml", "stage_in")

	const script = "#!/bin/sh\n#SBATCH -M %s -t 1 -n 9 -D %s -o %s --export=PRICE,DATA=~/data\necho ${SECRET-unset} $PRICE $DATA $SLURM_SUBMIT_DIR $SLURM_NNODES $SLURM_NTASKS\n"
	submit(writeFile(t, "batch.sh", fmt.Sprintf(script, "coast/petrel", coast.work, "alone")))
	full := home.submit(home.spec(4, 10*time.Minute, "sleep 600")).Id
	home.await(full, "the start", inState(tuttiv1.State_STATE_RUNNING))
	submit(writeFile(t, "batch.sh", fmt.Sprintf(script, "ash,coast/petrel", coast.work, "either")))
	for _, output := range []string{"alone", "either"} {
		home.sh.shows(coast.read(output), fmt.Sprintf(`^unset \$5 %s/data %s 3 9$`, guest.HomeDir, coast.work))
	}
}

func TestAGuestIsRestartedFromHomeAndKeepsOnlyTheGrantedPriority(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", -4*time.Minute)
	join(home, coast, 17*time.Millisecond)
	coast.offer(home, "--priority", "3")
	spec := home.across(coast, "sleep 600", "echo > run${TUTTI_RESTARTS-0}; sleep 600")
	spec.Priority = 9
	id := home.submit(spec).Id
	home.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	for _, want := range []int32{3, 0} {
		if guest := must(coast.client.Get(coast.ctx, coast.guests()[0].Id))(t); guest.Spec.Priority != want {
			t.Errorf("with a grant of %d, the guest is %v", want, guest)
		}
		coast.offer(home)
	}
	home.run(0, "restart-piece", fmt.Sprint(id, "+1"))
	coast.read("run1")
	home.eventually("word of it", func() bool { return strings.Contains(home.run(0, "show", fmt.Sprint(id)), "again") })
	home.run(0, "cancel", fmt.Sprint(id))
}

func TestAnUrgentWorkflowEvictsAtTwoSitesAndItsVictimStopsAtBoth(t *testing.T) {
	t.Parallel()
	const right = "[[account]]\nname = \"shift\"\nurgent_node_hours = 9\n"
	home, coast := newFacility(t, "home", "ash", 0, right), newFacility(t, "coast", "petrel", 3*time.Minute)
	join(home, coast, 45*time.Millisecond)
	home.offer(coast)
	coast.offer(home)
	const saves = `trap 'sleep 1; echo > saved; exit 1' TERM; echo > attempt$TUTTI_ATTEMPT; while sleep 0.1; do :; done; sleep 9`
	victim, urgent := coast.across(home, saves, saves), home.across(coast, "test -e saved", "test -e saved")
	victim.Preemptible, victim.Grace, victim.Limit = true, new(20.0), 3000
	urgent.Urgent, urgent.Account, urgent.Pieces[0].Nodes, urgent.Pieces[1].Nodes = true, "shift", 4, 4
	id := coast.submit(victim).Id
	coast.await(id, "the start", inState(tuttiv1.State_STATE_RUNNING))
	home.read("attempt1")
	coast.read("attempt1")

	home.sh.shows(home.run(2, "submit", "--urgent", "-A", "shift", "-t", "1m", "-M", "coast/petrel"), "coast has granted this site no urgent")
	coast.offer(home, "--urgent-node-hours", "4")
	home.eventually("the grant", func() bool {
		return must(home.client.Partners(home.ctx, &tuttiv1.PartnersRequest{}))(t)[0].Terms.UrgentNodeHours > 0
	})
	home.finish(home.submit(urgent).Id, tuttiv1.State_STATE_COMPLETED)
	home.read("attempt2")
	coast.read("attempt2")
	coast.sh.shows(coast.run(0, "show", fmt.Sprint(id)), "preempted")
	coast.run(0, "cancel", fmt.Sprint(id))
}

func TestAPartnerRefusesAReplicaThatItsSiteHasRevoked(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), newFacility(t, "coast", "petrel", 0)
	road := join(home, coast, 0)
	coast.offer(home)
	stolen := must(pki.Load(home.process("parent-replica-2").Credential()))(t)
	authority := []core.Partner{{Authority: coast.Admin.Card().Authority}}
	welcomed := func(holder *pki.Credential) bool {
		for i, address := range coast.Admin.Schedulers[parent].Addresses {
			config := holder.PartnerTLS(authority, i+1)
			config.NextProtos = []string{endpoint.PartnerProtocol}
			if conn, err := tls.Dial("tcp", address, config); err == nil {
				_, err = conn.Read(make([]byte, 1))
				if conn.Close(); err == nil {
					return true
				}
			}
		}
		return false
	}
	if !welcomed(stolen) {
		t.Fatal("it is refused already")
	}
	// The test has the folder's lock, so the admin works in a copy of its files.
	desk := t.TempDir()
	for _, entry := range must(os.ReadDir(string(home.Folder)))(t) {
		if entry.Type().IsRegular() {
			check(t, os.WriteFile(filepath.Join(desk, entry.Name()), must(os.ReadFile(filepath.Join(string(home.Folder), entry.Name())))(t), 0o600))
		}
	}
	home.revoked = true
	home.sh.run(0, "revoke", "--process", "parent-replica-2", "--dir", desk)
	home.eventually("its refusal", func() bool { return !welcomed(stolen) })
	home.finish(home.submit(home.across(coast, "true", "true")).Id, tuttiv1.State_STATE_COMPLETED)

	road.Cut.Store(true)
	coast.kill(parent, "leader")
	sound := must(pki.Load(home.process("parent-replica-1").Credential()))(t)
	home.eventually("a new leader", func() bool { return welcomed(sound) })
	if welcomed(stolen) {
		t.Error("the new leader has forgotten")
	}
}

// openFacility is coast, where every account may run the program and enter the site's folder, as on a deployed node.
func openFacility(t *testing.T, ahead time.Duration, keys ...string) *facility {
	coast := facilityOf(t, filepath.Join(openFolder(t), "tutti"), "coast", "petrel", ahead, keys...)
	for _, dir := range []string{string(coast.Folder), filepath.Dir(string(coast.Folder))} {
		check(t, os.Chmod(dir, 0o711))
	}
	return coast
}

func TestAGuestRunsStepsOnAllItsNodes(t *testing.T) {
	t.Parallel()
	home, coast := newFacility(t, "home", "ash", 0), openFacility(t, 4*time.Minute, "nodes_per_agent = 1")
	join(home, coast, 17*time.Millisecond)
	coast.offer(home)
	spec := home.across(coast, "true", `set -e
srun sh -c 'echo $SLURMD_NODENAME $(id -un) $HOME $DATA $PWD' > unsorted
sort unsorted > tasks
srun -N1 -n1 sh -c 'exit 3' || echo $? > code`)
	spec.Pieces[1].Nodes, spec.Pieces[1].Script.Dir, spec.Pieces[1].Script.Env = 3, "$WORK", []string{"WORK=" + coast.work, "DATA=~/data"}
	home.finish(home.submit(spec).Id, tuttiv1.State_STATE_COMPLETED)
	guest := guestAccount(t)
	seen := fmt.Sprintf(" %s %s %[2]s/data %s", guest.Username, guest.HomeDir, coast.work)
	home.sh.shows(coast.read("tasks"), "^petrel1"+seen+"\npetrel2"+seen+"\npetrel3"+seen+"$")
	home.sh.shows(coast.read("code"), "^3$")
}
