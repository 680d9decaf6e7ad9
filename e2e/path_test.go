package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tutti/internal/frontend/slurm"
)

func TestScriptsFindTuttisSrunHoweverTheyAreSubmitted(t *testing.T) {
	s := newSite(t)
	links, rivals := s.TempDir(), s.TempDir()
	check(t, slurm.Link(links, must(os.Executable())(t)))
	for _, name := range slurm.Names() {
		check(t, os.WriteFile(filepath.Join(rivals, name), []byte("#!/bin/sh\necho rival\n"), 0o700))
	}
	const body = "\nsrun -r1 -N1 printenv SLURM_NODEID\nscontrol show hostnames 'n[1-1]'\necho $HOOKED\n"
	path := rivals + ":/usr/bin:/bin"
	for name, text := range map[string]string{
		"slurm.sh": "#!/bin/sh\n#SBATCH -J x" + body, "plain.sh": "#!/bin/sh" + body, "login.sh": "#!/bin/bash -l" + body,
		".bash_profile": "PATH=" + path, "hook": "HOOKED=hooked",
	} {
		check(t, os.WriteFile(filepath.Join(s.work, name), []byte(text), 0o600))
	}
	sbatch := filepath.Join(links, "sbatch")
	for line, want := range map[string]string{
		sbatch + " -p ash slurm.sh":                   "0 n1",
		sbatch + " -p ash --export=NONE slurm.sh":     "0 n1",
		sbatch + " -p ash login.sh":                   "0 n1 hooked",
		`"$TUTTI" submit -M ash slurm.sh`:             "0 n1",
		`"$TUTTI" submit -M ash plain.sh`:             "0 rival",
		`"$TUTTI" submit -M ash --clean-env slurm.sh`: "0 n1",
	} {
		at := strings.LastIndexByte(line, ' ')
		shell := exec.CommandContext(s.ctx, "/bin/sh", "-c", line[:at]+" -W -N2 -t 0:10:00 -o out"+line[at:]+" >&2 && xargs <out")
		shell.Dir, shell.Stderr = s.work, s.Output()
		shell.Env = append(s.slurmEnv(rivals), "TUTTI="+must(os.Executable())(t), "BASH_ENV="+filepath.Join(s.work, "hook"))
		if got, err := shell.Output(); err != nil || !strings.HasSuffix(string(got), want+"\n") {
			t.Errorf("%s printed %q, want %q: %v", line, got, want, err)
		}
	}
}
