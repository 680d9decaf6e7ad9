package sbatch

import (
	"errors"
	"fmt"
	"strings"

	"tutti/internal/text/suggest"
)

// takes says what follows an option.
type takes int

const (
	nothing takes = iota
	// amount is a value that never starts with "=", so "-N=4" can only mean 4.
	amount
	text
	// optional is a value that counts only if it is attached.
	optional
)

// An option is one of sbatch's. At most one of ignored and refused is set, and
// says why. An option with neither is honoured.
type option struct {
	name  string
	short byte
	takes takes
	// variable sets the option from the environment.
	variable string
	// means is the option for which this one is another spelling.
	means            string
	ignored, refused string
}

const (
	noBinding  = "Tutti gives whole nodes or slices, and binds no task to a part of one"
	noTopology = "Tutti does not know the network's layout"
	noTuning   = "Tutti changes no setting of a node"
	noProfiles = "Tutti gathers no profiles"
	noOrdering = "jobs go in order of fair-share, unless an admin sets a priority"
	noLabels   = "Tutti keeps no such label"
	noNaming   = "Tutti chooses the nodes; ask for a kind of node with --constraint, or avoid some with --exclude"
	noBuffers  = "Tutti stages no files"
	noImages   = "Tutti starts no containers; start one from the script"
	onlyFirst  = "it counts only as the first word after sbatch"
	noIdentity = "a job runs as its owner, with the owner's groups"
)

