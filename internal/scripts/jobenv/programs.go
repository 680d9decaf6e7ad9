package jobenv

// programPath is for the admin's programs. Slurm gives them none.
const programPath = "PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"

// OfCluster returns what any of the admin's programs is told.
func OfCluster(cluster string) []string {
	return []string{programPath, "TUTTI_CLUSTER=" + cluster, "SLURM_CLUSTER_NAME=" + cluster}
}

// OfNode returns what one that runs for a node is told of it.
func OfNode(node string) []string { return []string{"TUTTI_NODE=" + node, "SLURMD_NODENAME=" + node} }
