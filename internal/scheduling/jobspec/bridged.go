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

// FitOn refuses pieces that could not all run at once on an idle cluster.
func FitOn(c *site.Cluster, pieces []*tuttiv1.Piece) error {
	for _, piece := range pieces {
		if err := Fits(c, piece); err != nil {
			return err
		}
	}
	return checkTogether(c, pieces)
}
