package sbatch

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"tutti/internal/scripts/jobenv"
)

// samples has a use of each honoured option: its value, and then any options that it needs.
var samples = map[string]string{
	"account": "=lab", "begin": "=2027-04-01", "book": " --begin=2027-04-01", "chdir": "=sub", "clusters": "=basalt", "comment": "=note", "constraint": "=nvme -M tern",
	"cores-per-socket": "=4", "cpus-per-gpu": "=2 -G2", "cpus-per-task": "=3", "dependency": "=afterok:1001", "error": "=err",
	"deadline": "=2099-04-01", "reservation": "=beam", "distribution": "=cyclic:block", "gpu-bind": "=per_task:1 -G2",
	"exclude": "=corvid001", "exclusive": "", "export": "=A=1", "extra-node-info": "=2:4", "get-user-env": "", "gpus": "=6", "gpus-per-node": "=2",
	"gpus-per-socket": "=1 --sockets-per-node=2", "gpus-per-task": "=1 -n3", "gres": "=gpu:2", "hold": "", "ignore-pbs": "", "input": "=in",
	"job-name": "=air", "kill-on-invalid-dep": "=yes", "mem": "=3G", "mem-per-cpu": "=1G", "mem-per-gpu": "=1G -G2", "mincpus": "=5",
	"no-requeue": "", "nodes": "=3", "ntasks": "=200", "ntasks-per-gpu": "=2 -G2", "ntasks-per-node": "=4", "open-mode": "=append",
	"output": "=out", "overcommit": " -n200 -N1", "parsable": "", "partition": "=corvid", "propagate": "=NONE", "quiet": "", "requeue": "",
	"sockets-per-node": "=2", "test-only": "", "time": "=7", "tmp": "=1G -M tern", "tres-per-task": "=cpu=2", "use-min-nodes": " -N2-4",
	"wait": "", "wait-all-nodes": "=1", "wrap": "=true", "signal": "=B:USR1@30", "grace": "=30s", "urgent": "", "preemptible": "",
	"mail-type": "=BEGIN,FAIL", "mail-user": "=ann@example.org",
}

// Given to both parts, an option must do to each piece and to the whole what it does to an ordinary job.
func TestEveryHonouredOptionIsHonouredInAHetjob(t *testing.T) {
	for _, o := range options {
		sample, known := samples[o.name]
		// An array is refused, as in Slurm, and the other two make no job.
		if o.ignored+o.refused+o.means != "" || slices.Contains([]string{"array", "help", "version"}, o.name) {
			continue
		} else if !known {
			t.Errorf("--%s has no sample", o.name)
			continue
		}
		t.Run(o.name, func(t *testing.T) {
			args := strings.Fields("-M corvid -t 5 --" + o.name + sample)
			read := func(args ...string) *Job {
				r := request("", args...)
				r.Process = jobenv.Self()
				return mustRead(t, r)
			}
			plain, het := read(args...), read(slices.Concat(args, []string{":"}, args)...)
			for i, piece := range het.Spec.Pieces {
				want := proto.CloneOf(plain.Spec.Pieces[0])
				for _, entry := range want.Script.Env {
					if !slices.Contains(piece.Script.Env, entry) {
						t.Errorf("piece %d lacks %s", i, entry)
					}
				}
				if want.Script.Env, want.Script.Hetjob = piece.Script.Env, true; i > 0 {
					want.Script = piece.Script
				}
				if !proto.Equal(piece, want) {
					t.Errorf("piece %d is %v, want %v", i, piece, want)
				}
			}
			het.Spec.Pieces = plain.Spec.Pieces
			flags := func(job *Job) [4]bool { return [...]bool{job.Parsable, job.Wait, job.Quiet, job.TestOnly} }
			if !proto.Equal(het.Spec, plain.Spec) || flags(het) != flags(plain) || !slices.Equal(het.Warnings, plain.Warnings) {
				t.Errorf("got %+v, want %+v", het, plain)
			}
		})
	}
}

func TestTheScriptsOptionsCountInAnyPartOfTheCommandLine(t *testing.T) {
	job := mustRead(t, request("-M tern -t 5 -o overridden", "-e", "first", ":", "-o", "out", "-D", "sub", "-J", "air", "-e", "second"))
	script := job.Spec.Pieces[0].Script
	if got := strings.Join([]string{script.Output, script.Error, script.Dir, job.Spec.Name}, " "); got != "out first /home/ann/sub air" {
		t.Errorf("got %s", got)
	}
	if len(job.Warnings) != 1 || !strings.Contains(job.Warnings[0], "--error=second is ignored") {
		t.Errorf("warned %q", job.Warnings)
	}
}
