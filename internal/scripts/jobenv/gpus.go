package jobenv

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// deviceLists are the variables in which Slurm lists a process's GPUs, for each maker's library.
var deviceLists = []string{"CUDA_VISIBLE_DEVICES", "ROCR_VISIBLE_DEVICES", "GPU_DEVICE_ORDINAL", "ZE_AFFINITY_MASK"}

// otherLists have GPUs' numbers too.
var otherLists = []string{"HIP_VISIBLE_DEVICES", "NVIDIA_VISIBLE_DEVICES", "SLURM_JOB_GPUS"}

// PicksGPUs matches the entries that choose among one machine's GPUs, and so mean nothing on another.
func PicksGPUs(entry string) bool {
	name, _, _ := strings.Cut(entry, "=")
	return slices.Contains(deviceLists, name) || slices.Contains(otherLists, name)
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

// A GPURange is a node's GPUs, among those that its processes can open. Only a slice's may begin after 0.
type GPURange struct{ First, Count int }

// MoveGPUs returns what must change in the environment of one node, for another. A list
// of all its GPUs becomes that of all there, and the user's own choice becomes the same choice there.
func MoveGPUs(env []string, from, to GPURange) (changes []string) {
	for _, name := range slices.Concat(deviceLists, otherLists) {
		list, before := Value(env, name), ""
		if name == "ROCR_VISIBLE_DEVICES" { // AMD's libraries count the other lists' numbers among those that this leaves.
			list, before = strings.TrimPrefix(list, allGPUs(from.First)+","), strings.TrimPrefix(allGPUs(to.First)+",", ",")
		}
		moved, fits := from.move(list, to)
		if !fits { // A user counts any slice's from 0.
			moved, fits = GPURange{0, from.Count}.move(list, to)
		}
		if fits && list != "" && before+moved != Value(env, name) {
			changes = append(changes, name+"="+before+moved)
		}
	}
	if Count(env, "SLURM_GPUS_ON_NODE") > to.Count {
		changes = append(changes, fmt.Sprint("SLURM_GPUS_ON_NODE=", to.Count))
	}
	return changes
}

// move reports whether a list has only this range's numbers.
func (r GPURange) move(list string, to GPURange) (moved string, fits bool) {
	if list == someGPUs(r.First, r.Count) {
		return someGPUs(to.First, to.Count), true
	}
	words := strings.Split(list, ",")
	for i, word := range words {
		n, err := strconv.Atoi(word)
		if err != nil || n < r.First || n >= r.First+r.Count {
			return "", false
		}
		words[i] = strconv.Itoa(n - r.First + to.First)
	}
	return strings.Join(words, ","), true
}
