package batchjob

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/watchdog"
)

// sweepTime is how long the news of a script's end waits for the guards to empty their nodes.
const sweepTime = 3 * time.Second

// guardedScripts is an agent.Scripts for a script whose tasks Slurm runs, out of the watchdog's
// reach. A lease counts only once every guard has it, and an end waits for their sweep.
type guardedScripts struct {
	*watchdog.Scripts
	guards   *guards
	commands string
	// opens is that of the start order, or zero before it.
	opens core.Time
	// state is the watchdog's last word, and told the last that was passed on.
	state, told *wire.ShareState
	// signals counts those that the guards have had. Warning is nil once they have had that.
	signals uint32
	warning *tuttiv1.Warning
	limit   time.Duration
	// sweepBy is set once the script has ended.
	sweepBy core.Time
}

// openScripts starts the guards. Post has the loop run something, and fail is run there if they are lost.
func openScripts(dir, commands string, post func(func()), fail func(why string)) (*guardedScripts, error) {
	scripts, err := watchdog.Open(dir, func(work, done func()) {
		go func() {
			work()
			post(done)
		}()
	})
	if err != nil {
		return nil, err
	}
	guards, err := startGuards(dir, commands, post, fail)
	if err != nil {
		return nil, err
	}
	return &guardedScripts{Scripts: scripts, guards: guards, commands: commands}, nil
}

// ready keeps the guards on a short lease at the gate, and reports whether they all have it.
func (s *guardedScripts) ready() bool { return s.opens != 0 || s.guards.stayReady() }

func (s *guardedScripts) Start(order *wire.StartShare) {
	s.opens = core.Time(order.Window.Opens)
	s.warning, s.limit = order.Task.Script.GetWarning(), time.Duration(order.Task.Limit)
	s.guards.allow(s.deadline(order.Lease))
	order.Setting.BatchEnv = batchEnv(order, s.commands)
	s.Scripts.Start(order)
}

func (s *guardedScripts) Extend(order *wire.ExtendShare) {
	s.guards.allow(s.deadline(order.Lease))
	s.Scripts.Extend(order)
}

func (s *guardedScripts) Signal(order *wire.SignalShare) {
	for _, signal := range jobspec.SignalsAfter(order.Signals, s.signals) {
		s.signalTasks(signal)
	}
	s.signals = max(s.signals, order.Signals.Count)
	s.Scripts.Signal(order)
}

func (s *guardedScripts) signalTasks(signal *tuttiv1.Signal) {
	if signal.GetTarget() != tuttiv1.Signal_TARGET_SCRIPT {
		s.guards.order(signalWord, int64(signal.GetNumber()))
	}
}

// deadline is when the watchdog has surely killed a script whose lease has run out.
func (s *guardedScripts) deadline(lease int64) core.Time {
	return s.opens.Add(time.Duration(lease) + core.KillGrace)
}

func (s *guardedScripts) News() []*wire.ShareState {
	for _, state := range s.Scripts.News() {
		s.state = state
	}
	if s.state == nil {
		return nil
	}
	if started := core.Time(s.state.Started); s.state.Ran && s.warning != nil && watchdog.Now() >= watchdog.WarningDue(s.warning, started, started.Add(s.limit)) {
		s.signalTasks(s.warning.Signal)
		s.warning = nil
	}
	if s.state.Phase == wire.ShareState_PHASE_ENDED && s.sweepBy == 0 {
		s.sweepBy = watchdog.Now().Add(sweepTime)
		s.guards.sweep()
	}
	state := proto.CloneOf(s.state)
	state.Lease = max(0, min(state.Lease, int64(s.guards.allowed()-s.deadline(0))))
	if s.sweepBy != 0 && !s.guards.allSwept() && !s.guards.lost && watchdog.Now() < s.sweepBy {
		state.Phase = wire.ShareState_PHASE_RUNNING
	}
	if proto.Equal(state, s.told) {
		return nil
	}
	s.told = state
	return []*wire.ShareState{state}
}

// batchEnv returns what Slurm told the pilot, less what is only about the pilot itself.
func batchEnv(order *wire.StartShare, commands string) []string {
	env := slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return slices.Contains([]string{"PATH", "PWD", "OLDPWD", "SHLVL", "_", "SLURM_SUBMIT_DIR", "SLURM_SUBMIT_HOST", "SLURM_JOB_NAME"}, name)
	})
	script := order.Task.Script
	env = append(env, "SLURM_JOB_NAME="+order.Task.Name)
	if jobenv.Value(script.Env, "SLURM_SUBMIT_DIR") == "" && script.Dir != "" {
		env = append(env, "SLURM_SUBMIT_DIR="+script.Dir)
	}
	if path := jobenv.Value(jobenv.Merge([]string{"PATH=" + os.Getenv("PATH")}, script.Env), "PATH"); !findsSlurm(path, commands) {
		env = append(env, "PATH="+commands+":"+path)
	}
	return env
}

// findsSlurm reports whether the first srun on a PATH is Slurm's. Where the workflow was
// submitted, it may have been Tutti's.
func findsSlurm(path, commands string) bool {
	slurms, _ := os.Stat(filepath.Join(commands, "srun")) // The guards were started with it.
	for _, dir := range filepath.SplitList(path) {
		if found, err := os.Stat(filepath.Join(dir, "srun")); err == nil {
			return os.SameFile(found, slurms)
		}
	}
	return false
}
