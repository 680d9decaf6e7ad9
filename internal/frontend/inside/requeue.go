package inside

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"

	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// OwnID returns the id of the job that this process is in, or "".
func OwnID() string { return os.Getenv("TUTTI_JOB_ID") }

// RequeueOwn has the job that this process is in requeued. That needs no credential, and no scheduler
// just now. If it reports that nobody has answered, the caller must ask the job's scheduler.
func RequeueOwn(hold bool) (answered bool, _ error) {
	// The job may be told to stop before this command has returned, which its caller would take for a failure.
	signal.Ignore(syscall.SIGTERM)
	err := step.AskForRequeue(hold)
	if commands := os.Getenv(jobenv.SlurmsCommands); commands != "" && errors.Is(err, step.ErrNoWatchdog) {
		return requeueFromFirstNode(commands, hold) == nil, nil
	}
	return !errors.Is(err, step.ErrNoWatchdog), err
}

// requeueFromFirstNode is for a task of a real Slurm's. Only its script's node has a watchdog, so it has srun ask there.
func requeueFromFirstNode(commands string, hold bool) error {
	nodes := jobenv.NodeNames(os.Getenv("SLURM_JOB_NODELIST"))
	program, err := os.Executable()
	if err != nil || len(nodes) == 0 {
		return step.ErrNoWatchdog
	}
	srun := exec.Command(filepath.Join(commands, "srun"), "--jobid="+os.Getenv("SLURM_JOB_ID"), "--nodelist="+nodes[0], "--nodes=1", "--ntasks=1",
		"--overlap", "--mpi=none", "--job-name=tutti-requeue", program, "requeue", "--hold="+strconv.FormatBool(hold))
	// The variables of the task's own step would change what srun does.
	for _, name := range []string{"SLURM_CONF", "TUTTI_JOB_ID", step.MarkName} {
		if value, set := os.LookupEnv(name); set {
			srun.Env = append(srun.Env, name+"="+value)
		}
	}
	said, err := srun.CombinedOutput()
	if err != nil {
		_, _ = os.Stderr.Write(said) // It only explains the failure.
	}
	return err
}
