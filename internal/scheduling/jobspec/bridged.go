package jobspec

import (
	"fmt"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
)

// suitsBridge takes the place of Fits for a cluster that keeps its own Slurm. Only its bridge
// knows its nodes, and checks them with [FitOn].
func suitsBridge(c *site.Cluster, pieces int, hetjob bool) error {
	if pieces == 1 || hetjob {
		return OnlyWorkflows(c)
	}
	return nil
}

// OnlyWorkflows is the refusal of an ordinary job or a hetjob on a cluster that keeps its own Slurm.
// That Slurm's srun could not reach a hetjob's other pieces.
func OnlyWorkflows(c *site.Cluster) error {
	return fmt.Errorf("%s keeps its own Slurm: give an ordinary job or a hetjob to that Slurm's sbatch, or span clusters with a workflow file, in which each piece has its own script", c.Name)
}

// checkUrgencyOnSlurm is for an option of a job that is urgent or preemptible.
func checkUrgencyOnSlurm(c *site.Cluster, spec *tuttiv1.JobSpec, option *tuttiv1.Piece) error {
	differs := func(named, admins string) bool { return named != "" && admins != "" && named != admins }
	switch {
	case spec.Preemptible:
		return NotPreemptible(c)
	case !c.Slurm.TakesUrgent():
		return NoUrgency(c)
	case differs(option.Partition, c.Slurm.UrgentPartition):
		return fmt.Errorf("an urgent piece on %s runs in the partition %s, and cannot name another", c.Name, c.Slurm.UrgentPartition)
	case differs(option.Qos, c.Slurm.UrgentQOS):
		return fmt.Errorf("an urgent piece on %s has the QOS %s, and cannot name another", c.Name, c.Slurm.UrgentQOS)
	}
	return nil
}

// NoUrgency is the refusal of an urgent job by a cluster whose Slurm is not known to preempt.
func NoUrgency(c *site.Cluster) error {
	return fmt.Errorf("%s keeps its own Slurm, and its admin has named no urgent_partition or urgent_qos, so an urgent job cannot use it", c.Name)
}

// NotPreemptible is the refusal of a preemptible job by any cluster that keeps its Slurm.
func NotPreemptible(c *site.Cluster) error {
	return fmt.Errorf("%s keeps its own Slurm, where a piece has a reservation that no other job can take, so a preemptible job cannot use it", c.Name)
}

// FitOn refuses pieces that could not all run at once on an idle cluster.
func FitOn(c *site.Cluster, pieces []*tuttiv1.Piece) error {
	for _, piece := range pieces {
		if err := Fits(c, piece); err != nil {
			return err
		}
	}
	return checkTogether(c, pieces)
}
