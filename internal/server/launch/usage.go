package launch

import (
	"time"

	"github.com/prometheus/procfs"

	"tutti/internal/contract/core"
)

// Usage is what one process has used, over all its lives.
type Usage struct {
	Addr core.Addr
	Name string
	// PID is 0 while the process is not running.
	PID int
	CPU time.Duration
	// Memory and PeakMemory are resident bytes.
	Memory, PeakMemory int64
}

// Usage measures every process, and names one that agents share by the first of them.
// It works after Down too.
func (s *Site) Usage() []Usage {
	var all []Usage
	for _, addr := range s.Addrs() {
		p := s.processes[addr]
		if p.host != nil && p.host.addr != addr {
			continue
		} else if p.host != nil {
			p = p.host.process
		}
		p.mu.Lock()
		all = append(all, p.usage())
		p.mu.Unlock()
	}
	return all
}

func (p *process) usage() Usage {
	u := Usage{Addr: p.addr, Name: p.folder.Name(), CPU: p.past.CPU, PeakMemory: p.past.PeakMemory}
	if !p.running() {
		return u
	}
	// These fail only if the process has just crashed, which Crashes reports.
	proc, err := procfs.NewProc(p.life.cmd.Process.Pid)
	if err != nil {
		return u
	}
	u.PID = proc.PID
	if stat, err := proc.Stat(); err == nil {
		u.CPU += core.DurationOf(stat.CPUTime())
	}
	if status, err := proc.NewStatus(); err == nil {
		u.Memory, u.PeakMemory = int64(status.VmRSS), max(u.PeakMemory, int64(status.VmHWM))
	}
	return u
}
