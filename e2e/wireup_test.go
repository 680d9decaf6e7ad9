package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
	"tutti/internal/upkeep/folder"
)

// These tests need no MPI library: their ranks are scripts that speak for one.

const pmiRank = `#!/bin/bash
ask() { echo "cmd=$*" >&$PMI_FD; read -r reply <&$PMI_FD; }
last=$((PMI_SIZE - 1))
[ "$1.$PMI_RANK" != absent.$last ] || exit $2
ask init pmi_version=1 pmi_subversion=1
[ "$1.$PMI_RANK" != dies.$last ] || exit $2
[ "$1.$PMI_RANK" != aborts.$last ] || ask abort exitcode=$2
[ "$1.$PMI_RANK" != spawns.$last ] || ask spawn
ask put kvsname=x key=$PMI_RANK value=$TUTTI_NODE
ask barrier_in
ask get kvsname=x key=$((last - PMI_RANK))
echo $PMI_RANK meets ${reply##*=}
[ "$1" = careless ] || ask finalize
`

// pmixRank greets its server as libpmix does, and would go on alone if the connection closed.
const pmixRank = `#!/bin/bash
exec 3<>/dev/tcp/127.0.0.1/${PMIX_SERVER_URI2##*:}
printf 'native\0%s\0\0\0\0\0' "${1:-$PMIX_NAMESPACE}" >&3
[ -z "$1" ] || head -c 2000 /dev/zero >&3
cat <&3 2>/dev/null
echo alone
`

func (s *site) withRanks() *site {
	check(s, os.WriteFile(filepath.Join(s.work, "pmi"), []byte(pmiRank), 0o700))
	check(s, os.WriteFile(filepath.Join(s.work, "pmix"), []byte(pmixRank), 0o700))
	return s
}

func TestRanksMeetAcrossClusters(t *testing.T) {
	newSite(t).withRanks().wantPrinted(twoGroups, map[string]string{
		`srun -n2 -r1 : -n2 -r1 ./pmi | sort | xargs`:               "0 meets birch3 1 meets birch2 2 meets ash3 3 meets ash2",
		`srun -n9 : -n7 sh -c './pmi && ./pmi' | wc -l`:             "32",
		`srun : ./pmi careless >/dev/null; echo $?`:                 "0",
		`srun -n1 srun --overlap --mpi=none -n1 env | grep -c ^PMI`: "0",
	})
}

func TestAWorldEndsWhenARankFails(t *testing.T) {
	const stopped = ", so the other ranks were stopped\n"
	newSite(t).withRanks().wantPrinted(twoGroups, map[string]string{
		`srun : ./pmi absent 3; echo $?`: "srun: error: task 7 on birch4 exited with code 3 before MPI_Init" + stopped + "3",
		`srun : ./pmi absent 0; echo $?`: "srun: error: task 7 on birch4 exited with code 0 before MPI_Init" + stopped + "1",
		`srun : ./pmi dies 4; echo $?`:   "srun: error: task 7 on birch4 exited with code 4 before MPI_Finalize" + stopped + "4",
		`srun : ./pmi aborts 9; echo $?`: "srun: error: task 7 on birch4 called MPI_Abort with code 9\n9",
		`srun : ./pmi spawns; echo $?`:   "srun: error: task 7 on birch4 cannot be wired up: it called MPI_Comm_spawn, which needs mpirun\n1",
	})
}

func TestARankThatCannotBeWiredUpNeverRunsAlone(t *testing.T) {
	s := newSite(t).withRanks()
	got := s.batch("-p ash", `echo broken >libpmix.so.2; LD_LIBRARY_PATH=$PWD srun ./pmix; echo $?`)
	if !strings.Contains(got, "the node's libpmix cannot be loaded") || !strings.HasSuffix(got, "\n1") || strings.Contains(got, "alone") {
		t.Errorf("the step printed %q", got)
	}
	// A caller that lacks the step's key is sent away, and troubles nobody.
	s.wantPrinted("-p ash", map[string]string{`LD_LIBRARY_PATH=$PWD srun ./pmix tutti-guess; echo $?`: "alone\n0"})
}

// Steps that run at once, while schedulers and agents die, must never hear each other's ranks.
func TestWorldsStayApartWhateverFails(t *testing.T) {
	s := newSite(t).withRanks()
	const script = `for i in 1 2 3 4; do
		until [ -e end ]; do srun --overlap -n5 env TUTTI_NODE=$i ./pmi : --overlap -n6 env TUTTI_NODE=$i ./pmi >out$i &&
			[ $(grep -c "meets $i$" out$i) = 11 ] && echo $i >>steps || echo "world $i printed $(cat out$i)"; done &
		done; wait`
	spec := s.stepSpec(time.Hour, script, script)
	spec.Pieces[0].Script.Hetjob, spec.Pieces[1].Script.Hetjob = true, true
	id := s.submit(spec).Id
	progress := func() { s.words("steps", len(s.words("steps", 1))+8) }
	progress()
	for _, victims := range [][]core.Addr{folder.Agents(s.Config, ash), folder.Agents(s.Config, birch), must(s.Select(s.ctx, birch, trace.Leader, 0))(t)} {
		restart := must(s.Kill(victims...))(t)
		s.words("steps", len(s.words("steps", 1))+1)
		check(t, restart())
		progress()
	}
	s.touch("end")
	if job := s.finish(id, tuttiv1.State_STATE_COMPLETED); job.Attempt != 1 || s.outputOf(job) != "" {
		t.Errorf("attempt %d printed %q", job.Attempt, s.outputOf(job))
	}
}
