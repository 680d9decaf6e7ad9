package slurmcli

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"tutti/internal/scheduling/bridge"
	"tutti/internal/scripts/watchdog"
)

// Check says all that would keep the bridge from working. A controller that is only down is
// no reason not to start, since pieces may be running and need their leases.
func (c *Client) Check() error { return asError(c.lacks()) }

func asError(lacks []string) error {
	if lacks != nil {
		return errors.New(strings.Join(lacks, "; "))
	}
	return nil
}

func (c *Client) lacks() (lacks []string) {
	lack := func(format string, args ...any) { lacks = append(lacks, fmt.Sprintf(format, args...)) }
	if os.Geteuid() != 0 && !c.isOperator() {
		lack(`the bridge must run as root, unless the site file gives it rights = "operator" or "user"`)
	}
	lacks = append(lacks, c.lacksFiles("scontrol", "squeue", "sinfo", "sbatch", "scancel", "strigger", "srun")...)
	if info, err := os.Stat(c.Program); err != nil || info.Mode()&1 == 0 {
		lack("%s is not a program that everyone may run: pieces need tutti there on the nodes, and root's reaper on the controller's machine", c.Program)
	}
	if strings.ContainsAny(c.Program+c.Conf+c.Commands, " \t") && !c.isOperator() {
		lack("Slurm's triggers take no path with a space in it, so %q, %q and %q may have none", c.Program, c.Conf, c.Commands)
	}
	if lacks != nil {
		return lacks
	}
	config, err := c.readConfig()
	if err != nil {
		return nil // The bridge's status warns of it.
	}
	lacks = append(lacks, config.unusable...)
	if c.isOperator() {
		if _, err := c.run(c.sbatch(bridge.Pulse, "--test-only", "--time=1")); err != nil && isRefusalOfRoot(err) {
			lack("the account %s has no right to submit a job, and the bridge keeps a held one: give it an association in the partition (%v)", c.operator, err)
		}
		return lacks
	}
	if !config.barsRoot {
		_, err := c.run(c.sbatch(bridge.Pulse, "--test-only", "--time=1"))
		c.refusesRoot.Store(err != nil && isRefusalOfRoot(err))
		c.config = nil
	}
	if _, err := watchdog.Credential(config.slurmUser, nil); err != nil {
		lack("it cannot become SlurmUser, %s, who alone may set triggers: %v", config.slurmUser, err)
	}
	return lacks
}

func (c *Client) lacksFiles(commands ...string) (lacks []string) {
	if _, err := os.ReadFile(c.Conf); err != nil && c.Conf != "" {
		lacks = append(lacks, fmt.Sprint("it cannot read Slurm's configuration: ", err))
	}
	for _, name := range commands {
		if _, err := os.Stat(filepath.Join(c.Commands, name)); err != nil {
			return append(lacks, fmt.Sprintf("Slurm's %s is not in %s: install Slurm's commands, or give their folder as commands in the site file", name, c.Commands))
		}
	}
	return lacks
}

// isRefusalOfRoot tells a lack of rights from a lack of nodes, for which --test-only fails too.
func isRefusalOfRoot(err error) bool {
	return isFinal(err) || says(err, "Invalid user")
}
