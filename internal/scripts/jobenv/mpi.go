package jobenv

import (
	"slices"
	"strings"

	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

// WiresUp matches the entries that lead one task to its own step's MPI world, and so are not inherited.
func WiresUp(entry string) bool {
	return slices.ContainsFunc([]string{
		"PMI_FD=", "PMI_RANK=", "PMI_SIZE=", "PMI_PORT=", "PMI_ID=", "PMI_JOBID=", "PMI_SPAWNED=",
		"PMIX_NAMESPACE=", "PMIX_RANK=", "PMIX_SERVER_", "PMIX_SYSTEM_TMPDIR=", "PMIX_DSTORE_", "PMIX_HOSTNAME=", "PMIX_SECURITY_MODE=", "PMIX_GDS_MODULE=",
		"OMPI_MCA_btl_vader_backing_directory=" + SharedMemory, "OMPI_MCA_osc_sm_backing_directory=" + SharedMemory,
	}, func(prefix string) bool { return strings.HasPrefix(entry, prefix) })
}

// SharedMemory begins the names of the folders in which Open MPI's ranks on a node share memory.
const SharedMemory = "/dev/shm/tutti-"

// unbound keeps Open MPI from binding ranks where a job has several slices of one machine. It would give those of each the same cores.
func unbound(order *wire.StartShare) []string {
	if list := order.Setting.GetNodes(); ownNodes(order) == list || len(hostlist.WithSlices.Machines(NodeNames(list))) == len(NodeNames(list)) {
		return nil
	}
	return []string{"OMPI_MCA_hwloc_base_binding_policy=none", "PRTE_MCA_hwloc_default_binding_policy=none"}
}

// throughSrun makes mpirun call srun even for the node that it runs on, which it would
// otherwise not do in a het group of one node. Srun can then refuse a line that is meant for more groups.
func throughSrun(order *wire.StartShare) []string {
	if !order.Task.Script.Hetjob || len(order.Setting.GetCpus()) != 1 {
		return nil
	}
	return []string{
		"HYDRA_BOOTSTRAP=slurm", "I_MPI_HYDRA_BOOTSTRAP=slurm",
		"OMPI_MCA_ras_base_launch_orted_on_hn=1", "PRTE_MCA_ras_base_launch_orted_on_hn=1",
	}
}
