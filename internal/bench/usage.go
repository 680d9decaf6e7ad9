package bench

import (
	"slices"
	"syscall"
	"time"

	"tutti/internal/launch"
	"tutti/internal/report"
)

// roles sums what each group's replicas, the agents and the driver have used.
func roles(s *launch.Site) (all []report.Role) {
	add := func(name string, cpu time.Duration, peak int64) {
		i := slices.IndexFunc(all, func(r report.Role) bool { return r.Name == name })
		if i < 0 {
			i, all = len(all), append(all, report.Role{Name: name})
		}
		r, used := &all[i], report.Seconds(cpu.Seconds())
		r.Processes, r.CPU, r.BusiestCPU, r.PeakMemory = r.Processes+1, r.CPU+used, max(r.BusiestCPU, used), max(r.PeakMemory, peak)
	}
	usage := s.Usage()
	for _, u := range usage {
		if u.Addr.Agent == 0 {
			add(s.Config.GroupName(u.Addr.Group)+" replica", u.CPU, u.PeakMemory)
		}
	}
	for _, u := range usage {
		if u.Addr.Agent != 0 {
			add("agent", u.CPU, u.PeakMemory)
		}
	}
	var own syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &own) == nil {
		add("driver", time.Duration(own.Utime.Nano()+own.Stime.Nano()), own.Maxrss<<10)
	}
	return all
}
