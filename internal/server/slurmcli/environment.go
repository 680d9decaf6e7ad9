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

// ownPartition returns the bridge's, or "" for Slurm's default.
func (c *Client) ownPartition() string {
	if c.login == nil || c.Partition != "" {
		return c.Partition
	}
	account, _ := c.login.Account() // The next command fails too.
	return account.Partition
}

// ProfilesPartition returns the first that the account's profile names, or "".
func ProfilesPartition() string {
	first, _, _ := strings.Cut(os.Getenv(partitionName), ",")
	return first
}
