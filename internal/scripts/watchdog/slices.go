package watchdog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/moby/sys/userns"
	"github.com/opencontainers/cgroups"
	_ "github.com/opencontainers/cgroups/devices" // It enforces the rules on devices.
	rules "github.com/opencontainers/cgroups/devices/config"
	"github.com/opencontainers/cgroups/fs2"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// A share of slices has one control group, with the cores, memory and GPUs of them all. Its launcher sets
// those before it becomes the owner, and starts nothing if it cannot.

// aboveSlices is the group that slicesUnit keeps for them.
const (
	slicesUnit         = "tutti-slices.service"
	aboveSlices cgroup = "/sys/fs/cgroup/system.slice/" + slicesUnit
)

var errUnconfined = errors.New("its machine cannot confine a script to a slice")

// UseSlices follows UseCgroups. It says why no script can run in an agent's slices, if it has any.
func (s *Scripts) UseSlices(cluster *site.Cluster, number int) (unconfined string) {
	if !cluster.HasSlices() {
		return ""
	}
	s.removeUnrecorded(aboveSlices)
	s.slices = map[string]*wire.Slices{}
	removed := cluster.RemovedNodes()
	for node, name := range cluster.NodesOf(number) {
		own := agent.SlicesAmong(cluster, number, int32(node))
		if own == nil || removed[node] != "" {
			continue
		}
		if s.slices[name] = own; len(s.slices) > 1 {
			continue
		}
		if _, err := resourcesOf(own); err != nil {
			unconfined = err.Error()
		}
	}
	return unconfined
}

// above returns the group below which an order's is made.
func (s *Scripts) above(order *wire.StartShare) cgroup {
	if order.Setting.GetSlices() != nil {
		return aboveSlices
	}
	return s.cgroup
}

// enterGroup moves this process into a script's group, and confines that to any slices.
func enterGroup(spec *rows.WatchdogSpec) error {
	resources, err := planConfinement(spec.Order)
	if err != nil {
		return err
	}
	if err := cgroup(spec.Cgroup).join(); err != nil || resources == nil {
		return err
	}
	group, err := fs2.NewManager(&cgroups.Cgroup{}, spec.Cgroup)
	if err = cmp.Or(err, cgroups.WriteFile(string(aboveSlices), "cgroup.subtree_control", "+cpuset +memory")); err == nil {
		err = group.Set(resources)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errUnconfined, rootCause(err))
	}
	return nil
}

// planConfinement returns nil for an order on whole machines.
func planConfinement(order *wire.StartShare) (resources *cgroups.Resources, err error) {
	if own := order.Setting.GetSlices(); own != nil {
		if resources, err = resourcesOf(own); err != nil {
			err = fmt.Errorf("%w: %w", errUnconfined, err)
		}
	}
	return resources, err
}

func resourcesOf(own *wire.Slices) (*cgroups.Resources, error) {
	controllers, _ := os.ReadFile(aboveSlices.file("cgroup.controllers")) // A missing group has none.
	switch {
	case !aboveSlices.delegated():
		return nil, errors.New("that needs cgroup v2, root and " + slicesUnit)
	case !strings.Contains(string(controllers), "cpuset") || !strings.Contains(string(controllers), "memory"):
		return nil, errors.New(slicesUnit + " lacks the cpuset or the memory controller")
	case own.SharedAgent:
		return nil, errors.New("its agent stands for several machines")
	case own.Gpus > 0 && userns.RunningInUserNS():
		return nil, errors.New("no GPU can be hidden within a user namespace")
	}
	threads, noThreads := readThreads("/sys/devices/system/cpu", aboveSlices.file("cpuset.cpus.effective"))
	cpus, fewCPUs := cpusOf(own, threads)
	hidden, wrongGPUs := othersGPUs(own, findGPUs("/dev"))
	if err := cmp.Or(noThreads, fewCPUs, wrongGPUs); err != nil {
		return nil, err
	}
	memory := own.Memory * int64(len(own.Numbers))
	// MemorySwap counts both, so this allows no swap.
	resources := &cgroups.Resources{Memory: memory, MemorySwap: memory, Devices: hiding(hidden), SkipDevices: hidden == nil}
	for _, cpu := range cpus {
		resources.CpusetCpus += strconv.Itoa(cpu) + ","
	}
	return resources, nil
}

// hiding forbids opening some devices. Their files may still be made, since a driver makes them all within the first job that uses one.
func hiding(hidden []device) []*rules.Rule {
	all := []*rules.Rule{{Type: rules.WildcardDevice, Major: rules.Wildcard, Minor: rules.Wildcard, Permissions: "rwm", Allow: true}}
	for _, d := range hidden {
		all = append(all, &rules.Rule{Type: rules.CharDevice, Major: d.major, Minor: d.minor, Permissions: "rw"})
	}
	return all
}
