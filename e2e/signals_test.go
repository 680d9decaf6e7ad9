package e2e

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/lab/trace"
	"tutti/internal/upkeep/folder"
)

// listens notes its name, which is its argument or its node, at each SIGUSR1. It ends with the file "done".
const listens = `#!/bin/bash
name=${1:-$TUTTI_NODE}
trap 'echo $name >>got' USR1
echo $name >>ready
until [ -e done ]; do sleep 0.05; done 2>/dev/null
`

// listeners is the body of a script that listens, as do a child of its own and the tasks of a step.
func listeners(step string) string {
	return "./listen child &\n" + step + " &\n. ./listen script\nwait\n"
}

func (s *site) writeScripts(job string) {
	for name, text := range map[string]string{"listen": listens, "listeners.sh": job} {
		check(s, os.WriteFile(filepath.Join(s.work, name), []byte(text), 0o700))
	}
}

// names returns the lines of a file in order, once it has at least that many.
func (s *site) names(file string, count int) (names []string) {
	s.Helper()
	s.eventually("more lines in "+file, func() bool {
		names = strings.Fields(s.read(file))
		return len(names) >= count
	})
	slices.Sort(names)
	return names
}

// wantHeard checks who has had SIGUSR1, once all have ended.
func (s *site) wantHeard(id, want string) {
	s.Helper()
	s.names("got", len(strings.Fields(want)))
	s.touch("done")
	if _, code := s.slurmShell()(must(os.Executable())(s) + " wait " + id); code != 0 {
		s.Errorf("the job did not complete")
	}
	if got := strings.Join(s.names("got", 1), " "); got != want {
		s.Errorf("the signal reached %q, want %q", got, want)
	}
}

const (
	plainHeader  = "#!/bin/bash\n#SBATCH -t 10 -p ash -N4\n"
	hetjobHeader = plainHeader + "#SBATCH hetjob\n#SBATCH -p birch -N4\n"
	plainStep    = "srun ./listen"
	hetjobStep   = "srun -N1 -n1 -w ash4 ./listen : -N2 -n2 -w birch[1,4] ./listen"
)

func TestTheSignalBeforeTheLimitReachesWhomSlurmsDoes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ script, signal, want string }{
		"steps":             {plainHeader + listeners(plainStep), "USR1@592", "ash1 ash2 ash3 ash4"},
		"script":            {plainHeader + listeners(plainStep), "B:USR1@592", "script"},
		"a hetjob's steps":  {hetjobHeader + listeners(hetjobStep), "USR1@592", "ash4 birch1 birch4"},
		"a hetjob's script": {hetjobHeader + listeners(hetjobStep), "B:USR1@592", "script"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.writeScripts(c.script)
			id, _ := s.slurmShell()("sbatch --parsable --signal " + c.signal + " listeners.sh")
			s.wantHeard(id, c.want)
		})
	}
}

func TestAUsersSignalReachesWhomSlurmsDoes(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		script, command, want string
		ready                 int
	}{
		"steps":             {plainHeader + listeners(plainStep), "scancel -s USR1", "ash1 ash2 ash3 ash4", 6},
		"batch":             {plainHeader + listeners(plainStep), "scancel --batch --signal=10", "script", 6},
		"full":              {plainHeader + listeners(plainStep), "scancel -b -f -s SIGUSR1", "ash1 ash2 ash3 ash4 child script", 6},
		"a hetjob's steps":  {hetjobHeader + listeners(hetjobStep), "$TUTTI signal --to steps usr1", "ash4 birch1 birch4", 5},
		"a hetjob's script": {hetjobHeader + listeners(hetjobStep), "$TUTTI signal USR1", "script", 5},
		"all of a hetjob":   {hetjobHeader + listeners(hetjobStep), "scancel -f -s USR1", "ash4 birch1 birch4 child script", 5},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t)
			s.writeScripts(c.script)
			shell := s.slurmShell()
			id, _ := shell("sbatch --parsable listeners.sh")
			s.names("ready", c.ready)
			if _, code := shell("TUTTI=" + must(os.Executable())(t) + "; " + c.command + " " + id); code != 0 {
				t.Fatalf("the command exited with %d", code)
			}
			s.wantHeard(id, c.want)
		})
	}
}

func TestASignalComesOnceThroughRetriesAndFailures(t *testing.T) {
	s := newSite(t)
	s.writeScripts("")
	for _, scripts := range [][]string{{"exec ./listen job"}, {"exec ./listen first", "exec ./listen second"}} {
		s.running(s.spec(1, time.Hour, scripts...))
	}
	s.names("ready", 3)
	send := func() {
		for _, id := range []uint64{1000001000, 1000001001} {
			signal := &tuttiv1.Signal{Number: int32(syscall.SIGUSR1), Target: tuttiv1.Signal_TARGET_SCRIPT}
			must(s.client.Signal(s.ctx, &tuttiv1.SignalRequest{Id: id, Signal: signal, Key: "once"}))(t)
		}
	}
	// The signal is saved while ash's agents are away, and each leader is then replaced.
	restart := must(s.Kill(folder.Agents(s.Config, ash)...))(t)
	send()
	for _, group := range []int{parent, ash, birch} {
		check(t, s.kill(group, trace.Leader)())
	}
	check(t, restart())
	s.names("got", 3)
	send()
	check(t, must(s.Kill(folder.Agents(s.Config, ash)...))(t)())
	s.finish(s.submit(s.spec(1, time.Hour, "sleep 1", "sleep 1")).Id, tuttiv1.State_STATE_COMPLETED)
	s.wantHeard("1000001000 1000001001", "first job second")
}

func TestASignalIsRefusedWithItsCause(t *testing.T) {
	s := newSite(t)
	held := s.spec(1, time.Hour, "true")
	held.Held = true
	running, waiting := s.submit(s.spec(1, time.Hour, "sleep 600", "sleep 600")).Id, s.submit(held).Id
	s.await(running, "the start", inState(tuttiv1.State_STATE_RUNNING))
	shell := s.slurmShell()
	shell(must(os.Executable())(t) + " credential other --dir " + string(s.Folder))
	for line, want := range map[string]string{
		fmt.Sprint("scancel -s USR1 ", waiting):                               "is not running",
		fmt.Sprint("scancel -s USR3 ", running):                               "is not a signal",
		fmt.Sprint("TUTTI_CREDENTIAL=other.pem scancel -f -s TERM ", running): "only its owner or an admin may signal it",
	} {
		if said, code := shell(line + " 2>&1"); code != 1 || !strings.Contains(said, want) {
			t.Errorf("%s exited with %d, and said %q", line, code, said)
		}
	}
	if said, code := shell("scancel --me -s USR1 2>&1"); code != 0 {
		t.Errorf("a filter must pass over a job that waits: %s", said)
	}
	for _, signal := range []*tuttiv1.Signal{nil, {Number: -1}, {Number: 65}, {Number: 1, Target: 3}} {
		if _, err := s.client.Signal(s.ctx, &tuttiv1.SignalRequest{Id: running, Signal: signal}); !errors.Is(err, client.ErrRefused) {
			t.Errorf("%v: got %v", signal, err)
		}
	}
	if job := must(s.client.Peek(s.ctx, running))(t); job.Summary.State != tuttiv1.State_STATE_RUNNING {
		t.Errorf("the job is %v", job)
	}
}
