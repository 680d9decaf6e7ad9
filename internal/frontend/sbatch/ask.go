package sbatch

import (
	"cmp"
	"errors"
	"strings"

	"tutti/internal/text/units"
)

// An ask is what one part wants, in Slurm's terms. Zero means "not given".
type ask struct {
	nodes []span
	// least and most bound the number of nodes.
	least, most int64
	// widest is how many the part would take if they were free, if that may be more than it needs.
	widest int64

	tasks, tasksPerNode, cpusPerTask, cpusPerNode int64
	gpus, gpusPerNode, gpusPerTask, cpusPerGPU    int64
	memPerNode, memPerCPU, memPerGPU, storage     int64
	overcommit, exclusive                         bool
	// mayBeSliced is set unless the cluster is known to have only whole machines.
	mayBeSliced bool
	// oneCPU says that a need of one CPU was asked for, and is not just the default.
	oneCPU   bool
	gpuType  string
	exclude  string
	features []string
}

func (r *reader) ask(p part) ask {
	r.keepOne(p, true, "mem", "mem-per-cpu", "mem-per-gpu")
	r.keepOne(p, false, "gres", "gpus-per-node")
	a := ask{
		nodes:        value(r, p, "nodes", parseNodes),
		tasks:        value(r, p, "ntasks", parsePositive),
		tasksPerNode: value(r, p, "ntasks-per-node", parsePositive),
		cpusPerTask:  value(r, p, "cpus-per-task", parsePositive),
		cpusPerNode:  value(r, p, "mincpus", parseCount),
		cpusPerGPU:   value(r, p, "cpus-per-gpu", parsePositive),
		memPerNode:   value(r, p, "mem", parseSize),
		memPerCPU:    value(r, p, "mem-per-cpu", parseSize),
		memPerGPU:    value(r, p, "mem-per-gpu", parseSize),
		storage:      value(r, p, "tmp", parseSize),
		overcommit:   p.has("overcommit"),
		mayBeSliced:  true,
		exclude:      value(r, p, "exclude", r.parseHosts),
	}
	// No memory means all that a machine has.
	a.exclusive = p.has("exclusive") && !r.NotExclusive || p.has("mem") && a.memPerNode == 0
	a.oneCPU = a.tasks == 1 || a.cpusPerTask == 1 || a.cpusPerNode == 1
	a.gpus = r.gpus(p, &a, "gpus", parseGPUs)
	a.gpusPerNode = max(r.gpus(p, &a, "gres", parseGres), r.gpus(p, &a, "gpus-per-node", parseGPUs))
	a.gpusPerTask = max(r.gpus(p, &a, "gpus-per-task", parseGPUs), r.gpus(p, &a, "tres-per-task", a.parseTresPerTask))
	r.sockets(p, &a)
	r.tieTasksToGPUs(p, &a)
	r.bound(p, &a)
	return a
}

// gpus returns the count in an option, and notes its type.
func (r *reader) gpus(p part, a *ask, name string, parse func(string) (gpus, error)) int64 {
	g := value(r, p, name, parse)
	a.gpuType = cmp.Or(a.gpuType, g.kind)
	if g.kind != "" && g.kind != a.gpuType {
		r.reject(p[name], "another option asks for %.40q, and a node has GPUs of one type", a.gpuType)
	}
	return g.count
}

// parseTresPerTask reads "cpu=4,gres/gpu:a100=1". It keeps the CPUs.
func (a *ask) parseTresPerTask(text string) (gpus, error) {
	var gres []string
	for _, item := range list(strings.ReplaceAll(text, "=", ":")) {
		if count, ok := strings.CutPrefix(item, "cpu:"); ok {
			cpus, err := parsePositive(count)
			if err != nil {
				return gpus{}, err
			}
			a.cpusPerTask = max(a.cpusPerTask, cpus)
		} else {
			gres = append(gres, item)
		}
	}
	return parseGres(strings.Join(gres, ","))
}

// parseLayout reads "SOCKETS:CORES:THREADS", in which * stands for any number.
func parseLayout(text string) (layout [3]int64, err error) {
	fields := strings.Split(text, ":")
	if len(fields) > len(layout) {
		return layout, errors.New("give SOCKETS:CORES:THREADS")
	}
	for i, field := range fields {
		if field != "*" && field != "" && err == nil {
			layout[i], err = parsePositive(field)
		}
	}
	return layout, err
}

