package watchdog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// start starts the tasks. One that cannot be started has exit code 127.
func (s *supervisor) start(launch *wire.Launch) error {
	dir := string(launch.GetDir())
	if err := cmp.Or(becomeSubreaper(), os.Chdir(dir)); err != nil {
		return err
	}
	// More threads would compete with the tasks for the node's CPUs.
	runtime.GOMAXPROCS(min(runtime.NumCPU(), starters, len(launch.Tasks)+1))
	syscall.Umask(int(launch.Umask))
	path, args, env, err := command(launch)
	if err != nil {
		return err
	}
	env, unusable := jobenv.WithTempDir(env)
	if unusable != nil {
		s.link.Send(&wire.FromTasks{Rank: launch.Tasks[0].Rank, Body: &wire.FromTasks_Error{Error: fmt.Appendln(nil, "tutti: warning:", unusable)}})
	}
	if s.wireUp, err = openWireUp(launch, s.link); err != nil {
		return err
	}
	pwd := jobenv.PWD(dir)
	wrap, stop := shareLimits(launch)
	defer stop()
	defer dieFirst()()
	startEach(launch.Tasks, func(task *wire.Launch_Member) {
		cmd := &exec.Cmd{Path: path, Args: args, Env: slices.Concat(env, task.Env, []string{pwd})}
		wrap(cmd)
		if err := s.startTask(cmd, task, launch); err != nil {
			s.copying.Go(func() {
				s.link.Send(&wire.FromTasks{Rank: task.Rank, Body: &wire.FromTasks_Error{Error: fmt.Appendln(nil, "tutti:", err)}})
				s.link.Send(&wire.FromTasks{Rank: task.Rank, Body: &wire.FromTasks_ExitCode{ExitCode: step.NotStarted}})
			})
		}
	})
	return nil
}

// starters is how many tasks are started at once. Each start waits for its child to get a CPU.
const starters = 8

// startEach calls start for every task, on this thread, which must be locked, and on others that then stay.
// The kernel kills a task when its thread ends.
func startEach(tasks []*wire.Launch_Member, start func(*wire.Launch_Member)) {
	queue := make(chan *wire.Launch_Member, len(tasks))
	for _, task := range tasks {
		queue <- task
	}
	close(queue)
	startSome := func() {
		resetSignals()
		for task := range queue {
			start(task)
		}
	}
	var starting sync.WaitGroup
	for range min(starters, len(tasks)) - 1 {
		starting.Add(1)
		go func() {
			runtime.LockOSThread()
			startSome()
			starting.Done()
			select {}
		}()
	}
	startSome()
	starting.Wait()
}

// command works out what to run. As in Slurm, a program that is not on the
// caller's PATH may be in its working folder.
func command(launch *wire.Launch) (path string, args, env []string, err error) {
	args, env = step.Words(launch.Args), step.Words(launch.Env)
	if len(args) == 0 {
		return "", nil, nil, errors.New("there is no command")
	}
	env = append(env, step.MarkName+"="+os.Getenv(step.MarkName))
	if strings.Contains(args[0], "/") {
		path, err = exec.LookPath(args[0])
		return path, args, env, err
	}
	// The library's own search would take a ".." in PATH to lead back the way it came.
	for dir := range strings.SplitSeq(string(launch.Path)+":", ":") {
		if path, err = exec.LookPath(cmp.Or(dir, ".") + "/" + args[0]); err == nil {
			return path, args, env, nil
		}
	}
	return "", nil, nil, &exec.Error{Name: args[0], Err: exec.ErrNotFound}
}

func (s *supervisor) startTask(cmd *exec.Cmd, task *wire.Launch_Member, launch *wire.Launch) error {
	if launch.Terminal != nil {
		return s.startOnTerminal(cmd, task, launch.Terminal)
	}
	unbuffered := launch.Unbuffered
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	stdout, outErr := cmd.StdoutPipe()
	stderr, errErr := cmd.StderrPipe()
	if err := cmp.Or(outErr, errErr); err != nil {
		return err
	}
	if task.ReadsInput {
		stdin, err := cmd.StdinPipe()
		if err != nil {
			return err
		}
		s.feed(stdin)
	}
	if err := s.wireUp.start(cmd, task.Rank); err != nil {
		return err
	}
	s.started(cmd, task)
	s.copying.Go(func() {
		copyLines(stdout.Read, unbuffered, func(data []byte) {
			s.link.Send(&wire.FromTasks{Rank: task.Rank, Body: &wire.FromTasks_Output{Output: data}})
		})
	})
	s.copying.Go(func() {
		copyLines(stderr.Read, unbuffered, func(data []byte) {
			s.link.Send(&wire.FromTasks{Rank: task.Rank, Body: &wire.FromTasks_Error{Error: data}})
		})
	})
	return cmd.Process.Release()
}

// feed gives a task the caller's input.
func (s *supervisor) feed(stdin io.WriteCloser) {
	input := make(chan []byte, inputBacklog)
	s.starting.Lock()
	s.inputs = append(s.inputs, input)
	s.starting.Unlock()
	go func() {
		for data := <-input; len(data) > 0; data = <-input {
			_, _ = stdin.Write(data) // A task need not read it all.
		}
		stdin.Close()
	}()
}

func (s *supervisor) started(cmd *exec.Cmd, task *wire.Launch_Member) {
	s.starting.Lock()
	defer s.starting.Unlock()
	s.ranks[cmd.Process.Pid] = task.Rank
}

// copyLines passes on whole lines, so that those of two tasks are not mixed. It
// splits only a line that is longer than its buffer.
func copyLines(read func([]byte) (int, error), unbuffered bool, send func([]byte)) {
	buffer, held := make([]byte, step.Chunk), 0
	for {
		n, err := read(buffer[held:])
		held += n
		whole := bytes.LastIndexByte(buffer[:held], '\n') + 1
		if unbuffered || err != nil || whole == 0 && held == len(buffer) {
			whole = held
		}
		if whole > 0 {
			send(buffer[:whole])
			held = copy(buffer, buffer[whole:held])
		}
		if err != nil {
			return
		}
	}
}