// options has every option of Slurm 24.11's sbatch, so that an abbreviation is
// ambiguous here only if it is there. Only --book, --grace, --new, --preemptible, --repeat and --urgent are Tutti's own.
var options = []option{
	{name: "account", short: 'A', takes: text, variable: "SBATCH_ACCOUNT"},
	{name: "acctg-freq", takes: text, variable: "SBATCH_ACCTG_FREQ", ignored: noProfiles},
	{name: "array", short: 'a', takes: amount, variable: "SBATCH_ARRAY_INX"},
	{name: "batch", takes: text, variable: "SBATCH_BATCH", refused: "the script runs on the first node; use --constraint"},
	{name: "bb", takes: text, variable: "SBATCH_BURST_BUFFER", refused: noBuffers},
	{name: "bbf", takes: text, refused: noBuffers},
	{name: "begin", short: 'b', takes: amount},
	{name: "book"},
	{name: "chdir", short: 'D', takes: text},
	{name: "cluster", takes: amount, variable: "SLURM_CLUSTERS", means: "clusters"},
	{name: "cluster-constraint", takes: text, refused: "clusters have no features; use --clusters"},
	{name: "clusters", short: 'M', takes: amount, variable: "SBATCH_CLUSTERS"},
	{name: "comment", takes: text},
	{name: "constraint", short: 'C', takes: amount, variable: "SBATCH_CONSTRAINT"},
	{name: "container", takes: text, variable: "SBATCH_CONTAINER", refused: noImages},
	{name: "container-id", takes: text, variable: "SBATCH_CONTAINER_ID", refused: noImages},
	{name: "contiguous", ignored: noTopology},
	{name: "core-spec", short: 'S', takes: amount, variable: "SBATCH_CORE_SPEC", ignored: noBinding},
	{name: "cores-per-socket", takes: amount},
	{name: "cpu-freq", takes: text, variable: "SLURM_CPU_FREQ_REQ", ignored: noTuning},
	{name: "cpus-per-gpu", takes: amount, variable: "SBATCH_CPUS_PER_GPU"},
	{name: "cpus-per-task", short: 'c', takes: amount},
	{name: "deadline", takes: text},
	{name: "delay-boot", takes: text, variable: "SBATCH_DELAY_BOOT", ignored: noTuning},
	{name: "dependency", short: 'd', takes: amount},
	{name: "distribution", short: 'm', takes: text, variable: "SBATCH_DISTRIBUTION"},
	{name: "error", short: 'e', takes: text, variable: "SBATCH_ERROR"},
	{name: "exclude", short: 'x', takes: amount},
	{name: "exclusive", takes: optional, variable: "SBATCH_EXCLUSIVE"},
	{name: "export", takes: text, variable: "SBATCH_EXPORT"},
	{name: "export-file", takes: text, refused: "use --export"},
	{name: "extra", takes: text, ignored: noLabels},
	{name: "extra-node-info", short: 'B', takes: amount},
	{name: "get-user-env", takes: optional, variable: "SBATCH_GET_USER_ENV"},
	{name: "gid", takes: text, refused: noIdentity},
	{name: "gpu-bind", takes: text, variable: "SBATCH_GPU_BIND"},
	{name: "gpu-freq", takes: text, variable: "SBATCH_GPU_FREQ", ignored: noTuning},
	{name: "gpus", short: 'G', takes: amount, variable: "SBATCH_GPUS"},
	{name: "gpus-per-node", takes: amount, variable: "SBATCH_GPUS_PER_NODE"},
	{name: "gpus-per-socket", takes: amount, variable: "SBATCH_GPUS_PER_SOCKET"},
	{name: "gpus-per-task", takes: amount, variable: "SBATCH_GPUS_PER_TASK"},
	{name: "grace", takes: amount},
	{name: "gres", takes: amount, variable: "SBATCH_GRES"},
	{name: "gres-flags", takes: text, variable: "SBATCH_GRES_FLAGS", ignored: noBinding},
	{name: "help", short: 'h'},
	{name: "hint", takes: text, variable: "SBATCH_HINT", ignored: noBinding},
	{name: "hold", short: 'H'},
	{name: "ignore-pbs", variable: "SBATCH_IGNORE_PBS"},
	{name: "input", short: 'i', takes: text, variable: "SBATCH_INPUT"},
	{name: "job-name", short: 'J', takes: text, variable: "SBATCH_JOB_NAME"},
	{name: "kill-on-invalid-dep", takes: amount},
	{name: "licenses", short: 'L', takes: text, refused: "Tutti counts no licences, so the job could start without one"},
	{name: "mail-type", takes: text},
	{name: "mail-user", takes: text},
	{name: "mcs-label", takes: text, ignored: noLabels},
	{name: "mem", takes: amount, variable: "SBATCH_MEM_PER_NODE"},
	{name: "mem-bind", takes: text, variable: "SBATCH_MEM_BIND", ignored: noBinding},
	{name: "mem-per-cpu", takes: amount, variable: "SBATCH_MEM_PER_CPU"},
	{name: "mem-per-gpu", takes: amount, variable: "SBATCH_MEM_PER_GPU"},
	{name: "mincpus", takes: amount},
	{name: "network", takes: text, variable: "SBATCH_NETWORK", ignored: noTopology},
	{name: "new", refused: onlyFirst},
	{name: "nice", takes: optional, ignored: noOrdering},
	{name: "no-kill", short: 'k', takes: optional, variable: "SBATCH_NO_KILL", ignored: "a job that loses a node is stopped and requeued"},
	{name: "no-requeue", variable: "SBATCH_NO_REQUEUE"},
	{name: "nodefile", short: 'F', takes: text, refused: noNaming},
	{name: "nodelist", short: 'w', takes: text, refused: noNaming},
	{name: "nodes", short: 'N', takes: amount},
	{name: "ntasks", short: 'n', takes: amount},
	{name: "ntasks-per-core", takes: amount, ignored: noBinding},
	{name: "ntasks-per-gpu", takes: amount},
	{name: "ntasks-per-node", takes: amount},
	{name: "ntasks-per-socket", takes: amount, ignored: "a site does not describe sockets; use --ntasks-per-node"},
	{name: "ntasks-per-tres", takes: amount, means: "ntasks-per-gpu"},
	{name: "oom-kill-step", takes: optional, ignored: "Tutti does not limit a job's memory"},
	{name: "open-mode", takes: amount, variable: "SBATCH_OPEN_MODE"},
	{name: "output", short: 'o', takes: text, variable: "SBATCH_OUTPUT"},
	{name: "overcommit", short: 'O', variable: "SBATCH_OVERCOMMIT"},
	{name: "oversubscribe", short: 's', ignored: "jobs never share a node"},
	{name: "parsable"},
	{name: "partition", short: 'p', takes: amount, variable: "SBATCH_PARTITION"},
	{name: "power", takes: text, variable: "SBATCH_POWER", ignored: noTuning},
	{name: "preemptible"},
	{name: "prefer", takes: text, ignored: "a job takes the least scarce nodes that suit it"},
	{name: "priority", takes: amount, ignored: noOrdering},
	{name: "profile", takes: text, variable: "SBATCH_PROFILE", ignored: noProfiles},
	{name: "propagate", takes: optional},
	{name: "qos", short: 'q', takes: text, variable: "SBATCH_QOS", ignored: noOrdering},
	{name: "quiet", short: 'Q'},
	{name: "reboot", refused: "Tutti restarts no nodes"},
	{name: "repeat", refused: onlyFirst},
	{name: "requeue", variable: "SBATCH_REQUEUE"},
	{name: "reservation", takes: text, variable: "SBATCH_RESERVATION"},
	{name: "resv-ports", takes: optional, ignored: "Tutti reserves no ports"},
	{name: "segment", takes: amount, ignored: noTopology},
	{name: "signal", takes: text, variable: "SBATCH_SIGNAL"},
	{name: "sockets-per-node", takes: amount},
	{name: "spread-job", variable: "SBATCH_SPREAD_JOB", ignored: "a job takes as few nodes as it can, unless it gives --nodes"},
	{name: "stepmgr", ignored: "the scheduler never manages steps"},
	{name: "switches", takes: text, variable: "SBATCH_REQ_SWITCH", ignored: noTopology},
	{name: "tasks-per-node", takes: amount, means: "ntasks-per-node"},
	{name: "test-only"},
	{name: "thread-spec", takes: amount, variable: "SBATCH_THREAD_SPEC", ignored: noBinding},
	{name: "threads-per-core", takes: amount, variable: "SBATCH_THREADS_PER_CORE", ignored: noBinding},
	{name: "time", short: 't', takes: amount, variable: "SBATCH_TIMELIMIT"},
	{name: "time-min", takes: amount, ignored: "a job always gets its whole time limit"},
	{name: "tmp", takes: amount},
	{name: "tres-bind", takes: text, variable: "SBATCH_TRES_BIND", ignored: noBinding},
	{name: "tres-per-task", takes: amount, variable: "SBATCH_TRES_PER_TASK"},
	{name: "uid", takes: text, refused: noIdentity},
	{name: "usage", means: "help"},
	{name: "urgent"},
	{name: "use-min-nodes", variable: "SBATCH_USE_MIN_NODES"},
	{name: "verbose", short: 'v', ignored: "to see how a script is read, use tutti submit --check"},
	{name: "version", short: 'V'},
	{name: "wait", short: 'W', variable: "SBATCH_WAIT"},
	{name: "wait-all-nodes", takes: amount, variable: "SBATCH_WAIT_ALL_NODES"},
	{name: "wckey", takes: text, variable: "SBATCH_WCKEY", ignored: noLabels},
	{name: "workdir", takes: text, means: "chdir"},
	{name: "wrap", takes: text},
}

