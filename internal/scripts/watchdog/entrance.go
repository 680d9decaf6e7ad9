package watchdog

import (
	"cmp"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// visitWord makes the watchdog verb supervise a visitor's command.
const visitWord = "visit"

// admit takes a call at the entrance, which is only for the agent. The supervisor is the
// watchdog's child, so the job's limit, lease and fence bind the visitor's command.
func (w *watchdog) admit(conn *net.UnixConn, mark string) {
	if caller, err := step.PeerOf(conn); err != nil || int(caller.Uid) != os.Geteuid() {
		return
	}
	file, err := conn.File()
	if err != nil {
		return
	}
	defer file.Close()
	admitted := make(chan bool, 1)
	w.events <- func() { admitted <- w.startVisit(file, mark) }
	if <-admitted {
		_, _ = conn.Write([]byte{1}) // If the agent is gone, the supervisor exits.
	}
}

// startVisit looks again after the start, since nothing is reaped once the script's last process has gone.
// The supervisor runs nothing before its visitor is admitted.
func (w *watchdog) startVisit(file *os.File, mark string) bool {
	cmd := step.Self("watchdog", string(w.folder), visitWord)
	cmd.Stdin, cmd.Stdout, cmd.Env, cmd.SysProcAttr = file, file, []string{mark}, &syscall.SysProcAttr{Setpgid: true}
	if !w.rules.Running() || cmd.Start() != nil {
		return false
	}
	_ = cmd.Process.Release() // The reaper waits for it.
	return w.rules.Running()
}

// superviseVisit joins the job as its script did, and is then a step's supervisor.
func superviseVisit(spec *rows.WatchdogSpec) error {
	takeTag(spec)
	task, scripted := spec.Order.Task, spec.Order.Task.Script != nil
	task.Script = cmp.Or(task.Script, &tuttiv1.Script{Dir: spec.Order.Setting.GetDir()})
	err := cgroup(spec.Cgroup).join()
	if err != nil {
		return refuseVisit(err)
	}
	owner, err := becomeOwner(task)
	if err = cmp.Or(err, dieWithWatchdog()); err != nil {
		return refuseVisit(err)
	}
	if task.Script.Login {
		task.Script.Env = append(loginEnvironment(spec, owner), task.Script.Env...)
	}
	return tend(jobspec.Grace(task, wire.Outcome_OUTCOME_CANCELLED, true), func(launch *wire.Launch) {
		dirs := []string{string(launch.Dir), task.Script.Dir, owner.HomeDir, "/"}
		dir := dirs[max(0, slices.IndexFunc(dirs, func(dir string) bool { return unix.Access(dir, unix.X_OK) == nil }))]
		env, given := environment(spec, owner, dir), step.Words(launch.Env)
		if !scripted {
			env = slices.DeleteFunc(env, needsScript)
		}
		env = append(env, jobenv.OnNode(env, spec.Order, jobenv.Value(given, "SLURMD_NODENAME"))...)
		launch.Dir, launch.Env = []byte(dir), step.JoinWords(jobenv.Merge(env, given))
		if launch.Path == nil { // Otherwise the script's node has given these.
			launch.Path, launch.Umask, launch.Limits = []byte(jobenv.Value(env, "PATH")), int32(jobenv.UmaskOf(task.Script)), jobenv.LimitsOf(task.Script)
		}
		if launch.Args == nil {
			step.SendModel(os.Stdout, launch)
		}
	})
}

// needsScript matches the variables of a run that only its script's machine knows.
func needsScript(entry string) bool {
	name, _, _ := strings.Cut(entry, "=")
	return (jobenv.DescribesRun(name) || name == "HOSTNAME") && !slices.Contains([]string{"TUTTI_JOB_ID", "TUTTI_PIECE", "SLURM_JOB_ID", "SLURM_JOBID"}, name)
}

// refuseVisit waits for the launch, since the agent must hear of its admission first.
func refuseVisit(err error) error {
	link := step.NewLink(os.Stdin, os.Stdout)
	if link.Receive(&wire.ToTasks{}) == nil {
		link.Send(&wire.FromTasks{Body: &wire.FromTasks_Refusal{Refusal: strings.ToValidUTF8(err.Error(), "?")}})
	}
	return nil
}
