package jobenv

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// deviceLists are the variables in which Slurm lists a process's GPUs, for each maker's library.
var deviceLists = []string{"CUDA_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES", "GPU_DEVICE_ORDINAL", "ZE_AFFINITY_MASK"}

// PicksGPUs matches the entries that choose among one machine's GPUs, and so mean nothing on another.
func PicksGPUs(entry string) bool {
	name, _, _ := strings.Cut(entry, "=")
	return slices.Contains(deviceLists, name) || name == "HIP_VISIBLE_DEVICES" || name == "NVIDIA_VISIBLE_DEVICES" || name == "SLURM_JOB_GPUS"
}

func allGPUs(count int) string { return someGPUs(0, count) }

func someGPUs(first, count int) string {
	devices := make([]string, count)
	for i := range devices {
		devices[i] = strconv.Itoa(first + i)
	}
	return strings.Join(devices, ",")
}

// ofGPUs gives a script all the GPUs of its node. Given has what was asked for at submission.
func ofGPUs(first, count int, given []string) []string {
	if count == 0 {
		return nil
	}
	list := someGPUs(first, count)
	env := []string{"SLURM_JOB_GPUS=" + list}
	for _, name := range deviceLists {
		env = append(env, name+"="+list)
	}
	if Count(given, "SLURM_GPUS_ON_NODE") == 0 {
		env = append(env, fmt.Sprint("SLURM_GPUS_ON_NODE=", count))
	}
	return env
}

// MoveGPUs returns what must change in the environment of a node with so many GPUs, for one with
// another number. A list of them all becomes that of all there, and the user's own choice stands.
// On a slice, those count from first.
func MoveGPUs(env []string, from, first, to int) (changes []string) {
	for _, name := range append(slices.Clip(deviceLists), "SLURM_JOB_GPUS") {
		switch {
		case from == 0 || Value(env, name) != allGPUs(from):
		case name == "ROCR_VISIBLE_DEVICES": // AMD's libraries count the other lists' numbers among those that this leaves.
			changes = append(changes, name+"="+allGPUs(first+to))
		default:
			changes = append(changes, name+"="+someGPUs(first, to))
		}
	}
	if Count(env, "SLURM_GPUS_ON_NODE") > to {
		changes = append(changes, fmt.Sprint("SLURM_GPUS_ON_NODE=", to))
	}
	return changes
}