// findOption returns the first option that matches, or nil.
func findOption(match func(*option) bool) *option {
	for i := range options {
		if match(&options[i]) {
			return &options[i]
		}
	}
	return nil
}

// Has reports whether sbatch has an option of this name.
func Has(name string) bool { return exactOption(name) != nil }

func exactOption(name string) *option {
	return findOption(func(o *option) bool { return o.name == name })
}

// longOption finds an option by its name, or by a start that no other shares.
func longOption(name string) (*option, error) {
	if o := exactOption(name); o != nil {
		return o, nil
	}
	var all, starting []string
	for _, o := range options {
		all = append(all, o.name)
		if strings.HasPrefix(o.name, name) {
			starting = append(starting, o.name)
		}
	}
	switch {
	case len(starting) == 1:
		return exactOption(starting[0]), nil
	case len(starting) > 1 && name != "":
		return nil, fmt.Errorf("--%s is ambiguous: it could be --%s", name, strings.Join(starting, ", --"))
	}
	hint := ""
	if near := suggest.Near(name, all); near != "" {
		hint = "; did you mean --" + near + "?"
	}
	return nil, fmt.Errorf("%w --%.40s%s", ErrNoOption, name, hint)
}

// ErrNoOption is wrapped by the error for an option that Slurm does not have either.
var ErrNoOption = errors.New("sbatch has no option")

// Usage lists the options that are honoured, ignored with a warning, and refused.
func Usage() string {
	var honoured, ignored, refused []string
	for _, o := range options {
		list := &honoured
		if o.ignored != "" {
			list = &ignored
		} else if o.refused != "" {
			list = &refused
		}
		name := "--" + o.name
		if o.short != 0 {
			name = fmt.Sprintf("-%c|%s", o.short, name)
		}
		*list = append(*list, name)
	}
	return paragraph("Honoured:", honoured) + paragraph("Ignored, with a warning:", ignored) + paragraph("Refused:", refused)
}

func paragraph(title string, words []string) string {
	lines := []string{title, " "}
	for _, word := range words {
		if len(lines[len(lines)-1])+len(word) >= 80 {
			lines = append(lines, " ")
		}
		lines[len(lines)-1] += " " + word
	}
	return strings.Join(lines, "\n") + "\n"
}