// sockets turns sockets and cores into CPUs, which are all that a site describes.
func (r *reader) sockets(p part, a *ask) {
	layout := value(r, p, "extra-node-info", parseLayout)
	sockets := cmp.Or(value(r, p, "sockets-per-node", parsePositive), layout[0])
	cores := cmp.Or(value(r, p, "cores-per-socket", parsePositive), layout[1])
	a.cpusPerNode = max(a.cpusPerNode, times(max(sockets, 1), max(cores, 1)))
	for _, name := range []string{"extra-node-info", "sockets-per-node", "cores-per-socket"} {
		if p.has(name) {
			r.warn(p[name].at, "--%s counts only toward the least CPUs of a node: %s", name, noBinding)
		}
	}
	perSocket := r.gpus(p, a, "gpus-per-socket", parseGPUs)
	a.gpusPerNode = max(a.gpusPerNode, times(perSocket, sockets))
	if perSocket > 0 && sockets == 0 {
		r.reject(p["gpus-per-socket"], "it needs --sockets-per-node")
	}
}

// tieTasksToGPUs works out the tasks from the GPUs, or the other way round.
func (r *reader) tieTasksToGPUs(p part, a *ask) {
	switch perGPU := value(r, p, "ntasks-per-gpu", parsePositive); {
	case perGPU == 0:
	case a.gpusPerTask > 0:
		r.reject(p["ntasks-per-gpu"], "it does not go with --gpus-per-task")
	case a.tasks > 0:
		a.gpus = max(a.gpus, ceil(a.tasks, perGPU))
	case a.gpus > 0:
		a.tasks = times(a.gpus, perGPU)
	case a.gpusPerNode > 0:
		a.tasksPerNode = times(a.gpusPerNode, perGPU)
	default:
		a.gpusPerNode = max(ceil(a.tasksPerNode, perGPU), 1)
	}
	if a.gpusPerTask > 0 {
		a.tasks = cmp.Or(a.tasks, ceil(a.gpus, a.gpusPerTask))
		a.gpus = max(a.gpus, times(a.tasks, a.gpusPerTask))
	}
}

// bound narrows the number of nodes as far as it can without knowing them.
func (r *reader) bound(p part, a *ask) {
	if a.nodes == nil {
		a.nodes = []span{{1, maxCount, 1}}
	}
	a.least = a.allowedFrom(1)
	for _, s := range a.nodes {
		a.most = max(a.most, s.last)
	}
	if a.tasks > 0 && a.tasks < a.least {
		r.warn(p["nodes"].at, "--nodes is lowered from %d to %d, as in Slurm, because there are no more tasks", a.least, a.tasks)
		a.nodes, a.least = []span{{a.tasks, a.tasks, 1}}, a.tasks
	}
	if a.gpus > 0 && a.gpus < a.least {
		r.reject(p["nodes"], "the job's %d GPUs cannot be spread over so many nodes; use --gpus-per-node", a.gpus)
	}
	if total := cmp.Or(a.tasks, a.gpus); total > 0 {
		a.most = min(a.most, total)
	}
	if p.has("nodes") && !p.has("use-min-nodes") {
		a.widest = min(a.most, maxCount)
	}
	// A total and an amount for each node settle it between them, and so does having no total.
	settled := a.tasks == 0 && a.gpus == 0
	for _, each := range []struct {
		total, perNode int64
		noun           string
		setting
	}{{a.tasks, a.tasksPerNode, "task", p["ntasks-per-node"]}, {a.gpus, a.gpusPerNode, "GPU", p.first("gres", "gpus-per-node", "gpus-per-socket")}} {
		if each.total == 0 || each.perNode == 0 {
			continue
		}
		need := ceil(each.total, each.perNode)
		a.widest = 0
		a.least, settled = a.allowedFrom(max(a.least, need)), true
		if a.least > a.most {
			r.reject(each.setting, "%s would need %d nodes, which --nodes or --ntasks does not allow", units.Count(int(each.total), each.noun), need)
		}
	}
	if settled {
		a.most = a.least
	}
}
