package slurmsim

import (
	"cmp"
	"time"

	"tutti/internal/contract/site"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/server/slurmcli"
	"tutti/internal/text/units"
)

// A Conf is what the model heeds of slurm.conf. Its fields are named as they are there.
type Conf struct {
	// Classes and Nodes are the partition's, and Weights has each node's. Without them the nodes are alike.
	Classes []site.Class
	Nodes   []site.Node
	Weights []int
	// Settings are what the bridge is told. They include the partition's bounds.
	Settings                bridge.Settings
	KillWait, OverTimeLimit time.Duration
	// Multifactor is nil for priority/basic.
	Multifactor *Multifactor
	MainScheduler
	Backfill
	// Ignored names the settings that bear on scheduling, and that the model lacks.
	Ignored []string
}

// Multifactor has the settings of priority/multifactor. The first three are weights.
type Multifactor struct {
	Age, FairShare, JobSize      float64
	FavorSmall                   bool
	MaxAge, HalfLife, CalcPeriod time.Duration
}

// MainScheduler has its part of SchedulerParameters.
type MainScheduler struct {
	SchedInterval, MinInterval, BatchDelay time.Duration
	QueueDepth                             int
	Defer                                  bool
}

// Backfill has the parameters that begin with bf_.
type Backfill struct {
	Interval, Resolution, Window, MaxTime, YieldInterval, YieldSleep time.Duration
	MaxJobTest, NodeSpaceSize                                        int
	Continue                                                         bool
}

// defaultConf has Slurm's defaults, in a partition whose jobs may take a day.
func defaultConf() *Conf {
	conf, _ := readSettings(settings{}, settings{"maxtime": "1-0"}) // It is all well formed.
	return conf
}

var plainNode = site.Class{CPUs: 1, Memory: 100 << 20}

func (c *Cluster) classOf(n int32) *site.Class {
	if c.Conf.Nodes == nil {
		return &plainNode
	}
	return &c.Conf.Classes[c.Conf.Nodes[n].Class]
}

// readSettings reads all but the nodes, from slurm.conf's own settings and a partition's.
func readSettings(all, partition settings) (*Conf, error) {
	r := &reader{}
	tuning := all.list("schedulerparameters")
	all["overtimelimit"] = cmp.Or(partition["overtimelimit"], all["overtimelimit"])
	conf := &Conf{
		KillWait: r.time(all, "killwait", 30, time.Second), OverTimeLimit: r.time(all, "overtimelimit", 0, time.Minute),
		MainScheduler: MainScheduler{
			SchedInterval: r.period(tuning, "sched_interval", 60, time.Second), MinInterval: r.time(tuning, "sched_min_interval", 2, time.Microsecond),
			BatchDelay: r.time(tuning, "batch_sched_delay", 3, time.Second), QueueDepth: r.number(tuning, "default_queue_depth", 100, 1), Defer: tuning.flag("defer"),
		},
		Backfill: Backfill{
			Interval: r.period(tuning, "bf_interval", 30, time.Second), Resolution: r.period(tuning, "bf_resolution", 60, time.Second),
			Window: r.period(tuning, "bf_window", 1440, time.Minute), MaxJobTest: r.number(tuning, "bf_max_job_test", 500, 1), Continue: tuning.flag("bf_continue"),
			YieldInterval: r.period(tuning, "bf_yield_interval", 2e6, time.Microsecond), YieldSleep: r.period(tuning, "bf_yield_sleep", 5e5, time.Microsecond),
		},
	}
	conf.MaxTime = r.period(tuning, "bf_max_time", int(conf.Interval/time.Second), time.Second)
	conf.NodeSpaceSize = r.number(tuning, "bf_node_space_size", conf.MaxJobTest, 2)
	conf.Settings = bridge.Settings{
		Cycle: conf.Interval, ByArrival: true,
		MaxLimit: r.limit(partition, "maxtime", 0), MinNodes: r.number(partition, "minnodes", 0, 0), MaxNodes: r.number(partition, "maxnodes", 0, 0),
	}
	conf.Settings.Overrun, conf.Settings.LeadTime = slurmcli.LeadTime(conf.KillWait, conf.OverTimeLimit, all["schedulerparameters"])
	if all["prioritytype"] == "priority/multifactor" {
		m := &Multifactor{
			Age: float64(r.number(all, "priorityweightage", 0, 0)), FairShare: float64(r.number(all, "priorityweightfairshare", 0, 0)),
			JobSize: float64(r.number(all, "priorityweightjobsize", 0, 0)), FavorSmall: all["priorityfavorsmall"] == "yes",
			MaxAge: max(time.Minute, r.limit(all, "prioritymaxage", 7*units.Day)), HalfLife: r.limit(all, "prioritydecayhalflife", 7*units.Day),
			CalcPeriod: max(time.Minute, r.limit(all, "prioritycalcperiod", 5*time.Minute)),
		}
		conf.Multifactor, conf.Settings.ByArrival = m, false
		conf.Settings.AgeWeight, conf.Settings.MaxAge, conf.Settings.AgePeriod = int64(m.Age), m.MaxAge, m.CalcPeriod
	}
	conf.Ignored = r.unread(all, tuning)
	return conf, r.err
}
