package launch

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"tutti/internal/scheduling/agent"
	"tutti/internal/server/daemon"
)

// hookedFaults holds the faults in force that need a process's cooperation. They
// outlast its restarts.
type hookedFaults []*daemon.Faults

// faults adds them up.
func (h hookedFaults) faults() daemon.Faults {
	sum := daemon.Faults{Sick: map[agent.Ailment][]string{}}
	down := map[string]bool{}
	for _, f := range h {
		sum.Skew += f.Skew
		sum.Boots += f.Boots
		sum.Simulated, sum.NoArbiters = sum.Simulated || f.Simulated, sum.NoArbiters || f.NoArbiters
		sum.Islands = append(sum.Islands, f.Islands...)
		sum.Prologs = append(sum.Prologs, f.Prologs...)
		for how, nodes := range f.Sick {
			sum.Sick[how] = append(sum.Sick[how], nodes...)
		}
		for _, node := range f.Down {
			down[node] = true
		}
	}
	sum.Down = slices.Sorted(maps.Keys(down))
	return sum
}

// hook puts a fault in force, or with on unset ends it.
func (p *process) hook(fault *daemon.Faults, on bool) error {
	if !p.site.options.Test {
		return errors.New("this fault needs a site that was started for a test")
	}
	p.hooked = slices.DeleteFunc(p.hooked, func(f *daemon.Faults) bool { return f == fault })
	if on {
		p.hooked = append(p.hooked, fault)
	}
	if p.host != nil {
		return p.host.update(p)
	}
	if !p.running() {
		return nil
	}
	p.life.hooks.send(p.hooked.faults())
	if p.pauses > 0 {
		return nil
	}
	if err := p.life.hooks.await(); err != nil {
		return fmt.Errorf("%s did not confirm a fault: %w", p.folder.Name(), err)
	}
	return nil
}

// A hookPipe is the launcher's end of a process's standard input and output.
type hookPipe struct {
	file        *os.File
	unconfirmed int64
}

// attachHooks returns the pipe, and the other end to close once cmd has started.
func attachHooks(cmd *exec.Cmd) (*hookPipe, io.Closer, error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, nil, err
	}
	theirs := os.NewFile(uintptr(pair[1]), "hooks")
	cmd.Stdin, cmd.Stdout = theirs, theirs
	return &hookPipe{file: os.NewFile(uintptr(pair[0]), "hooks")}, theirs, nil
}

// send leaves errors to await and to Site.Crashes.
func (h *hookPipe) send(order any) {
	_ = h.file.SetDeadline(time.Now().Add(30 * time.Second))
	_ = json.NewEncoder(h.file).Encode(order)
	h.unconfirmed++
}

func (h *hookPipe) await() error {
	n, err := io.CopyN(io.Discard, h.file, h.unconfirmed)
	h.unconfirmed -= n
	return err
}

func (h *hookPipe) close() {
	if h != nil {
		h.file.Close()
	}
}
