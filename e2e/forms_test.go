package e2e

import (
	"io"
	"strings"
	"testing"

	"github.com/creack/pty"
)

func TestFormsOfPublicScriptsAndTools(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	const where = ` sh -c 'echo $SLURM_PROCID $SLURMD_NODENAME $SLURM_JOB_NUM_NODES'`
	for script, want := range map[string]string{
		"srun -n2 : -N2 -n2" + where + " | sort": `0 ash1 3\n1 ash1 3\n2 ash3 3\n3 ash4 3\n$`,
		"srun -N2 true : -N2 true; echo $?":      `nodes of its own\n1\n$`,
		"srun --pack-group=0 -I60 -n1" + where:   `0 ash1 3\n$`,
		"srun -n3 -c999 sh -c 'echo > busy; sleep 60' & until [ -e busy ]; do sleep 0.1; done; srun -I true; echo $?": `no longer wait\n1\n`,
	} {
		// Output and errors travel apart, so only one stream keeps its order.
		sh.shows(s.says(0, "salloc", "-p", "ash", "-t", "2", "-N3", "-x", "ash2,birch1", "sh", "-c", "exec 2>&1; "+script), want)
	}
	s.lastJob()
	sh.shows(s.says(0, "scontrol", "show", "node", "ash2"), `^NodeName=ash2 `, `State=IDLE `)
	sh.shows(s.says(1, "scontrol", "show", "node=ash99"), `Node ash99 not found`)
	export := `sacct --clusters ash --allusers --parsable2 --noheader --allocations --duplicates --starttime now-1hour --endtime now
		--state CANCELLED,COMPLETED,FAILED,NODE_FAIL,PREEMPTED,TIMEOUT --format jobid,jobidraw,cluster,partition,qos,account,group,gid,user,uid,` +
		`submit,eligible,start,end,elapsed,exitcode,state,nnodes,ncpus,reqcpus,reqmem,reqtres,alloctres,timelimit,nodelist,jobname`
	sh.shows(s.says(0, strings.Fields(export)...), `^(([^|\n]*\|){7}\d+\|\w+\|\d+\|(20[^|]+\|){4}([^|]*\|){10}ash\[1,3-4\]\|\w+\n){4}$`)
}

func TestSrunOnALoginNodeBehavesAsSlurms(t *testing.T) {
	s, sh := newSite(t), newShell(t)
	login := s.atLogin("bash", "-mc", `set -- -p ash -t 1
		(exec -a srun $TUTTI "$@" sh -c 'trap "exit 5" USR1; echo > up; sleep 20 & wait') &
		for _ in {1..200}; do [ -e up ] || sleep 0.1; done
		kill -USR1 $!; wait $!; echo code $?
		mkdir sub; (exec -a srun $TUTTI "$@" -D sub pwd)
		(exec -a srun $TUTTI "$@" --export=ALL,MORE=added --pty printenv MORE)
		(exec -a salloc $TUTTI "$@" -I30 --no-bell echo in time)`)
	login.Path = "/bin/bash"
	terminal := must(pty.Start(login))(t)
	defer terminal.Close()
	seen, _ := io.ReadAll(terminal) // It ends with an error.
	sh.shows(string(seen), `code 5`, s.work+`/sub\r`, `added`, `in time`)
}
