package slurm

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"tutti/internal/text/hostlist"
)

// showNodes takes a machine's name for all of its slices.
func (c *command) showNodes(ctx context.Context, s *scope, lists list, oneLine bool) error {
	wanted, err := hostSet(lists)
	if err != nil {
		return err
	}
	nodes, _, err := c.partitions(ctx, s)
	if err != nil {
		return err
	}
	w, missing := &records{oneLine: oneLine}, maps.Clone(wanted)
	for _, n := range nodes {
		if machine := n.machine(); wanted == nil || wanted[n.name] || wanted[machine] {
			delete(missing, n.name)
			delete(missing, machine)
			(&group{node: n}).record(w)
		}
	}
	c.output = append(c.output, w.text)
	if len(missing) > 0 {
		return errors.New("Node " + hostlist.Compress(slices.SortedFunc(maps.Keys(missing), compareNames)) + " not found")
	}
	return nil
}

func (g *group) record(w *records) {
	machine, has := g.machine(), g.Attributes
	cpus, megabytes := strconv.Itoa(g.cpus()), fmt.Sprint(has.GetMemory()/mebibyte)
	all := fmt.Sprintf("cpu=%s,mem=%s", cpus, memory(has.GetMemory(), ""))
	if has.GetGpus() > 0 {
		all += fmt.Sprint(",gres/gpu=", has.Gpus)
	}
	used := func(amount, none string) string {
		if g.Busy {
			return amount
		}
		return none
	}
	w.line("NodeName", g.name, "CoresPerSocket", cpus)
	w.line("CPUAlloc", used(cpus, "0"), "CPUEfctv", cpus, "CPUTot", cpus, "CPULoad", "N/A")
	w.line("AvailableFeatures", g.features())
	w.line("ActiveFeatures", g.features())
	w.line("Gres", g.gpus(true))
	w.line("NodeAddr", machine, "NodeHostName", machine)
	w.line("RealMemory", megabytes, "AllocMem", used(megabytes, "0"), "FreeMem", "N/A", "Sockets", "1", "Boards", "1")
	w.line("State", g.stateAndFlags(), "ThreadsPerCore", "1", "TmpDisk", fmt.Sprint(has.GetStorage()/mebibyte), "Weight", "1", "Owner", "N/A", "MCS_label", "N/A")
	w.line("Partitions", g.cluster)
	w.line("CfgTRES", all)
	w.line("AllocTRES", used(all, ""))
	if g.Drained || g.Down && !g.Unknown {
		w.line("Reason", asValue(g.reason()))
	}
	w.end()
}

func (n node) stateAndFlags() string {
	text := "IDLE"
	switch {
	case n.Unknown:
		text = "UNKNOWN"
	case n.Down:
		text = "DOWN"
	case n.Busy:
		text = "ALLOCATED"
	}
	if n.Drained {
		text += "+DRAIN"
	}
	if n.Window != "" {
		text += "+MAINTENANCE"
	}
	if n.Down && !n.Unknown {
		text += "+NOT_RESPONDING"
	}
	return text
}
