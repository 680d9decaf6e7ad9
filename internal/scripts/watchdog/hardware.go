package watchdog

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/units"
)

// A thread is one CPU. Its core is known by the first CPU on that.
type thread struct{ cpu, socket, core int }

// readThreads describes the CPUs that a file lists.
func readThreads(dir, list string) (threads []thread, _ error) {
	cpus, err := readNumbers(list)
	for _, cpu := range cpus {
		socket, noSocket := readNumbers(fmt.Sprintf("%s/cpu%d/topology/package_cpus_list", dir, cpu))
		core, noCore := readNumbers(fmt.Sprintf("%s/cpu%d/topology/core_cpus_list", dir, cpu))
		if err := cmp.Or(noSocket, noCore); err != nil {
			return nil, err
		}
		threads = append(threads, thread{cpu, socket[0], core[0]})
	}
	return threads, err
}

// readNumbers reads a list such as 0-3,8. It has at least one.
func readNumbers(path string) (numbers []int, _ error) {
	text, err := os.ReadFile(path)
	words, badList := hostlist.Expand("[" + strings.TrimSpace(string(text)) + "]")
	for _, word := range words {
		n, _ := strconv.Atoi(word) // It has only digits.
		numbers = append(numbers, n)
	}
	return numbers, cmp.Or(err, badList)
}

// cpusOf gives each slice an equal run of neighbouring cores. Where that has more CPUs than the
// site file says, the slice takes one of each core before a second, and the rest are left to the system.
func cpusOf(own *wire.Slices, threads []thread) (cpus []int, _ error) {
	run := len(threads) / int(own.All)
	if run < int(own.Cpus) {
		return nil, fmt.Errorf("it has %s, and the site file says %d", units.Count(len(threads), "CPU"), own.All*own.Cpus)
	}
	slices.SortFunc(threads, func(a, b thread) int { return cmp.Or(a.socket-b.socket, a.core-b.core, a.cpu-b.cpu) })
	for _, number := range own.Numbers {
		near := slices.Clone(threads[int(number-1)*run:][:run])
		slices.SortStableFunc(near, func(a, b thread) int { return (a.cpu - a.core) - (b.cpu - b.core) })
		for _, t := range near[:own.Cpus] {
			cpus = append(cpus, t.cpu)
		}
	}
	return cpus, nil
}

// A device is the numbers of a GPU's file.
type device struct{ major, minor int64 }

// The kernel has fixed these for NVIDIA's GPUs, and for the render nodes of the other makers'.
const nvidiaMajor, renderMajor = 195, 226

// findGPUs returns those that have files, in order.
func findGPUs(dev string) (gpus []device) {
	for _, maker := range []struct {
		dir, prefix string
		major       int64
	}{{dev, "nvidia", nvidiaMajor}, {dev + "/dri", "renderD", renderMajor}} {
		entries, _ := os.ReadDir(maker.dir) // A machine may have no such folder.
		for _, entry := range entries {
			rest, named := strings.CutPrefix(entry.Name(), maker.prefix)
			if minor, err := strconv.ParseInt(rest, 10, 64); named && err == nil {
				gpus = append(gpus, device{maker.major, minor})
			}
		}
		if gpus != nil {
			break
		}
	}
	slices.SortFunc(gpus, func(a, b device) int { return cmp.Compare(a.minor, b.minor) })
	return gpus
}

// othersGPUs returns those of a machine that are not in some slices. With one missing, nothing says whose the rest are.
func othersGPUs(own *wire.Slices, gpus []device) (others []device, _ error) {
	all := int(own.All * own.Gpus)
	switch {
	case all == 0:
		return nil, nil
	case gpus == nil: // NVIDIA's driver makes its files when they are first needed.
		for minor := range int64(all) {
			gpus = append(gpus, device{nvidiaMajor, minor})
		}
	case len(gpus) != all:
		return nil, fmt.Errorf("it has %s in /dev, and the site file says %d", units.Count(len(gpus), "GPU"), all)
	}
	for i, gpu := range gpus {
		if !slices.Contains(own.Numbers, int32(i)/own.Gpus+1) {
			others = append(others, gpu)
		}
	}
	return others, nil
}
