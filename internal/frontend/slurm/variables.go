package slurm

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// variables gives, for each command, the option that each of its variables stands for. One whose
// option the command lacks is refused. Those that could make no difference here are left out.
var variables = map[string]map[string]string{
	"scancel": {
		"SCANCEL_ACCOUNT": "account", "SCANCEL_BATCH": "batch", "SCANCEL_FULL": "full", "SCANCEL_INTERACTIVE": "interactive",
		"SCANCEL_NAME": "name", "SCANCEL_PARTITION": "partition", "SCANCEL_QOS": "qos", "SCANCEL_STATE": "state",
		"SCANCEL_USER": "user", "SCANCEL_VERBOSE": "verbose", "SCANCEL_WCKEY": "wckey",
	},
	"squeue": {
		"SQUEUE_ACCOUNT": "account", "SQUEUE_ARRAY": "array", "SQUEUE_LICENSES": "licenses", "SQUEUE_NAMES": "name",
		"SQUEUE_PARTITION": "partition", "SQUEUE_PRIORITY": "priority", "SQUEUE_QOS": "qos", "SQUEUE_SORT": "sort",
		"SQUEUE_STATES": "states", "SQUEUE_USERS": "user",
	},
	"sinfo": {"SINFO_PARTITION": "partition", "SINFO_SORT": "sort"},
}

// preset sets options from the environment, before the command line overrides them.
func (c *command) preset() error {
	for _, name := range slices.Sorted(maps.Keys(variables[c.name])) {
		option := variables[c.name][name]
		value, set := os.LookupEnv(name)
		// An empty filter may be a slip, and must not widen what scancel ends. In a listing it is no filter.
		if !set || value == "" && c.name != "scancel" && option != "array" {
			continue
		}
		flag := c.flags.Lookup(option)
		switch off := strings.EqualFold(value, "false") || strings.EqualFold(value, "f"); {
		case flag == nil && option == "interactive" && off:
			continue
		case flag == nil:
			return fmt.Errorf("%s is set, and this %s has no --%s", name, c.name, option)
		case flag.Value.Type() == "bool" && c.name != "scancel":
			value = "true"
		case flag.Value.Type() == "bool":
			value = strings.ToLower(value)
		}
		if err := flag.Value.Set(value); err != nil {
			return fmt.Errorf("%s=%.40q: %w", name, value, err)
		}
	}
	return nil
}
