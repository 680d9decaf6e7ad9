package slurm

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/apitest"
)

func TestScancelEndsOnlyWhatIsNamed(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	for options, want := range map[string][]uint64{
		"-Q 2001,3001 --clusters=all": {2001, 3001},
		"3001_2 3001_[4-9] 2001_0":    {5001, 7001, 8001},
		"7000+0 7000+1":               {7000},
		"-n much-too-long":            nil,
		"-u bob":                      {10001},
		"-n job.sh":                   {2001, 3001, 7000},
		"-u ann -t PD":                {2001, 4001, 5001, 6001, 7000, 7001, 8001},
		"--me -t running":             nil,
		"-u ann 2001 10001":           {2001},
	} {
		r.cancelled = nil
		r.prints("scancel " + options)
		if slices.Sort(r.cancelled); !slices.Equal(r.cancelled, want) {
			t.Errorf("scancel %s cancelled %v, want %v", options, r.cancelled, want)
		}
	}
}

func TestScancelSendsNothingTwiceToASlowLeader(t *testing.T) {
	r := newRig(t, mixedQueue()...)
	r.refuse = func(call apitest.Call) error {
		if _, cancels := call.Request.(*tuttiv1.CancelRequest); cancels && call.Replica == 1 {
			r.mu.Unlock()
			time.Sleep(500 * time.Millisecond) // The client then asks the others whether they lead.
			r.mu.Lock()
		}
		return nil
	}
	r.prints("scancel 2001")
	time.Sleep(500 * time.Millisecond) // A try that was given up would end now.
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(r.cancelled, []uint64{2001}) {
		t.Errorf("it cancelled %v", r.cancelled)
	}
}

func TestScancelReportsARefusalButNotAnAbsence(t *testing.T) {
	r := newRig(t)
	r.refuse = func(apitest.Call) error { return connect.NewError(connect.CodeNotFound, "no such job") }
	r.prints("scancel 1001 999999")
	r.refuse = func(apitest.Call) error { return connect.NewError(connect.CodePermissionDenied, "not yours") }
	r.fails("scancel 1001", 1, "scancel: error: Kill job error on job id 1001: not yours")
}

func TestSbatchPrintsTheIDAsSlurmDoes(t *testing.T) {
	r := newRig(t)
	r.prints("sbatch -t 1 -N1 -p basalt", "Submitted batch job 1001")
	r.prints("sbatch -t 1 -N1 -p basalt", "Submitted batch job 2001")
	r.prints("sbatch -t 1 -N1 -M basalt", "Submitted batch job 3001 on cluster basalt")
	r.prints("sbatch -t 1 -N1 -M basalt --parsable", "4001;basalt")
	r.prints("sbatch -t 1 -N1 -p basalt --parsable --mail-type=END", "5001")
	r.prints("sbatch -t 1 -N1 -p basalt -Q")
}

func TestRepeatingAnUnansweredSbatchMakesOneJob(t *testing.T) {
	r := newRig(t)
	const line = "sbatch --parsable -t 1 -N1 -p basalt --begin now+1hour"
	r.refuse = func(apitest.Call) error { return connect.NewError(connect.CodeInternal, "the answer was lost") }
	r.fails(line, 1, "makes no second job")
	r.mu.Lock()
	r.refuse = nil
	r.mu.Unlock()
	r.prints(line+" -J other", "2001")
	r.fails(line, 1, "made job 1001")
	r.prints(strings.Replace(line, " ", " --repeat ", 1), "1001")
	r.prints(line, "3001")
}

func TestLinkReplacesNothing(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "bin")
	for range 2 {
		if err := Link(dir, "/opt/tutti"); err != nil {
			t.Fatal(err)
		}
	}
	if target, _ := os.Readlink(filepath.Join(dir, "sbatch")); target != "/opt/tutti" || Link(dir, "/opt/other") == nil {
		t.Errorf("sbatch leads to %q, or was replaced", target)
	}
	dir = t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, "squeue"), []byte("Slurm's"), 0o600); err != nil {
		t.Fatal(err)
	}
	err := Link(dir, "/opt/tutti")
	if files, _ := os.ReadDir(dir); err == nil || len(files) != 1 || !files[0].Type().IsRegular() {
		t.Errorf("error = %v, files = %v", err, files)
	}
}
