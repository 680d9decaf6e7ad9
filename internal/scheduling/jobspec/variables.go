package jobspec

import (
	"maps"
	"slices"
	"strings"
)

// Keys store digests of environments, so a change to what counts here needs a field of its own in rows.UsedKey.
var (
	// ofLogin starts the entries that describe the shell or the login from which a command ran.
	ofLogin = []string{
		"_=", "OLDPWD=", "SHLVL=", "COLUMNS=", "LINES=", "TERM=", "COLORTERM=", "DISPLAY=", "WINDOWID=", "WINDOW=", "STY=", "TMUX=", "TMUX_PANE=",
		"GPG_TTY=", "KRB5CCNAME=", "DBUS_SESSION_BUS_ADDRESS=", "INVOCATION_ID=", "JOURNAL_STREAM=", "SYSTEMD_EXEC_PID=", "SLURM_SUBMIT_HOST=",
		"SSH_CLIENT=", "SSH_CONNECTION=", "SSH_TTY=", "SSH_AUTH_SOCK=", "SSH_AGENT_PID=", "XDG_SESSION_",
	}
	// ofRun starts those that describe an enclosing job's run or machine, or say where the site is.
	ofRun = []string{
		"TUTTI_DIR=", "TUTTI_CREDENTIAL=", "TUTTI_JOB_ID=", "TUTTI_ATTEMPT=", "TUTTI_PIECE=", "TUTTI_CLUSTER=", "TUTTI_START=", "TUTTI_NODES=",
		"TUTTI_LEADS=", "TUTTI_RENDEZVOUS=", "TUTTI_PORT=", "TUTTI_WHERE=", "TUTTI_ALTERNATIVE=", "TUTTI_ARRAY_ID=", "TUTTI_ARRAY_INDEX=",
		"TUTTI_PIECE_NAME=", "TUTTI_HOME_JOB_ID=", "TUTTI_HOST_", "TUTTI_PORT_",
		"TUTTI_NODE=", "TUTTI_RANK=", "TUTTI_TASKS=", "TUTTI_RUN=", "TUTTI_LINKS=", "TUTTI_BASH_ENV=", "TUTTI_SLURM_COMMANDS=",
		"HOSTNAME=", "ENVIRONMENT=BATCH", "TMPDIR=", "CUDA_VISIBLE_DEVICES=", "ROCR_VISIBLE_DEVICES=", "HIP_VISIBLE_DEVICES=",
		"NVIDIA_VISIBLE_DEVICES=", "GPU_DEVICE_ORDINAL=", "ZE_AFFINITY_MASK=", "PMI_", "PMIX_NAMESPACE=", "PMIX_RANK=", "PMIX_SERVER_",
		"PMIX_SYSTEM_TMPDIR=", "PMIX_DSTORE_", "PMIX_HOSTNAME=", "OMPI_MCA_btl_vader_backing_directory=", "OMPI_MCA_osc_sm_backing_directory=",
		"SLURMD_NODENAME=", "SLURM_JOB_ID=", "SLURM_JOBID=", "SLURM_JOB_NODELIST", "SLURM_NODELIST=", "SLURM_RESTART_COUNT=",
		"SLURM_JOB_START_TIME=", "SLURM_JOB_END_TIME=", "SLURM_TASK_PID=", "SLURM_TOPOLOGY_ADDR=",
	}
	incidental = slices.Concat(ofLogin, ofRun)
	// settable starts those of a run that a user may also give.
	settable = []string{"TMPDIR=", "CUDA_VISIBLE_DEVICES=", "ROCR_VISIBLE_DEVICES=", "HIP_VISIBLE_DEVICES=", "NVIDIA_VISIBLE_DEVICES=", "GPU_DEVICE_ORDINAL=", "ZE_AFFINITY_MASK="}
)

// ofLoginHost starts further entries that a shell or a desktop sets by itself. They are no part of a command's origin.
var ofLoginHost = []string{
	"REMOTEHOST=", "TTY=/dev/", "MOTD_SHOWN=", "LS_COLORS=", "XAUTHORITY=", "XDG_RUNTIME_DIR=",
	"SESSION_MANAGER=", "TERM_PROGRAM", "TERM_SESSION_ID=", "VSCODE_", "SSH_USER_AUTH=", "SSH_ORIGINAL_COMMAND=",
}

func startsAs(entry string, starts []string) bool {
	return slices.ContainsFunc(starts, func(start string) bool { return strings.HasPrefix(entry, start) })
}

// ownVariables returns, by name, the entries of an environment that do not change by themselves between two tries.
func ownVariables(env []string) map[string]string {
	entries := lastEntries(env, func(entry string) bool { return !startsAs(entry, incidental) })
	// A job's PATH begins with the folder in which its machine has Tutti's srun.
	if first, rest, ok := strings.Cut(entries["PATH"], ":"); ok && (strings.HasSuffix(first, "/links/plain") || strings.HasSuffix(first, "/links/slurm")) {
		entries["PATH"] = "PATH=" + rest
	}
	return entries
}

func lastEntries(env []string, counts func(entry string) bool) map[string]string {
	entries := make(map[string]string, len(env))
	for _, entry := range env {
		if counts(entry) {
			name, _, _ := strings.Cut(entry, "=")
			entries[name] = entry
		}
	}
	return entries
}

func appendVariables(text []byte, entries map[string]string) []byte {
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		text = append(append(text, entries[name]...), 0)
	}
	return text
}
