package jobspec

import (
	"fmt"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
)

// suitsBridge takes the place of Fits for a cluster that keeps its own Slurm. Only its bridge
// knows its nodes, and checks them with [FitOn].
func suitsBridge(c *site.Cluster, pieces int, hetjob bool) error {
	switch {
	case pieces == 1:
		return OnlyWorkflows(c)
	case hetjob:
		return fmt.Errorf("%s keeps its own Slurm, whose srun cannot reach a hetjob's other pieces: give each piece its own script, in a workflow file", c.Name)
	}
	return nil
}

// OnlyWorkflows is the refusal of an ordinary job on a cluster that keeps its own Slurm.
func OnlyWorkflows(c *site.Cluster) error {
	return fmt.Errorf("%s keeps its own Slurm: give an ordinary job to that Slurm's sbatch", c.Name)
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
