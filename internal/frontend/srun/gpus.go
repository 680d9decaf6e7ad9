package srun

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/pflag"

	"tutti/internal/frontend/sbatch"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// mostGPUs bounds a count, far above what any node has.
const mostGPUs = 1 << 20

func defineGPUs(flags *pflag.FlagSet, w *words) {
	g := &w.GPUs
	into := func(n *int, read func(string) (int64, error)) func(string) error {
		return func(text string) error {
			count, err := read(text)
			*n, g.None = int(min(count, mostGPUs)), count == 0
			return err
		}
	}
	flags.FuncP("gpus", "G", "the `number` of GPUs in all", into(&g.Total, sbatch.CountGPUs))
	flags.Func("gpus-per-node", "the `number` of GPUs that each node's tasks share", into(&g.PerNode, sbatch.CountGPUs))
	flags.Func("gres", "the same, as `gpu:N`, or none", into(&g.PerNode, sbatch.CountGres))
	flags.Func("gpus-per-task", "the `number` of GPUs that each task has to itself", into(&g.PerTask, sbatch.CountGPUs))
	flags.Var(count{&g.TasksPer}, "ntasks-per-gpu", "the `number` of tasks that share each GPU")
	flags.StringVar(&w.gpuBind, "gpu-bind", "", "the `rule` for each task's GPUs: none, per_task:N, single:N, map_gpu:LIST or mask_gpu:LIST")
	flags.Func("tres-per-task", "", func(text string) error {
		cpus, gpus, err := sbatch.CountPerTask(text)
		w.CPUsPerTask, g.PerTask = cmp.Or(int(min(cpus, mostGPUs)), w.CPUsPerTask), cmp.Or(int(min(gpus, mostGPUs)), g.PerTask)
		return err
	})
}

// readGPUs works out what follows from the options.
func (w *words) readGPUs() error {
	g := &w.GPUs
	if g.PerTask > 0 && g.TasksPer > 0 {
		return errors.New("--ntasks-per-gpu does not go with --gpus-per-task")
	}
	g.None = g.None && !g.Asks()
	if w.Tasks+w.PerNode == 0 && g.PerTask+g.TasksPer > 0 {
		tasksFor := func(gpus int) int { return min(gpus*max(1, g.TasksPer)/max(1, g.PerTask), mostGPUs) }
		w.Tasks = tasksFor(g.Total)
		if w.Tasks == 0 {
			w.PerNode = tasksFor(g.PerNode)
		}
	}
	return w.readBinding(w.gpuBind)
}

// inheritGPUs takes from the job how its GPUs go to tasks, unless the command line says.
func (w *words) inheritGPUs(env []string) error {
	if g := &w.GPUs; !g.Asks() && !g.None && g.OnNode > 0 {
		perTask, _ := sbatch.CountGPUs(cmp.Or(jobenv.Value(env, "SLURM_GPUS_PER_TASK"), "0")) // Sbatch has read it.
		g.PerTask, g.TasksPer = int(min(perTask, mostGPUs)), jobenv.Count(env, "SLURM_NTASKS_PER_GPU")
	}
	return w.readBinding(cmp.Or(w.gpuBind, jobenv.Value(env, "SLURM_GPU_BIND")))
}

func (w *words) readBinding(text string) (err error) {
	rule, value, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(text, "verbose"), ","), ":")
	n := 0
	switch g := &w.GPUs; rule {
	case "":
	case "closest":
		w.warn("--gpu-bind=closest is ignored: tasks are not bound to CPUs, so no GPU is closest")
	case "none":
		g.Bind = func(devices []int32, _ int) []int32 { return devices }
	case "per_task":
		err = count{&n}.Set(value)
		g.Bind = step.BindEach(n)
	case "single":
		err = count{&n}.Set(value)
		g.Bind = step.BindShared(n)
	case "map_gpu", "mask_gpu":
		g.Bind, err = bindListed(value, rule == "mask_gpu")
	default:
		err = errors.New("give none, per_task:N, single:N, map_gpu:LIST or mask_gpu:LIST")
	}
	if err != nil {
		return fmt.Errorf("--gpu-bind=%.40q: %w", text, err)
	}
	return nil
}

// bindListed reads a device's position, or a mask of positions, for each task of a node in turn.
// "0*2,1" repeats the first. Positions past the step's last device go round to its first.
func bindListed(list string, masks bool) (func([]int32, int) []int32, error) {
	var chosen []uint64
	for item := range strings.SplitSeq(list, ",") {
		item, times, repeated := strings.Cut(item, "*")
		n := 1
		mask, err := strconv.ParseUint(strings.TrimPrefix(item, "0x"), 16, 64)
		if !masks {
			mask, err = strconv.ParseUint(item, 0, 6)
			mask = 1 << mask
		}
		if err != nil || mask == 0 || repeated && (count{&n}).Set(times) != nil {
			return nil, fmt.Errorf("%.20q does not name a GPU", item)
		}
		chosen = append(chosen, slices.Repeat([]uint64{mask}, min(n, step.MaxPerAgent-len(chosen)))...)
	}
	return func(devices []int32, local int) (own []int32) {
		for position := range 64 {
			if device := devices[position%len(devices)]; chosen[local%len(chosen)]>>position&1 == 1 && !slices.Contains(own, device) {
				own = append(own, device)
			}
		}
		return own
	}, nil
}
