package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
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
