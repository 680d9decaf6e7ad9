package site

import "time"

// Slurm says how a bridge reaches the Slurm that runs a cluster.
type Slurm struct {
	// Conf is the path of slurm.conf.
	Conf string
	// Partition is where pieces run, or empty for Slurm's default.
	Partition string
	// Commands is the folder of Slurm's commands.
	Commands string
	// Program is the path of tutti on the nodes and the controller's machine, or empty
	// if that is the bridge's own.
	Program string
	// Lead is how long before T nodes are reserved, or zero if Slurm's settings are to say.
	Lead time.Duration
}
