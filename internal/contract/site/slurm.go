package site

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"tutti/internal/text/tomlfile"
	"tutti/internal/text/units"
)

// Rights are those that a bridge has in Slurm.
type Rights uint8

// Root may do anything. An Operator may reserve nodes and change others' jobs. A User may only queue jobs of its own.
const (
	Root Rights = iota
	Operator
	User
)

var rightsNames = []string{Root: "root", Operator: "operator", User: "user"}

func (r Rights) String() string { return rightsNames[r] }

// Slurm says how a bridge reaches the Slurm that runs a cluster.
type Slurm struct {
	Rights Rights
	// Login is set only for a [User].
	Login Login
	// Conf is the path of slurm.conf. For a [User], it and Commands are empty if the account's own environment is to say.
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

// Login says how a bridge uses a plain account on a login node.
type Login struct {
	// SSH is the destination to give ssh, or empty if the bridge runs on the login node. SSHConfig replaces ssh's usual files.
	SSH, SSHConfig string
	// Address is where compute nodes reach the login node, or empty for its host name.
	Address string
	// Folder is one that they share with it, or empty for one in the account's home.
	Folder string
	// MaxOffline is how long queued jobs keep their places without the bridge.
	MaxOffline time.Duration
}

// Reserves reports whether the bridge may make reservations.
func (s *Slurm) Reserves() bool { return s.Rights != User }

// OverSSH reports whether a cluster, which may be nil, shares no files or network with the rest of the site.
func (c *Cluster) OverSSH() bool { return c != nil && c.Slurm != nil && c.Slurm.Login.SSH != "" }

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
	t.Allow(append([]string{"rights", "conf", "partition", "commands", "program", "lead", "urgent_partition", "urgent_qos"}, loginKeys...)...)
	s := &Slurm{
		Conf: readPath(t, "conf"), Partition: readName(t, "partition"), Commands: readPath(t, "commands"),
		Program: readPath(t, "program"), LeadTime: t.Duration("lead").Round(time.Second),
		UrgentPartition: readName(t, "urgent_partition"), UrgentQOS: readName(t, "urgent_qos"),
	}
	if t.Has("lead") && (s.LeadTime < 15*time.Second || s.LeadTime > maxLeadTime) {
		t.Fail("lead", "lead must be from 15s to %s", units.FormatDuration(maxLeadTime))
	}
	if s.Rights = readRights(t); s.Rights == User {
		s.Login = readLogin(t)
		refuseAll(t, []string{"urgent_partition", "urgent_qos"}, `needs reservations, and so rights = "operator" or "root"`)
	} else {
		t.Require("conf")
		s.Commands = cmp.Or(s.Commands, "/usr/bin")
		refuseAll(t, loginKeys, `is only for a plain account, with rights = "user"`)
	}
	return s
}

var loginKeys = []string{"ssh", "ssh_config", "login_address", "folder", "max_offline"}

const usualMaxOffline = 10 * time.Minute

func readRights(t tomlfile.Table) Rights {
	switch rights := slices.Index(rightsNames, t.Word("rights")); {
	case rights >= 0:
		return Rights(rights)
	case t.Has("rights"):
		t.Fail("rights", `rights must be "root", "operator" or "user", not %.80q`, t.Word("rights"))
	case t.Has("ssh"):
		return User
	}
	return Root
}

func readLogin(t tomlfile.Table) Login {
	l := Login{
		SSH: readMachine(t, "ssh"), SSHConfig: readPath(t, "ssh_config"), Address: readMachine(t, "login_address"), Folder: readPath(t, "folder"),
		MaxOffline: cmp.Or(t.Duration("max_offline"), usualMaxOffline),
	}
	if t.Has("max_offline") && t.Duration("max_offline") < 10*time.Second {
		t.Fail("max_offline", "max_offline must be at least 10s")
	}
	if l.SSH == "" {
		refuseAll(t, []string{"ssh_config"}, "needs ssh, which names the login node")
	}
	return l
}

func readMachine(t tomlfile.Table, key string) string {
	text := t.Word(key)
	if t.Has(key) && (text == "" || text[0] == '-' || strings.ContainsFunc(text, func(r rune) bool { return r <= ' ' })) {
		t.Fail(key, "%s must name one machine, not %.80q. Options for ssh belong in its own configuration", key, text)
	}
	return text
}

func refuseAll(t tomlfile.Table, keys []string, why string) {
	for _, key := range keys {
		if t.Has(key) {
			t.Fail(key, "%s %s", key, why)
		}
	}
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
