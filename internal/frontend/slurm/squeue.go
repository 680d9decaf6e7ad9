package slurm

import (
	"cmp"
	"context"
	"math"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// minJobAge is how long a finished job stays in `squeue -t all`. Slurm's is five
// minutes. But here one cluster's outage fails every listing while the others'
// jobs go on ending, and a tool must still find those afterwards.
const minJobAge = time.Hour

func (c *command) squeue(ctx context.Context) error {
	s := selection{anyCase: true}
	var style queueStyle
	s.declare(c.flags)
	c.flags.VarP(&s.jobs, "jobs", "j", "only these jobs, as 7, 7_3 or 7+1")
	c.flags.VarP(&s.stateWords, "states", "t", "only these states, or all (default pending and running)")
	c.flags.VarP(&s.partitions, "partition", "p", "only these partitions, which are clusters")
	c.flags.VarP(&s.names, "name", "n", "only jobs with these names")
	c.flags.VarP(&s.accounts, "account", "A", "only these accounts")
	c.flags.VarP(&s.nodeLists, "nodelist", "w", "only jobs on these nodes")
	style.declare(c.flags)
	start := c.flags.Bool("start", false, "show pending jobs, in order of their expected starts")
	unfolded := c.flags.BoolP("array", "r", false, "give each task of an array a line")
	exact := c.flags.Bool("noconvert", false, "show memory in megabytes")
	c.alreadySo("all,a", "federation")
	c.lastCounts()
	if err := c.parse("[JOBS]"); err != nil {
		return err
	}
	s.jobs = append(s.jobs, splitList(strings.Join(c.flags.Args(), ","))...)
	if slices.Contains(s.nodeLists, "localhost") {
		s.nodeLists = append(s.nodeLists, thisNode())
	}

	format, sort, states := "%.18i %.9P %.8j %.8u %.2t %.10M %.6D %R", "P,t,-p", list{"PD", "R", "CG"}
	if *start {
		format, sort, states = "%.18i %.9P %.8j %.8u %.2t %.19S %.6D %20Y %R", "S", list{"PD"}
	} else if style.long {
		format = "%.18i %.9P %.8j %.8u %.8T %.10M %.9l %.6D %R"
	}
	usual := len(s.stateWords) == 0
	if usual {
		s.stateWords = states
	}
	all := queueFields(*exact)
	l, err := queueLayout(c, style, all, format)
	if err != nil {
		return err
	}
	order, err := all.ordering(cmp.Or(style.sort, sort))
	if err != nil {
		return err
	}
	return c.connected(ctx, func(ctx context.Context) error {
		rows, err := c.queue(ctx, &s, l.traits()|order.traits()&^(showsState|showsReason), !*unfolded)
		if usual {
			// An ended piece has no nodes. It stays only if its job would otherwise seem to be gone.
			rows = slices.DeleteFunc(rows, (*row).outlived)
		}
		if err == nil {
			sections(c, &s.scope, l, order.sorted(rows), func(r *row) string { return r.section })
		}
		return err
	})
}

// thisNode returns the name that this machine has, or would have, as a node.
func thisNode() string {
	host, _ := os.Hostname() // Without one, no node matches.
	short, _, _ := strings.Cut(host, ".")
	return cmp.Or(os.Getenv("SLURMD_NODENAME"), short, "localhost")
}

// queue returns the selected rows, with all that their fields need.
func (c *command) queue(ctx context.Context, s *selection, needs trait, fold bool) ([]*row, error) {
	s.widen(ctx, c)
	if err := s.settle(ctx, c); err != nil {
		return nil, err
	}
	since := float64(c.now.Add(-minJobAge).Unix())
	jobs, err := s.fetch(ctx, c, reach{needs: needs, finished: s.wantsFinished(), period: period{from: since}})
	if err != nil {
		return nil, err
	}
	// Tools poll until Slurm has forgotten the job, and says so.
	forgotten := !s.wantsFinished() && !slices.ContainsFunc(jobs, func(job *tuttiv1.Summary) bool { return !jobspec.Finished(job.State) || jobspec.Recorded(job) >= since })
	if len(s.jobs) == 1 && (len(jobs) == 0 || forgotten) {
		return nil, errNoSuchJob
	}
	rows := s.rows(c, jobs, func(r *row) bool { return slices.Contains(s.states, r.state()) || s.cannotJudge(r) })
	if err := s.refuseToGuess(rows, needs); err != nil {
		return nil, err
	}
	if fold {
		rows = folded(rows)
	}
	return rows, c.complete(ctx, rows, needs)
}

func queueFields(exact bool) fields[row] {
	moment, unit := moments("N/A"), ""
	if exact {
		unit = "M"
	}
	byID := func(r *row) float64 { return float64(r.Id) }
	return append(fields[row]{
		word("i JobArrayID", "JOBID", whole|identifying, (*row).label).by(byID),
		count("A JobID", "JOBID", identifying, func(r *row) int { return int(r.number()) }),
		count("F ArrayJobID", "ARRAY_JOB_ID", identifying, func(r *row) int { return int(r.family()) }),
		word("K ArrayTaskID", "ARRAY_TASK_ID", whole, (*row).indices).by(byID),
		word("j Name", "NAME", free, func(r *row) string { return cmp.Or(r.Name, null) }),
		word("u UserName", "USER", free, func(r *row) string { return r.User }),
		word("U UserID", "UID", whole, func(r *row) string { return identify(r.User).uid }),
		word("g GroupName", "GROUP", 0, func(r *row) string { return identify(r.User).group }),
		word("G GroupID", "GROUP", whole, func(r *row) string { return identify(r.User).gid }),
		word("a Account", "ACCOUNT", free, func(r *row) string { return cmp.Or(r.Account, null) }),
		word("k Comment", "COMMENT", free, func(r *row) string { return cmp.Or(r.Comment, null) }),
		word("P Partition", "PARTITION", 0, (*row).partition),
		word("Cluster", "CLUSTER", 0, func(r *row) string { return r.cluster }),
		word("t StateCompact", "ST", showsState, func(r *row) string { return r.shownState().short }),
		word("T State", "STATE", showsState, func(r *row) string { return r.shownState().long }),
		word("r Reason", "REASON", needsEstimate|showsReason, (*row).reason),
		word("R ReasonList", "NODELIST(REASON)", needsEstimate|showsReason, (*row).hostsOrReason),
		word("N NodeList", "NODELIST", 0, (*row).hosts),
		word("B BatchHost", "EXEC_HOST", 0, (*row).firstHost),
		count("D NumNodes", "NODES", 0, (*row).nodeCount),
		byCPUs(count("C NumCPUs", "CPUS", needsCPUs, func(r *row) int { return r.has.cpus })),
		count("p Q Priority PriorityLong", "PRIORITY", 0, func(r *row) int { return int(r.Priority) }),
		count("exit_code", "EXIT_CODE", 0, func(r *row) int { return r.exitCode() << 8 }),
		measure("M TimeUsed", "TIME", whole, (*row).elapsed, briefly),
		measure("l TimeLimit", "TIME_LIMIT", whole, func(r *row) float64 { return r.limit() }, briefly),
		measure("L TimeLeft", "TIME_LEFT", whole, func(r *row) float64 { return r.limit() - r.elapsed() }, briefly),
		measure("V SubmitTime", "SUBMIT_TIME", 0, func(r *row) float64 { return r.Submitted }, moment),
		measure("e EndTime", "END_TIME", needsEstimate, (*row).end, moment),
		measure("S StartTime", "START_TIME", needsEstimate, (*row).likelyStart, moment).
			by(func(r *row) float64 { return cmp.Or(r.likelyStart(), math.MaxFloat64) }),
		measure("LatestStart", "LATEST_START", needsEstimate, func(r *row) float64 { return r.Forecast.GetLatest() }, moment),

		word("E Dependency", "DEPENDENCY", needsAfter, (*row).dependencies),
		word("Z WorkDir", "WORK_DIR", needsPaths|free, func(r *row) string { return cmp.Or(r.paths().GetDir(), null) }),
		word("StdOut", "STDOUT", needsPaths|free, func(r *row) string { return cmp.Or(r.outputFile(), null) }),
		word("StdErr", "STDERR", needsPaths|free, func(r *row) string { return cmp.Or(r.errorFile(), null) }),
		word("x ExcNodes", "EXC_NODES", needsPiece|free, func(r *row) string { return r.request().GetExclude() }),
		word("f Feature", "FEATURES", needsPiece|free, func(r *row) string { return cmp.Or(strings.Join(r.request().GetFeatures(), "&"), null) }),
		word("b tres-per-node Gres", "TRES_PER_NODE", needsPiece, (*row).gpus),
		word("tres-alloc tres", "TRES_ALLOC", needsPiece|needsCPUs, func(r *row) string { return r.trackable(r.allocated(), r.nodeCount(), unit) }),
		count("c MinCpus", "MIN_CPUS", needsPiece, func(r *row) int { return max(int(r.request().GetCpus()), 1) }),
		word("m MinMemory", "MIN_MEMORY", needsPiece|whole, func(r *row) string { return memory(r.request().GetMemory(), unit) }).
			by(func(r *row) float64 { return float64(r.request().GetMemory()) }),
		word("d MinTmpDisk", "MIN_TMP_DISK", needsPiece|whole, func(r *row) string { return memory(r.request().GetStorage(), unit) }),
	}, unsetQueueFields()...)
}

// unsetQueueFields are the rest of those that Open OnDemand asks for.
func unsetQueueFields() fields[row] {
	return fields[row]{
		fixed[row]("h OverSubscribe", "OVER_SUBSCRIBE", "NO"), fixed[row]("H Sockets", "SOCKETS_PER_NODE", "*"),
		fixed[row]("I Cores", "CORES_PER_SOCKET", "*"), fixed[row]("J Threads", "THREADS_PER_CORE", "*"), fixed[row]("z SCT", "S:C:T", "*:*:*"),
		fixed[row]("n ReqNodes", "REQ_NODES", ""), fixed[row]("Y SchedNodes", "SCHEDNODES", null),
		fixed[row]("o Command", "COMMAND", null), fixed[row]("O Contiguous", "CONTIGUOUS", "0"), fixed[row]("q QOS", "QOS", null),
		word("v Reservation", "RESERVATION", free, func(r *row) string { return cmp.Or(r.Reservation, null) }),
		fixed[row]("w WCKey", "WCKEY", null), fixed[row]("W Licenses", "LICENSES", null),
		fixed[row]("X CoreSpec", "CORE_SPEC", "N/A"), fixed[row]("y Nice", "NICE", "0"),
	}
}

func (r *row) hostsOrReason() string {
	if s := r.state(); s == pending || s == failed || s == timedOut || r.Silence != nil {
		return "(" + r.reason() + ")"
	}
	return r.hosts()
}

func (r *row) naming() hostlist.Naming { return r.piece < len(r.Portions) && r.Portions[r.piece] != 0 }

func (r *row) firstHost() string {
	if names, _ := hostlist.Expand(r.hosts()); len(names) > 0 {
		return r.naming().Machine(names[0])
	}
	return "n/a"
}

func (r *row) gpus() string {
	if r.request().GetGpus() == 0 {
		return "N/A"
	}
	return "gres/" + gres(r.request().GpuType, r.request().Gpus)
}

// An identity is what this machine knows of a user.
type identity struct{ uid, gid, group string }

// identities holds a function for each name, so that rows which are laid out side by
// side share one lookup.
var identities sync.Map

func identify(name string) identity {
	known, ok := identities.Load(name)
	if !ok {
		known, _ = identities.LoadOrStore(name, sync.OnceValue(func() identity { return lookUp(name) }))
	}
	return known.(func() identity)()
}

func lookUp(name string) identity {
	u, err := user.Lookup(name)
	if err != nil {
		nobody := strconv.Itoa(math.MaxUint16 - 1)
		return identity{nobody, nobody, "nobody"}
	}
	if g, err := user.LookupGroupId(u.Gid); err == nil {
		return identity{u.Uid, u.Gid, g.Name}
	}
	return identity{u.Uid, u.Gid, u.Gid}
}
