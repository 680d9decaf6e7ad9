package sbatch

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tutti/internal/scheduling/jobspec"
)

func TestBracketsGroupAConstraint(t *testing.T) {
	for text, want := range map[string]string{
		"a&[b|c]": "[[a b] [a c]]", "[b|c]&a": "[[b a] [c a]]", "a&[(b&c)|(d&e)]": "[[a b c] [a d e]]", "a|b&c": "[[a c] [b c]]",
	} {
		if got, err := parseConstraint(text); fmt.Sprint(got) != want || err != nil {
			t.Errorf("%s gives %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"a&[b|c", "a]", "a[b]", "[]", "[a*2&b*2]"} {
		if got, err := parseConstraint(text); err == nil {
			t.Errorf("%s gives %v", text, got)
		}
	}
}

func TestNoPartitionOfAListIsDroppedInSilence(t *testing.T) {
	checkReadings(t, "-t 60", []reading{
		{"-p nvme,basalt", "1h tern:1 (nvme) | basalt:1", ""},
		{"-p basalt,h100", "1h basalt:1 | corvid:1 (h100 GPUs)", ""},
		{"-p basalt,express", "1h basalt:1", "express is left out"},
		{"-p nvme,express", "1h tern:1 (nvme)", "express is left out"},
		{"-p nvme,batch", "1h tern:1 (nvme) | basalt:1", "names no cluster"},
	})
}

func TestAFirstPartWithNoLimitHasTheDefault(t *testing.T) {
	checkReadings(t, "-M basalt", []reading{
		{"hetjob\n-t 20\nhetjob", "1d basalt:1 + basalt:1 for 20m + basalt:1 for 20m", "for the first part"},
		{"hetjob\n-t 2-0", "2d basalt:1 for 1d + basalt:1", "for the first part"},
	})
}

func TestASwitchsVariableIsReadAsSlurmDoes(t *testing.T) {
	for value, want := range map[string]bool{"": true, "YES": true, "2": true, "-1": true, "0": false, "false": false, "off": false, "true": false, "1x": false} {
		r := request("-t 1 -M basalt")
		r.Env = []string{"SBATCH_NO_REQUEUE=" + value}
		if job := mustRead(t, r); job.Spec.NoRequeue != want || (len(job.Warnings) > 0) != (value == "true") {
			t.Errorf("%q gives %v and warns %q", value, job.Spec.NoRequeue, job.Warnings)
		}
	}
}

func TestNoVariableIsDroppedInSilence(t *testing.T) {
	read := func(export string, env ...string) (given []string, said string) {
		r := request("-t 1 -M basalt --export=" + export)
		r.Env = env
		job, err := Read(r)
		if err != nil {
			return nil, err.Error()
		}
		return job.Spec.Pieces[0].Script.Env, strings.Join(job.Warnings, "\n")
	}
	for _, own := range []string{"SLURM_ARRAY_OFFSET=3", "SLURM_JOBS_AT_ONCE=2", "SLURM_CPU_BIND=none"} {
		if given, said := read("ALL", own); !slices.Contains(given, own) || said != "" {
			t.Errorf("%s is not in %q, or there is the warning %q", own, given, said)
		}
	}
	for _, test := range [][3]string{
		{"ALL", "DATA=m\xfcller", `"DATA" is not passed on`}, {"DATA", "DATA=m\xfcller", "cannot carry"},
		{"ALL", "SLURM_CPUS_PER_TASK=4", "SLURM_CPUS_PER_TASK is not passed on"}, {"SLURM_ARRAY_TASK_ID=4", "A=1", "may not get yours"},
	} {
		if _, said := read(test[0], test[1]); !strings.Contains(said, test[2]) {
			t.Errorf("%q says %q", test, said)
		}
	}
	if _, said := read("ALL", "SLURM_JOB_ID=7", "SLURM_CPUS_PER_TASK=4"); said != "" {
		t.Errorf("within a job, it says %q", said)
	}
}

func TestABeginWithNoYearIsTheNext(t *testing.T) {
	for text, want := range map[string]string{"1225": "2027-12-25 00:00:00", "01/03-18:30": "2028-01-03 18:30:00", "3/1-18:30": "2027-03-01 18:30:00"} {
		if got, err := ParseTime(text, noon); err != nil || got.Format(time.DateTime) != want {
			t.Errorf("%s gives %v, %v", text, got, err)
		}
	}
}

func TestAFirstPartTakesALaterLimitOnlyFromTheCommandLine(t *testing.T) {
	job := mustRead(t, request("", strings.Fields("-M basalt : -M basalt -t 3-0 : -M basalt -t 20")...))
	if got, want := outline(job.Spec), "3d basalt:1 + basalt:1 + basalt:1 for 20m"; got != want {
		t.Errorf("it is %s, want %s", got, want)
	}
}

func TestNoNumberIsOverruledInSilence(t *testing.T) {
	checkReadings(t, "-t 60 -M corvid", []reading{
		{"--ntasks-per-gpu 2 --ntasks-per-node 8", "1h corvid:1 (8 CPUs, 4 GPUs)", ""},
		{"--ntasks-per-gpu 2 --ntasks-per-node 8 --gres gpu", "1h corvid:1 (2 CPUs, 1 GPU)", "give 2 tasks on each node"},
		{"--gres gpu:1 --gpus-per-node 2", "1h corvid:1 (2 GPUs)", "--gres=gpu:1 does not agree"},
		{"--gpus-per-node 1 --gpus-per-task 2", "1h corvid:1 (2 GPUs)", "give 2 GPUs on each node"},
		{"-G 6 --gpus-per-node 4", "1h corvid:2 (4 GPUs)", "give 8 GPUs in all"},
		{"-G 2 -n 4 --ntasks-per-gpu 1", "1h corvid:1 (4 CPUs, 4 GPUs)", "give 4 GPUs in all"},
		{"-G 6 -N 4", "1h corvid:4 (2 GPUs)", ""},
		{"-G 8 -N 2 -n 8 --gres gpu:4 --gpus-per-task 1 --ntasks-per-node 4", "1h corvid:2 (4 CPUs, 4 GPUs)", ""},
		{"--mem-per-gpu 8G", "1h corvid:1", "asks for no GPUs"},
		{"--cpus-per-gpu 8", "1h corvid:1", "asks for no GPUs"},
	})
}

func TestAnIDAfterASpaceDoesNotBecomeAfterany(t *testing.T) {
	for text, want := range map[string]string{
		"afterok:1001 2001": "", "afterok:1001\n2001": "", "1001 afterok:2001:3001 4001": "",
		"afterok:1001 afterok:2001": "afterok:1001,afterok:2001", "afterok:1001, 2001": "afterok:1001,afterany:2001", "1001 2001": "afterany:1001,afterany:2001",
	} {
		got := ""
		if job, err := Read(request("-t 1 -M basalt", "-d", text)); err == nil {
			got = jobspec.FormatAfter(job.Spec.After...)
		}
		if got != want {
			t.Errorf("%q gives %q", text, got)
		}
	}
}
