package site

import (
	"cmp"
	"path"
	"time"

	"tutti/internal/text/tomlfile"
	"tutti/internal/text/units"
)

// Slurm says how a bridge reaches the Slurm that runs a cluster.
type Slurm struct {
	// Conf is the path of slurm.conf.
	Conf string
	// Partition is where pieces run, or empty for Slurm's default.
	Partition string
	// UrgentPartition and UrgentQOS are those with which Slurm preempts. Either may be empty.
	UrgentPartition, UrgentQOS string
	// Commands is the folder of Slurm's commands.
	Commands string
	// Program is the path of tutti on the nodes and the controller's machine, or empty
	// if that is the bridge's own.
	Program string
	// LeadTime is how long before T nodes are reserved, or zero if Slurm's settings are to say.
	LeadTime time.Duration
}

// TakesUrgent reports whether the admin has said how an urgent piece preempts.
func (s *Slurm) TakesUrgent() bool { return s.UrgentPartition != "" || s.UrgentQOS != "" }

// maxLeadTime bounds how long held nodes may stand idle before a start.
const maxLeadTime = 6 * time.Hour

// readSlurm reads the [cluster.slurm] table of a cluster.
func readSlurm(cluster tomlfile.Table) *Slurm {
	for _, key := range []string{"nodes", "nodes_per_agent", "agent_host", "agent"} {
		if cluster.Has(key) {
			cluster.Fail(key, "a cluster with a [cluster.slurm] table has its nodes from Slurm, and no agents: remove %s", key)
		}
	}
	for _, key := range programKeys {
		if cluster.Has(key) {
			cluster.Fail(key, "a cluster with a [cluster.slurm] table runs the programs that its slurm.conf names: remove %s", key)
		}
	}
	t := cluster.Table("slurm")
	t.Allow("conf", "partition", "commands", "program", "lead", "urgent_partition", "urgent_qos")
	t.Require("conf")
	s := &Slurm{
		Conf: readPath(t, "conf"), Partition: readName(t, "partition"), Commands: cmp.Or(readPath(t, "commands"), "/usr/bin"),
		Program: readPath(t, "program"), LeadTime: t.Duration("lead").Round(time.Second),
		UrgentPartition: readName(t, "urgent_partition"), UrgentQOS: readName(t, "urgent_qos"),
	}
	if t.Has("lead") && (s.LeadTime < 15*time.Second || s.LeadTime > maxLeadTime) {
		t.Fail("lead", "lead must be from 15s to %s", units.FormatDuration(maxLeadTime))
	}
	return s
}

func readPath(t tomlfile.Table, key string) string {
	text := t.Word(key)
	if t.Has(key) && !path.IsAbs(text) {
		t.Fail(key, "%s must be an absolute path, not %.80q", key, text)
	}
	return text
}

// ByScarcity returns classes in the order in which jobs take them, and each one's new place.
func ByScarcity(classes []Class) (ordered []Class, moved []int) {
	c := &Cluster{Classes: classes}
	moved = c.orderClasses()
	return c.Classes, moved
}
