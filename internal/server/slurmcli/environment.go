package slurmcli

import (
	"os"
	"slices"
	"strings"

	"tutti/internal/scripts/batchjob"
)

// partitionName is the variable by which a profile chooses a partition.
const partitionName = "SBATCH_PARTITION"

var (
	// Variables that begin so change what Slurm's commands do, as SQUEUE_STATES and SBATCH_ARRAY_INX would.
	optionPrefixes = []string{"SBATCH_", "SQUEUE_", "SINFO_", "SCANCEL_", "SCONTROL_", "SACCTMGR_", "SLURM_"}
	// keptOptions only say where a job runs, who pays for it, and how Slurm is reached.
	keptOptions = []string{
		"SBATCH_ACCOUNT", "SBATCH_QOS", partitionName, "SBATCH_WCKEY", "SBATCH_CONSTRAINT", "SBATCH_RESERVATION", "SLURM_CONF_SERVER", "SLURM_JWT",
	}
)

// profileVariables returns what a login node's commands get of this process's, which are those of the account's profile.
func profileVariables() []string {
	return slices.DeleteFunc(os.Environ(), func(entry string) bool {
		name, _, _ := strings.Cut(entry, "=")
		return !slices.Contains(keptOptions, name) && slices.ContainsFunc(optionPrefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	})
}

// environment returns a command's. A job inherits sbatch's.
func (c *Client) environment(command string) []string {
	env := []string{"PATH=" + batchjob.PlainPath}
	if c.profile != nil {
		env = batchjob.Lend(c.profile)
	}
	if c.Conf != "" {
		env = append(env, "SLURM_CONF="+c.Conf)
	}
	if command != "sbatch" {
		env = append(env, "TZ=UTC", "SLURM_TIME_FORMAT=%s")
	}
	return env
}

// ownPartition returns the bridge's, or "" for Slurm's default. Of several that a profile names, that is the default or else the first.
func (c *Client) ownPartition(partitions string) string {
	if c.login == nil || c.Partition != "" {
		return c.Partition
	}
	account, _ := c.login.Account() // The next command fails too.
	named := strings.Split(account.Partitions, ",")
	for line := range strings.Lines(partitions) {
		if r := pairs(line); r["Default"] == "YES" && slices.Contains(named, r["PartitionName"]) {
			return ""
		}
	}
	return named[0]
}

// ProfilesPartitions returns the list that the account's profile gives sbatch, or "".
func ProfilesPartitions() string { return os.Getenv(partitionName) }
