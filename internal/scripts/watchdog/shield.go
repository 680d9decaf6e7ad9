package watchdog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/core"
)

// slurmsSrun is the command that answers SIGTERM by killing its tasks at once, unless Slurm is ending their job.
const slurmsSrun = "srun"

// shieldTime bounds the wait for a shield to be in place.
const shieldTime = time.Second

// mostStrayStops is room for the stops of processes that have asked to be traced, before there is any shield to take them.
const mostStrayStops = 64

// A shield keeps SIGTERM from the sruns below a watchdog during a grace, since many scripts pass that signal on, and
// so does timeout. Only a tracer can do that to another process. Where the system allows none, srun is left as it is.
type shield struct {
	// stops has those of the traced threads, which the watchdog's reaper collects.
	stops chan tracedStop
}

type tracedStop struct {
	thread int
	status syscall.WaitStatus
}

// srunsWithSteps returns the processes of those sruns that began before some time. An srun forks once it has a step, and a
// site may put a wrapper of that name above it. One that still waits for its turn has no task to lose, and must get none.
func srunsWithSteps(parentsFirst []stat, before core.Time) (found []identity) {
	sruns := map[int]stat{}
	words := func(p stat) []byte {
		text, _ := readProc(fmt.Sprint(p.pid, "/cmdline")) // It may have just ended.
		return text
	}
	for _, p := range parentsFirst {
		if !p.isNamed(slurmsSrun) {
			continue
		}
		sruns[p.pid] = p
		parent, below := sruns[p.parent]
		for has := below && BeganBefore(parent.pid, before) && !hasOwnJob(parent.pid, words(parent)) && bytes.Equal(words(p), words(parent)); has; p, has = sruns[p.parent] {
			found = append(found, p.identity())
		}
	}
	return found
}

// hasOwnJob reports whether an srun was started outside any job, and so has asked for one. No guard would signal its tasks,
// and only SIGTERM has it end that job.
func hasOwnJob(pid int, words []byte) bool {
	env, err := os.ReadFile(fmt.Sprint("/proc/", pid, "/environ"))
	has := func(name string) bool { return bytes.Contains(append([]byte{0}, env...), []byte("\x00"+name+"=")) }
	return err == nil && !has("SLURM_JOB_ID") && !has("SLURM_JOBID") && !bytes.Contains(words, []byte("\x00--jobid"))
}

// SrunsAmong returns those of some processes, given oldest first, that belong to an srun with a step.
func SrunsAmong(pids []int) (found []int) {
	for _, p := range srunsWithSteps(statsOf(pids), core.Never) {
		found = append(found, p.pid)
	}
	return found
}

// raise returns once none of some sruns can take the signal.
func (s shield) raise(sruns []identity) {
	raised := make(chan struct{}, 1)
	go func() {
		runtime.LockOSThread() // A tracer is a thread.
		for awaited := seize(sruns); ; {
			if len(awaited) == 0 {
				nudge(raised)
			}
			stop := <-s.stops
			delete(awaited, stop.thread)
			stop.resume()
		}
	}()
	select {
	case <-raised:
	case <-time.After(shieldTime):
	}
}

// seize returns the threads that will now stop.
func seize(sruns []identity) map[int]bool {
	seized := map[int]bool{}
	for _, p := range sruns {
		threads, _ := os.ReadDir(fmt.Sprint("/proc/", p.pid, "/task")) // It may have just ended.
		for _, entry := range threads {
			thread, _ := strconv.Atoi(entry.Name())
			if trace(unix.PTRACE_SEIZE, thread, unix.PTRACE_O_TRACESYSGOOD|unix.PTRACE_O_TRACECLONE) && trace(unix.PTRACE_INTERRUPT, thread, 0) {
				seized[thread] = true
			}
		}
	}
	return seized
}

// resume lets a thread go on, with any signal but SIGTERM. Newer versions of srun have a handler, and older ones call sigwait.
func (s tracedStop) resume() {
	const atSyscall = syscall.SIGTRAP | 0x80
	switch signal, event := s.status.StopSignal(), s.status>>16; {
	case event == unix.PTRACE_EVENT_STOP && signal != syscall.SIGTRAP:
		trace(unix.PTRACE_LISTEN, s.thread, 0) // It has been suspended, and stays so until SIGCONT.
	case signal == atSyscall:
		awaitNoSIGTERM(s.thread)
		fallthrough
	case event != 0, signal == syscall.SIGTERM:
		trace(unix.PTRACE_SYSCALL, s.thread, 0)
	default:
		trace(unix.PTRACE_SYSCALL, s.thread, uintptr(signal))
	}
}

// awaitNoSIGTERM takes that signal out of the set for which a thread is about to wait, if it is.
func awaitNoSIGTERM(thread int) {
	call, _ := readProc(fmt.Sprint(thread, "/syscall")) // It may have been killed.
	var number, address uintptr
	if _, err := fmt.Sscan(string(call), &number, &address); err != nil || number != unix.SYS_RT_SIGTIMEDWAIT {
		return
	}
	set := make([]byte, 8)
	if _, err := syscall.PtracePeekData(thread, address, set); err == nil {
		binary.NativeEndian.PutUint64(set, binary.NativeEndian.Uint64(set)&^(1<<(syscall.SIGTERM-1)))
		_, _ = syscall.PtracePokeData(thread, address, set) // As above.
	}
}

func trace(request uintptr, thread int, data uintptr) (done bool) {
	_, _, failure := syscall.Syscall6(unix.SYS_PTRACE, request, uintptr(thread), 0, data, 0, 0)
	return failure == 0
}
