package srun

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestWhatIsLeftOpenComesFromTheJob(t *testing.T) {
	total := []string{"SLURM_JOB_NUM_NODES=4", "SLURM_NTASKS=8", "SLURM_CPUS_PER_TASK=3"}
	each := append(slices.Clone(total), "SLURM_NTASKS_PER_NODE=2")
	for _, c := range []struct {
		line                 string
		env                  []string
		tasks, perNode, cpus int
	}{
		{"x", nil, 0, 0, 0},
		{"x", total, 8, 0, 3},
		{"-N1 x", total, 8, 0, 3},
		{"-N1 x", each, 0, 2, 3},
		{"--tasks-per-node=1 -c 5 x", total, 0, 1, 5},
		{"-n 4 x", each, 4, 0, 3},
		{"-n 12 x -n 1", each, 12, 0, 3},
	} {
		w, err := parse(strings.Fields(c.line))
		if err != nil {
			t.Fatal(err)
		}
		if err := w.inherit(c.env); err != nil || w.Tasks != c.tasks || w.PerNode != c.perNode || w.CPUsPerTask != c.cpus {
			t.Errorf("%q with %q gives %+v", c.line, c.env, w.Shape)
		}
	}
}

func TestNoOptionIsSilentlyMisread(t *testing.T) {
	for line, want := range map[string]string{
		"--exclusive --mpi=none --cpu_bind=none --mem=0 -J name -vv -K0 x": "[] <nil>",
		"--resv-ports -T 8 x":                    "[] <nil>",
		"--cpu-bind=cores x":                     "--cpu-bind is ignored",
		"--gres gpu:1 --mpi=pmix_v4 x":           "[] <nil>",
		"--gres nic:1 x":                         "the only generic resource",
		"--gpu-bind=closest x":                   "closest is ignored",
		"--gpu-bind=map_gpu:0,x x":               "does not name a GPU",
		"--gpus-per-task=1 --ntasks-per-gpu=2 x": "does not go with",
		"--mpi=cray_shasta x":                    "serves pmi2 and pmix",
		"--pty bash":                             "--pty cannot be honoured",
		"-m plane=4 x":                           "block or cyclic",
		"--frobnicate x":                         "unknown flag",
		"-n 0 x":                                 "from 1",
		"-n 99999999999 x":                       "from 1",
		"-N 3-2 x":                               "not a number of nodes",
		"-w a[1- x":                              "--nodelist",
		"-t soon x":                              "--time",
		"-n 2":                                   "give a command",
	} {
		var warnings []string
		w, err := parse(strings.Fields(line))
		if err == nil {
			warnings = w.warnings
		}
		if got := fmt.Sprintf("%v %v", warnings, err); !strings.Contains(got, want) {
			t.Errorf("%q gives %s, want %s", line, got, want)
		}
	}
	if w, err := parse(strings.Fields("-t 24:00 -K1 x -K1")); err != nil || w.Limit != 24*time.Minute || !w.KillOnBadExit || w.Args[1] != "-K1" {
		t.Errorf("got %+v, %v", w, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add("-N 2-3 -n4 --export=A,B=1 -K1 -w a[1-2] -t 5 --het-group=0-1 -- x y")
	f.Fuzz(func(t *testing.T, line string) {
		args := strings.Split(line, " ")
		w, err := parse(args)
		if err != nil {
			return
		}
		if len(w.Args) == 0 || w.Args[len(w.Args)-1] != args[len(args)-1] || min(w.Tasks, w.MinNodes, w.Relative, w.MaxNodes-w.MinNodes) < 0 {
			t.Errorf("%q gives %+v", line, w.Request)
		}
		_, _ = assign([]*words{w}, 0, 2)
	})
}

func TestMpirunKeepsToTheFirstGroup(t *testing.T) {
	for line, want := range map[string]string{
		"-np 4 sh -n 99":                   "<nil>",
		"-host a1 -n 1 sh : -n 1 sh":       "<nil>",
		"-x A=1 --hostfile=list -np 99 sh": "<nil>",
		"-np 5 sh":                         "5 ranks",
		"-n 1 sh -f input : -n 1 sh":       "all of its programs",
		"-configfile models":               "all of its programs",
	} {
		if got := fmt.Sprint(staysInGroup(strings.Fields(line), 4)); !strings.Contains(got, want) {
			t.Errorf("%q gives %s, want %s", line, got, want)
		}
	}
}
