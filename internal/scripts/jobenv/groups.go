package jobenv

import (
	"fmt"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

const groupMark = jobspec.GroupMark

// InGroup turns an entry, or a name, into the one that says the same of a hetjob's group.
func InGroup(entry string, group int) string {
	name, _, _ := strings.Cut(entry, "=")
	return fmt.Sprint(name, groupMark, group, entry[len(name):])
}

// ofGroups describes the pieces of a workflow. Only a hetjob is told the others' nodes.
func ofGroups(order *wire.StartShare, given []string) []string {
	task := order.Task
	if len(task.Sizes) == 0 {
		return nil
	}
	env := []string{fmt.Sprint("SLURM_HET_SIZE=", len(task.Sizes)), InGroup("SLURM_JOB_NODELIST="+ownNodes(order), int(task.Piece))}
	add := func(group int, entries ...string) {
		for _, entry := range entries {
			env = append(env, InGroup(entry, group))
		}
	}
	for group, size := range task.Sizes {
		add(group, fmt.Sprint("SLURM_JOB_NUM_NODES=", size), fmt.Sprint("SLURM_JOB_ID=", order.Job, groupSuffix(group)))
		if Value(given, fmt.Sprint("SLURM_JOB_NAME", groupMark, group)) == "" {
			add(group, "SLURM_JOB_NAME="+task.Name)
		}
		if task.Account != "" {
			add(group, "SLURM_JOB_ACCOUNT="+task.Account)
		}
	}
	for group, nodes := range jobspec.Groups(order) {
		add(group, "SLURM_JOB_NODELIST="+hostlist.Naming(nodes.WithSlices).ForScript(nodes.Names))
		add(group, ofCPUs(nodes.Cpus, func(name string) int { return Count(given, fmt.Sprint(name, groupMark, group)) })...)
	}
	return env
}

// groupSuffix makes a piece's id of its job's. As in Slurm, only the first has the id of the whole job.
func groupSuffix(group int) string {
	if group == 0 {
		return ""
	}
	return fmt.Sprint("+", group)
}

// packNames repeats what an environment says of groups, under the older names that Slurm still sets.
func packNames(env []string) (older []string) {
	renamer := strings.NewReplacer(groupMark, "_PACK_GROUP_", "SLURM_HET_SIZE", "SLURM_PACK_SIZE")
	for _, entry := range env {
		name, value, _ := strings.Cut(entry, "=")
		if renamed := renamer.Replace(name); renamed != name && strings.HasPrefix(name, "SLURM_") {
			older = append(older, renamed+"="+value)
		}
	}
	return older
}
