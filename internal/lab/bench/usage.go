package bench

import (
	"slices"
	"syscall"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/lab/report"
	"tutti/internal/server/launch"
)

// A reading is what every process had used at one moment.
type reading struct {
	at     time.Time
	site   []launch.Usage
	driver launch.Usage
}

func measure(s *stage) reading {
	r := reading{at: time.Now()}
	for i, f := range s.All {
		for _, u := range s.sites[i].Usage() {
			u.Addr.Group = f.Global(u.Addr.Group)
			r.site = append(r.site, u)
		}
	}
	var own syscall.Rusage
	if syscall.Getrusage(syscall.RUSAGE_SELF, &own) == nil {
		r.driver = launch.Usage{CPU: time.Duration(own.Utime.Nano() + own.Stime.Nano()), PeakMemory: own.Maxrss << 10}
	}
	return r
}

// roles sums what each group's replicas, the agents and the driver have used.
func roles(s *site.Site, atZero, atStop reading) (all []report.Role) {
	add := func(name string, before, after launch.Usage) {
		i := slices.IndexFunc(all, func(r report.Role) bool { return r.Name == name })
		if i < 0 {
			i, all = len(all), append(all, report.Role{Name: name})
		}
		r, used := &all[i], report.Seconds(after.CPU.Seconds())
		r.Processes, r.CPU, r.BusiestCPU = r.Processes+1, r.CPU+used, max(r.BusiestCPU, used)
		cores := float64(after.CPU-before.CPU) / float64(max(1, atStop.at.Sub(atZero.at)))
		r.Cores, r.BusiestCores, r.PeakMemory = r.Cores+cores, max(r.BusiestCores, cores), max(r.PeakMemory, after.PeakMemory)
	}
	for i, u := range atStop.site {
		if u.Addr.Agent == 0 {
			add(s.GroupName(u.Addr.Group)+" replica", atZero.site[i], u)
		}
	}
	for i, u := range atStop.site {
		if u.Addr.Agent != 0 {
			add("agent", atZero.site[i], u)
		}
	}
	add("driver", atZero.driver, atStop.driver)
	return all
}
