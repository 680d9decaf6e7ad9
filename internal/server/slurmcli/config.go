package slurmcli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/text/units"
)

const (
	// configLife is how long Slurm's settings are taken to stay as they were.
	configLife = 30 * time.Second
	// maxSkew is how far the controller's clock may be from the bridge's.
	maxSkew = 5 * time.Second
)

// config is what has been read of Slurm's settings.
type config struct {
	bridge.Settings
	at        time.Time
	booted    string
	partition string
	// partitions has the nodes of each, as host lists.
	partitions record
	// slurmUser is the account of the controller, which alone may set triggers.
	slurmUser string
	// barsRoot is set if root may have no job.
	barsRoot bool
	// refuge is where root's jobs go while the partition is closed, or "".
	refuge string
	// unusable has the obstacles that keep a replica from starting. Pieces run on in a partition that is closed.
	unusable []string
	// memory is the most that a job may ask for.
	memory memoryCap
	// overheads has those of the nodes that have any, by name.
	overheads map[string]overhead
	// topology names the partition's own, or is "". Switches bind no job if they are optional.
	topology         string
	optionalSwitches bool
	// trees has the host lists of the topmost switches, or of the blocks.
	trees []string
	// noticeFields has the fields that show a notice of preemption and a requeue after a prolog, if Slurm does either.
	noticeFields []string
	// repeatsByStart is set if the day on which a reservation begins decides when it comes again, and not that on which it ends.
	repeatsByStart bool
	admission
	accounting
	preemption
	// parse reads the same settings for another partition.
	parse func(partition string) *config
	// excluded has the nodes that pending jobs rule out, by their numbers. The scan's form of squeue has no field for them.
	excluded record
}

// of returns the settings for a partition, which is "" for the bridge's own.
func (c *config) of(partition string) *config {
	if partition == "" {
		return c
	}
	other := c.parse(partition)
	other.overheads = c.overheads
	return other
}

