package cli

import (
	"os"
	"slices"
	"strings"
	"testing"

	"tutti/internal/contract/site"
)

const slurmScript = `#!/bin/bash
#SBATCH -J sim -t 24:00 -p corvid -n 129 --mem-per-cpu=1G --gres=gpu:a100:2 --mail-type=END,TIME_LIMIT_90
./app
`

func inFolderWith(t *testing.T, files map[string]string) {
	t.Chdir(t.TempDir())
	for name, text := range files {
		if err := os.WriteFile(name, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestCheckNeedsNoServer(t *testing.T) {
	t.Setenv("TUTTI_CREDENTIAL", "/nonexistent")
	inFolderWith(t, map[string]string{
		"site.toml": site.HarrowgateTOML, "job.sh": slurmScript, "plain.sh": "#!/bin/sh\n./app\n", "bad.sh": "#!/bin/sh\n\n#SBATCH -N two\n",
		"het.sh": "#!/bin/sh\n#SBATCH -M basalt -N 512 -t 2h\n#SBATCH hetjob\n#SBATCH -M corvid -G 256\n", "long.sh": "#!/bin/sh\n#SBATCH -p tern -t 400-0\n",
		"whole.sh": "#!/bin/sh\n#SBATCH -M tern -t 1 -c 2 --exclusive\n",
	})
	for _, test := range []struct {
		args           string
		code           int
		stdout, stderr string
	}{
		{"--json job.sh", 0, `{"name":"sim","limit":1440,"pieces":[{"cluster":"corvid","nodes":3,"cpus":43,"memory":"43G","gpus":2,"gpu_type":"a100"}]`, "warning: job.sh:2: --mail-type's \"TIME_LIMIT_90\" is ignored"},
		{"--json job.sh -J mine -t 90s -M tern -N 5 --gpus 0 --memory 2G", 0, `{"name":"mine","limit":90,"pieces":[{"cluster":"tern","nodes":5,"cpus":26,"memory":"2G"}]`, ""},
		{"--json job.sh --piece tern:1 --piece basalt:2", 0, `"limit":1440,"pieces":[{"cluster":"tern","nodes":1},{"cluster":"basalt","nodes":2}]`, "--piece replaces"},
		{"--json het.sh", 0, `{"name":"het.sh","limit":7200,"pieces":[{"cluster":"basalt","nodes":512},{"cluster":"corvid","nodes":64,"gpus":4}]`, ""},
		{"--json het.sh -M corvid -N 2 --gpus 1", 0, `[{"cluster":"corvid","nodes":2,"gpus":1},{"cluster":"corvid","nodes":2,"gpus":1}]`, ""},
		{"--json plain.sh", 0, `{"name":"plain.sh","limit":86400,"pieces":[{"cluster":"basalt","nodes":1}]`, "no time limit is given"},
		{"-t 1h --piece tern:1,script=job.sh", 0, "1 node of tern", "are not read"},
		{"job.sh", 0, "3 nodes of corvid, with at least 43 CPUs, 43G memory, 2 a100 GPUs", ""},
		{"--json whole.sh", 0, `"cpus":2,"exclusive":true}`, ""},
		{"--json whole.sh --exclusive=false", 0, `"cpus":2}`, ""},
		{"--json bad.sh", 2, "", "bad.sh:3: --nodes=two"},
		{"--json long.sh", 2, "", "the time limit must be from 1ms to 365d"},
		{"--check=false job.sh", 2, "", "--site goes only with --check"},
	} {
		var stdout, stderr strings.Builder
		code := Main(strings.Fields("submit --check --site site.toml "+test.args), nil, &stdout, &stderr)
		if code != test.code || !strings.Contains(stdout.String(), test.stdout) || !strings.Contains(stderr.String(), test.stderr) || code != 0 && stdout.Len() > 0 {
			t.Errorf("%s: exit %d with\n%s%s", test.args, code, &stdout, &stderr)
		}
	}
}

func TestDirectivesInASubmission(t *testing.T) {
	specs := useScriptedSite(t)
	inFolderWith(t, map[string]string{
		"job.sh": "#!/bin/sh\n#SBATCH -M basalt -t 5 --export=KEPT\n", "dry.sh": "#!/bin/sh\n#SBATCH -M basalt -t 5 --test-only\n", "plain.sh": "#!/bin/sh\n",
	})
	for _, name := range []string{"KEPT", "OTHER", "SLURM_NTASKS", "SBATCH_ACCOUNT"} {
		t.Setenv(name, "1")
	}
	for _, test := range []struct {
		args, account, output string
		env                   []string
	}{
		{"job.sh --env OWN=1 a", "1", "slurm-%j.out", []string{"KEPT=1", "OWN=1"}},
		{"job.sh --user bob -o out a", "", "out", nil},
		{"plain.sh -M basalt -t 5m a", "", "", []string{"KEPT=1", "OTHER=1"}},
	} {
		if output, code := runUserVerb("submit " + test.args); code != 0 {
			t.Fatalf("%s: %s", test.args, output)
		}
		spec := <-specs
		script := spec.Pieces[0].Script
		env := slices.DeleteFunc([]string{"KEPT=1", "OTHER=1", "OWN=1", "SLURM_NTASKS=1"}, func(entry string) bool { return !slices.Contains(script.Env, entry) })
		if spec.Limit != 300 || spec.Account != test.account || script.Output != test.output || !slices.Equal(script.Args, []string{"a"}) || !slices.Equal(env, test.env) {
			t.Errorf("%s: account %q, output %q, arguments %q, environment %q", test.args, spec.Account, script.Output, script.Args, env)
		}
	}
	for _, args := range []string{"dry.sh", "--check job.sh"} {
		if output, code := runUserVerb("submit " + args); code != 0 || len(specs) > 0 {
			t.Errorf("%s: exit %d after %d submissions: %s", args, code, len(specs), output)
		}
	}
}
