package sbatch

import "tutti/internal/text/units"

// reportUnmet names each option whose number a part does not get, because others contradict it or
// leave it nothing to count. Slurm refuses nearly all such mixes.
func (r *reader) reportUnmet(p part, o placement) {
	if r.err != nil {
		return
	}
	gives := func(name string, asked, given int64, noun, where string) {
		if asked != 0 && asked != given {
			r.warn(p[name].at, "%s does not agree with the other options, which give %s %s", p[name], units.Count(int(given), noun), where)
		}
	}
	perNode, total := int64(o.Gpus), max(o.gpus, times(o.gpusPerNode, int64(o.Nodes)))
	gives("gres", value(r, p, "gres", parseGres).count, perNode, "GPU", "on each node")
	gives("gpus-per-node", value(r, p, "gpus-per-node", parseGPUs).count, perNode, "GPU", "on each node")
	gives("gpus", value(r, p, "gpus", parseGPUs).count, total, "GPU", "in all")
	gives("ntasks-per-node", value(r, p, "ntasks-per-node", parsePositive), o.tasksPerNode, "task", "on each node")
	for _, name := range []string{"cpus-per-gpu", "mem-per-gpu"} {
		if p.has(name) && perNode == 0 {
			r.warn(p[name].at, "%s is ignored, because the job asks for no GPUs", p[name])
		}
	}
}