func (c *Client) readConfig() (*config, error) {
	c.mu.Lock()
	known := c.config
	c.mu.Unlock()
	if known != nil && time.Since(known.at) < c.lifeOf(known) {
		return known, nil
	}
	began := time.Now()
	settings, err := c.ask("scontrol", "show", "config")
	if err != nil {
		return nil, err
	}
	answered := time.Now()
	if !c.Reserves() && strings.Contains(readSettings(settings)["PrivateData"], "nodes") {
		return nil, errors.New("the account has no right to see the nodes, since Slurm has PrivateData=nodes: that takes an Operator")
	}
	partitions, err := c.ask("scontrol", "--all", "--oneliner", "show", "partition")
	if err != nil {
		return nil, err
	}
	nodes, err := c.ask("scontrol", "--all", "--oneliner", "show", "node")
	if err != nil {
		return nil, err
	}
	var excluded string
	if c.Reserves() {
		if excluded, err = c.ask("squeue", "--noheader", "--all", "--states=PD", "--format=%A=%x"); err != nil {
			return nil, err
		}
	}
	read := c.parseConfig(settings, partitions, began, answered)
	read.overheads, read.excluded = readOverheads(nodes), pairs(excluded)
	read.checkCPUs(nodes)
	if err := c.checkOperator(read); err != nil {
		return nil, err
	}
	// The settings do not show a topology that comes from topology.yaml.
	topology, err := c.ask("scontrol", strings.Fields("show topology "+read.topology)...)
	if err != nil {
		return nil, err
	}
	read.takeTopology(topology)
	c.readQOSFlags(&read.accounting)
	if c.TakesUrgent() {
		read.preemption = readPreemption(&c.Slurm, readSettings(settings), partitions, c.askQOSes(settings))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if known != nil && known.booted != read.booted {
		// A service manager ends the reaper with the controller.
		c.reaperAt = time.Time{}
	}
	c.config = read
	return read, nil
}

func (c *Client) lifeOf(known *config) time.Duration {
	if c.Reserves() || known.Obstacles != nil {
		return configLife
	}
	return plainConfigLife
}

func readSettings(settings string) record {
	all := record{}
	for line := range strings.Lines(settings) {
		if at, ok := strings.CutPrefix(line, "Configuration data as of "); ok {
			all["now"] = at
		} else if key, value, ok := strings.Cut(line, "="); ok {
			all[strings.TrimSpace(key)] = strings.TrimSpace(value)
		}
	}
	return all
}

// parseConfig reads settings that were asked for at one time, and had come by another.
func (c *Client) parseConfig(settings, partitions string, began, answered time.Time) *config {
	all := readSettings(settings)
	var partition record
	var names []string
	nodes, wanted := record{}, c.ownPartition(partitions)
	for line := range strings.Lines(partitions) {
		r := pairs(line)
		if nodes[r["PartitionName"]] = r["Nodes"]; isPublic(all, r) {
			names = append(names, r["PartitionName"])
		}
		if r["PartitionName"] == wanted || wanted == "" && r["Default"] == "YES" {
			partition = r
		}
	}
	if overTime := partition["OverTimeLimit"]; overTime != "" && overTime != "NONE" {
		all["OverTimeLimit"] = overTime
	}
	for _, setting := range []string{"ResumeTimeout", "SuspendTimeout"} {
		all[setting] = fmt.Sprint(powerTimeout(setting, all, partition, partitions))
	}
	tuning := readTuning(all.text("SchedulerParameters"))
	read := &config{at: answered, booted: all["BOOT_TIME"], partition: partition["PartitionName"], partitions: nodes, Settings: bridge.Settings{
		Cycle:    cmp.Or(tuning.seconds("bf_interval"), 30*time.Second),
		MaxLimit: partition.limit("MaxTime"), MinNodes: int(partition.number("MinNodes")), MaxNodes: int(partition.number("MaxNodes")),
		ByArrival: all["PriorityType"] == "priority/basic", Unprivileged: !c.Reserves(),
	}}
	if !read.ByArrival {
		read.AgeWeight, read.MaxAge, read.AgePeriod = all.number("PriorityWeightAge"), all.limit("PriorityMaxAge"), all.limit("PriorityCalcPeriod")
	}
	if strings.HasPrefix(all["SelectType"], "select/cons_") {
		read.MaxCPUs = int(partition.number("MaxCPUsPerNode"))
	}
	read.topology, read.optionalSwitches = partition.text("Topology"), strings.Contains(strings.ToLower(all["TopologyParam"]), "topooptional")
	if strings.TrimSuffix(all.text("PreemptType"), "preempt/none") != "" {
		read.noticeFields = []string{"PreemptTime"}
	}
	if strings.Contains(all["PrologFlags"], "ForceRequeueOnFail") {
		read.noticeFields = append(read.noticeFields, "RestartCnt")
	}
	read.repeatsByStart = all["SLURM_VERSION"] >= "26.11" // Both parts have two digits.
	read.admission = readAdmission(all, partition)
	read.memory = cmp.Or(readMemoryCap(partition), readMemoryCap(all))
	read.MaxMemory, read.MaxMemoryPerCPU = read.memory.perNode*mebibyte, read.memory.perCPU*mebibyte
	read.barsRoot = c.Rights == site.Root && (partition["DisableRootJobs"] == "YES" || c.refusesRoot.Load())
	read.slurmUser, _, _ = strings.Cut(all["SlurmUser"], "(")
	read.Overrun, read.LeadTime = leadTime(all, tuning)
	read.LeadTime, read.FixedLead = cmp.Or(c.LeadTime, read.LeadTime), c.LeadTime != 0
	read.Prologs, read.Epilog = countPrologs(all), all.names("Epilog") || all.names("EpilogSlurmctld")
	read.accounting = readAccounting(all, partitions)
	read.parse = func(name string) *config {
		return (&Client{Slurm: site.Slurm{Rights: c.Rights, Partition: name, LeadTime: c.LeadTime}}).parseConfig(settings, partitions, began, answered)
	}
	read.Overrun = min(read.Overrun, read.LeadTime)

	lacks := func(wrong bool, format string, args ...any) {
		if wrong {
			read.Obstacles = append(read.Obstacles, fmt.Sprintf(format, args...))
		}
	}
	known := cmp.Or(strings.Join(names, ", "), "those that sinfo shows")
	lacks(all.number("SLURM_VERSION") < 22, "its Slurm is version %s, and a bridge needs 22.05 or later", all["SLURM_VERSION"])
	lacks(partition == nil && wanted != "", "Slurm has no partition %q, only %s", wanted, known)
	lacks(partition == nil && wanted == "", "Slurm has no default partition: give the site file one of %s", known)
	lacks(partition["RootOnly"] == "YES", "Slurm's partition %s has RootOnly=YES, and pieces are their owners' jobs", read.partition)
	lacks(c.Reserves() && (partition["ExclusiveTopo"] == "YES" || partition["Exclusive"] == "TOPO"),
		"Slurm's partition %s gives each job a whole block or switch (ExclusiveTopo), and a bridge reserves only nodes: give it a partition without that", read.partition)
	lacks(!c.Reserves() && strings.HasPrefix(partition["OverSubscribe"], "FORCE") && partition["OverSubscribe"] != "FORCE:1",
		"Slurm's partition %s puts several jobs on a node (OverSubscribe=FORCE), and a piece needs its nodes to itself: give it another partition", read.partition)
	lacks(c.Reserves() && (all["SchedulerType"] != "sched/backfill" || tuning["bf_interval"] == "-1"),
		"Slurm makes no plan to quote from: set SchedulerType=sched/backfill, and a bf_interval other than -1")
	lacks(c.Reserves() && all["OverTimeLimit"] == "UNLIMITED", "with OverTimeLimit=UNLIMITED no time is safe to promise: set a number of minutes")
	now := time.Unix(all.number("now"), 0)
	lacks(now.Before(began.Add(-maxSkew)) || now.After(answered.Add(maxSkew)),
		"the controller's clock is %s from the bridge's: keep both in time with NTP", units.FormatDuration(now.Sub(began).Abs().Round(time.Second)))
	read.unusable = read.Obstacles
	if partition != nil && partition["State"] != "UP" {
		read.Closed = fmt.Sprintf("Slurm's partition %s is %s, so it starts no job", read.partition, partition["State"])
		read.Obstacles, read.refuge = append(read.Obstacles, read.Closed), openToRoot(partitions)
	}
	return read
}

// openToRoot returns a partition that would take root's held jobs, or "".
func openToRoot(partitions string) string {
	for line := range strings.Lines(partitions) {
		if r := pairs(line); r["State"] == "UP" && r["DisableRootJobs"] != "YES" && r.text("Nodes") != "" && r.number("MinNodes") <= 1 {
			return r["PartitionName"]
		}
	}
	return ""
}

// isPublic reports whether Slurm shows a partition to every user.
func isPublic(all, partition record) bool {
	return partition["Hidden"] != "YES" && cmp.Or(partition["AllowGroups"], "ALL") == "ALL" && !strings.Contains(all["PrivateData"], "partitions")
}

// checkCPUs takes scontrol's lines of nodes. It adds an obstacle if the partition has nodes, and none that a job may have whole.
func (c *config) checkCPUs(nodes string) {
	if c.MaxCPUs == 0 {
		return
	}
	var cpus []int64
	for line := range strings.Lines(nodes) {
		if r := pairs(line); slices.Contains(strings.Split(r["Partitions"], ","), c.partition) {
			cpus = append(cpus, cmp.Or(r.number("CPUEfctv"), r.number("CPUTot")))
		}
	}
	if cpus != nil && slices.Min(cpus) > int64(c.MaxCPUs) {
		c.refuse("Slurm's partition %s has MaxCPUsPerNode=%d, and pieces have whole nodes, of at least %d CPUs: give the bridge a partition without it",
			c.partition, c.MaxCPUs, slices.Min(cpus))
	}
}

// refuse adds an obstacle that keeps a replica from starting.
func (c *config) refuse(format string, args ...any) {
	why := fmt.Sprintf(format, args...)
	c.Obstacles, c.unusable = slices.Insert(slices.Clone(c.Obstacles), len(c.unusable), why), append(slices.Clone(c.unusable), why)
}
