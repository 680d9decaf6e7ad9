package jobenv

import (
	"regexp"
	"slices"
	"strings"
)

// SlurmsCommands is the variable that has the folder of a real Slurm's commands, in a job of that Slurm.
const SlurmsCommands = "TUTTI_SLURM_COMMANDS"

// These entries mark the processes that are no part of a user's script.
const (
	// AsVisitor is for a command that looks inside a job.
	AsVisitor = "TUTTI_ROLE=visitor"
	// AsTask is for that of srun --pty, which is a step.
	AsTask = "TUTTI_ROLE=task"
	// AsCommand is for that of an interactive job, and AsStandIn for what only keeps such a job going.
	AsCommand = "TUTTI_ROLE=command"
	AsStandIn = "TUTTI_ROLE=stand-in"
)

// These are the exact names that Slurm or Tutti set. Any other is a user's own, however it begins.
var (
	// ofSomeRuns are those that a run may lack, and must then not inherit.
	ofSomeRuns = slices.Concat(
		prefixed("TUTTI_", "ARRAY_ID ARRAY_INDEX NODE RANK TASKS RESTARTS WHERE ALTERNATIVE PIECE_NAME HOME_JOB_ID INPUTS ROLE"), []string{SlurmsCommands, LoginMarkName},
		prefixed("SLURM_ARRAY_", "JOB_ID TASK_ID TASK_COUNT TASK_MIN TASK_MAX TASK_STEP"),
		prefixed("SLURM_STEP_", "ID NODELIST NUM_NODES NUM_TASKS TASKS_PER_NODE GPUS LAUNCHER_PORT RESV_PORTS"),
		prefixed("SLURM_", "STEPID HET_SIZE PACK_SIZE RESTART_COUNT JOB_ACCOUNT WORKING_CLUSTER"))
	ofRuns = slices.Concat(ofSomeRuns, []string{"SLURMD_NODENAME"},
		prefixed("TUTTI_", "JOB_ID ATTEMPT PIECE CLUSTER START NODES LEADS RENDEZVOUS PORT RUN"),
		prefixed("SLURM_JOB_", "ID NAME USER UID GID START_TIME END_TIME PARTITION NODELIST NODES NUM_NODES CPUS_PER_NODE GPUS QOS DEPENDENCY RESERVATION LICENSES"),
		prefixed("SLURM_", `JOBID CLUSTER_NAME NODELIST NNODES NODEID NODE_ALIASES PROCID LOCALID GTIDS TASK_PID PRIO_PROCESS TOPOLOGY_ADDR TOPOLOGY_ADDR_PATTERN
			SUBMIT_DIR SUBMIT_HOST LAUNCH_NODE_IPADDR SRUN_COMM_HOST SRUN_COMM_PORT UMASK EXPORT_ENV PROFILE OVERCOMMIT DISTRIBUTION DIST_PLANESIZE
			NTASKS NPROCS TASKS_PER_NODE NTASKS_PER_NODE NTASKS_PER_CORE NTASKS_PER_SOCKET NTASKS_PER_GPU THREADS_PER_CORE TRES_PER_TASK TRES_BIND
			CPUS_ON_NODE CPUS_PER_TASK CPUS_PER_GPU CPU_BIND_LIST CPU_BIND_TYPE CPU_BIND_VERBOSE MEM_PER_NODE MEM_PER_CPU MEM_PER_GPU
			MEM_BIND_LIST MEM_BIND_TYPE MEM_BIND_VERBOSE MEM_BIND_PREFER MEM_BIND_SORT
			GPUS GPUS_ON_NODE GPUS_PER_NODE GPUS_PER_SOCKET GPUS_PER_TASK GPU_BIND GPU_FREQ SHARDS_ON_NODE`))

	groupEnding = regexp.MustCompile(`_(HET|PACK)_GROUP_\d+$`)
)

func prefixed(prefix, words string) (names []string) {
	for word := range strings.FieldsSeq(words) {
		names = append(names, prefix+word)
	}
	return names
}

// DescribesRun reports whether a variable is one that Slurm or Tutti set for a job, a het group or a step.
// It takes a name, or a whole entry.
func DescribesRun(entry string) bool {
	name, _, _ := strings.Cut(entry, "=")
	return slices.Contains(ofRuns, groupEnding.ReplaceAllString(name, "")) || leadsToPiece(name)
}

// describesAnotherRun matches the entries that only some runs have.
func describesAnotherRun(entry string) bool {
	name, _, _ := strings.Cut(entry, "=")
	return PicksGPUs(entry) || WiresUp(entry) || slices.Contains(ofSomeRuns, name) || leadsToPiece(name)
}
