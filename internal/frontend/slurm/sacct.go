package slurm

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"time"

	"tutti/internal/frontend/sbatch"
	"tutti/internal/scheduling/jobspec"
)

func (c *command) sacct(ctx context.Context) error {
	var s selection
	var style ruledStyle
	s.declare(c.flags)
	c.flags.VarP(&s.jobs, "jobs", "j", "only these jobs, as 7, 7_3 or 7+1")
	c.flags.VarP(&s.stateWords, "state", "s", "only jobs that were in these states during the period")
	c.flags.VarP(&s.partitions, "partition", "r", "only these partitions, which are clusters")
	c.flags.Var(&s.names, "name", "only jobs with these names")
	c.flags.VarP(&s.accounts, "accounts", "A", "only these accounts")
	c.flags.VarP(&s.nodeLists, "nodelist", "N", "only jobs on these nodes")
	everyone := c.lifting(&s.users, "allusers", "a", "everyone's jobs, which is the default for an admin")
	everywhere := c.lifting(&s.named, "allclusters", "L", "every cluster's jobs, which is the default")
	from := c.flags.StringP("starttime", "S", "", "the period's start (default midnight)")
	until := c.flags.StringP("endtime", "E", "now", "the period's end")
	style.declare(c.flags)
	brief := c.flags.BoolP("brief", "b", false, "print JobID, State and ExitCode")
	unfolded := c.flags.Bool("array", false, "give each queued task of an array a line")
	unit := c.flags.String("units", "", "show memory in K, M, G, T or P")
	exact := c.flags.Bool("noconvert", false, "show memory in megabytes")
	listFields := c.flags.BoolP("helpformat", "e", false, "list the fields")
	apart := c.flags.BoolP("duplicates", "D", false, "give each run of a requeued job a line")
	c.alreadySo("allocations,X")
	if err := c.parse(""); err != nil {
		return err
	}
	s.overridden, *unit = *everywhere, strings.ToUpper(*unit)
	if *exact {
		*unit = cmp.Or(*unit, "M")
	}
	if len(*unit) > 1 || !strings.Contains(memoryUnits, *unit) {
		return fmt.Errorf("the unit %.40q is not K, M, G, T or P", *unit)
	}
	all := accountingFields(*unit)
	if *listFields {
		for _, f := range all {
			c.printf("%s\n", f.header)
		}
		return nil
	}
	if *brief {
		style.format = append(list{"JobID", "State", "ExitCode"}, style.format...)
	}
	l, err := all.ruled(style, cmp.Or(strings.Trim(os.Getenv("SACCT_FORMAT"), ", "), "JobID,JobName,Partition,Account,AllocCPUS,State,ExitCode"))
	if err != nil {
		return err
	}
	return c.connected(ctx, func(ctx context.Context) error {
		if len(s.users) == 0 && len(s.jobs) == 0 && !*everyone && !c.Admin() {
			s.users = list{"me"}
		}
		s.widen(ctx, c)
		if err := s.settle(ctx, c); err != nil {
			return err
		}
		p, err := periodOf(&s, *from, *until, c.now)
		if err != nil {
			return err
		}
		jobs, err := s.fetch(ctx, c, reach{needs: l.traits(), finished: true, period: p})
		if err != nil {
			return err
		}
		rows, err := c.during(ctx, &s, jobs, p, *apart)
		if err != nil {
			return err
		}
		// A tool names its fields. The usual ones are for people, who can read UNKNOWN.
		if err := s.refuseToGuess(rows, l.traits()); err != nil && len(style.format) > 0 {
			return err
		}
		if !*unfolded {
			rows = folded(rows)
		}
		if err := cmp.Or(c.complete(ctx, rows, l.traits()), c.addRuns(ctx, rows, l.traits())); err != nil {
			return err
		}
		// Ids rise with time only within a scheduler.
		l.print(c, ordering[row]{{field: &field[row]{order: func(r *row) float64 { return r.Submitted }}}}.sorted(rows))
		return nil
	})
}

// A period includes both its ends.
type period struct{ from, until float64 }

// periodOf follows Slurm's defaults, but for states in which runs end: there
// Slurm's period is an instant, and finds nothing.
func periodOf(s *selection, from, until string, now time.Time) (p period, err error) {
	instant := len(s.states) > 0 && !s.wantsFinished() && !slices.Contains(s.states, requeued)
	read := func(text string) float64 {
		t, bad := parsePast(text, now)
		err = cmp.Or(err, bad)
		return float64(t.Unix())
	}
	switch {
	case from != "":
		p.from = read(from)
	case len(s.jobs) > 0:
	case instant:
		p.from = float64(now.Unix())
	default:
		p.from = read("today")
	}
	// The site's clock may be ahead of this one, and a new job must not be missed.
	p.until = math.Inf(1)
	if !strings.EqualFold(until, "now") {
		p.until = read(until) + 1
	}
	return p, err
}

// parsePast reads a time as sbatch does, but a time of day is today's, and it may be before now.
func parsePast(text string, now time.Time) (t time.Time, err error) {
	lower := strings.ToLower(text)
	midnight := time.Date(now.Year(), now.Month(), now.Day(), 0, 0, 0, 0, now.Location())
	switch ago, before := strings.CutPrefix(lower, "now-"); {
	case before:
		t, err = sbatch.ParseTime("now+"+ago, now)
		t = now.Add(now.Sub(t))
	case strings.HasPrefix(lower, "now"):
		t, err = sbatch.ParseTime(lower, now)
	case lower == "yesterday":
		t = midnight.AddDate(0, 0, -1)
	default:
		t, err = sbatch.ParseTime(inYear(lower, now), midnight)
	}
	if err != nil {
		err = fmt.Errorf("%.40q is not a time such as now-2days, 16:00, 03/01/27 or 2027-03-01T18:30", text)
	}
	return t, err
}

// inYear completes a date that has no year, such as 0301 or 3/1-18:30. As in Slurm, a later month than the present one is last year's.
func inYear(text string, now time.Time) string {
	date, clock, _ := strings.Cut(strings.Replace(text, "t", "-", 1), "-")
	for _, layout := range sbatch.Yearless {
		if t, err := time.Parse(layout, date); err == nil && !strings.Contains(clock, "-") {
			year := now.Year()
			if t.Month() > now.Month() {
				year--
			}
			return fmt.Sprintf("%s%02d %s", t.Format("01/02/"), year%100, clock)
		}
	}
	return text
}

// saw reports whether a job was in one of the states, or else unfinished, at some time in p.
func (p period) saw(r *row, states []state) bool {
	during := func(from, until float64) bool { return from != 0 && from < p.until && (until == 0 || until >= p.from) }
	// As in Slurm, a job is finished from when its scheduler hears of that.
	finished := jobspec.Recorded(r.Summary)
	if len(states) == 0 {
		return during(r.Submitted, finished)
	}
	return slices.Contains(states, pending) && (during(r.Submitted, cmp.Or(r.started(), r.Ended)) || r.mayBeQueued() && during(r.Submitted, 0)) ||
		slices.Contains(states, running) && during(r.started(), r.ended()) ||
		slices.Contains(states, completing) && r.state() == completing && during(r.ended(), 0) ||
		slices.Contains(states, r.state()) && during(finished, finished)
}

func accountingFields(unit string) fields[row] {
	moment := moments("Unknown")
	allocated := func(r *row, n int) int {
		if r.started() == 0 {
			return 0
		}
		return n
	}
	all := fields[row]{
		word("JobID", "", whole|identifying, (*row).label).wide(-12),
		count("JobIDRaw", "", identifying, func(r *row) int { return int(r.number()) }).wide(-12),
		word("JobName", "", free, func(r *row) string { return cmp.Or(r.Name, "allocation") }),
		word("User", "", free, func(r *row) string { return r.User }).wide(9),
		word("UID", "", whole, func(r *row) string { return identify(r.User).uid }).wide(6),
		word("GID", "", whole, func(r *row) string { return identify(r.User).gid }).wide(6),
		word("Group", "", 0, func(r *row) string { return identify(r.User).group }).wide(9),
		word("Reservation", "", free, func(r *row) string { return r.Reservation }),
		word("Account", "", free, func(r *row) string { return r.Account }),
		word("Comment", "", free, func(r *row) string { return r.Comment }).wide(14),
		word("Partition", "", 0, (*row).partition),
		word("Cluster", "", 0, func(r *row) string { return r.cluster }),
		word("State", "", showsState, func(r *row) string { return r.shownState().long }),
		word("Reason", "", needsEstimate|showsReason, (*row).reason).wide(22),
		word("ExitCode", "", whole, (*row).exitStatus).wide(8),
		// It is the highest of the steps', which are not recorded.
		fixed[row]("DerivedExitCode", "", "").wide(15),
		count("Priority", "", 0, func(r *row) int { return int(r.Priority) }),
		word("NodeList", "", 0, func(r *row) string { return cmp.Or(r.hosts(), "None assigned") }).wide(15),
		count("NNodes", "", 0, (*row).nodeCount).wide(8),
		count("ReqNodes", "", 0, func(r *row) int { return r.size }).wide(8),
		count("AllocNodes", "", 0, func(r *row) int { return allocated(r, r.nodeCount()) }),
		byCPUs(count("AllocCPUS", "", needsCPUs, func(r *row) int { return allocated(r, r.has.cpus) })),
		byCPUs(count("NCPUS", "", needsCPUs, func(r *row) int { return allocated(r, r.has.cpus) })),
		count("ReqCPUS", "", needsPiece, func(r *row) int { return r.asked().cpus }).wide(8),
		word("ReqMem", "", needsPiece|whole, func(r *row) string { return memory(r.request().GetMemory()*int64(r.size), unit) }),
		word("ReqTRES", "", needsPiece, func(r *row) string { return r.trackable(r.asked(), r.size, unit) }),
		word("AllocTRES", "", needsPiece|needsCPUs, func(r *row) string {
			text := r.trackable(r.allocated(), r.nodeCount(), unit)
			return text[:allocated(r, len(text))]
		}),
		word("WorkDir", "", needsPaths|free, func(r *row) string { return r.paths().GetDir() }).wide(20),
		word("StdOut", "", needsPaths|free, (*row).outputFile).wide(20),
		word("StdErr", "", needsPaths|free, (*row).errorFile).wide(20),
		measure("Submit", "", 0, func(r *row) float64 { return r.Submitted }, moment).wide(19),
		measure("Eligible", "", needsJob, (*row).eligible, moment).wide(19),
		measure("Start", "", 0, (*row).started, moment).wide(19),
		measure("End", "", 0, (*row).ended, moment).wide(19),
		measure("Elapsed", "", whole, (*row).elapsed, fully),
		measure("ElapsedRaw", "", whole, (*row).elapsed, integer),
		byCPUs(measure("CPUTime", "", whole|needsCPUs|needsRuns, (*row).cpuTime, fully)),
		byCPUs(measure("CPUTimeRAW", "", whole|needsCPUs|needsRuns, (*row).cpuTime, integer)),
		measure("Timelimit Time", "", whole, func(r *row) float64 { return r.limit() }, fully),
		measure("TimelimitRaw", "", whole, func(r *row) float64 { return math.Ceil(r.limit() / 60) }, integer),
	}
	// Tutti measures no use of memory or processors, and has no steps or such labels.
	for name := range strings.FieldsSeq(`MaxRSS MaxRSSNode MaxRSSTask AveRSS MaxVMSize AveVMSize MaxPages AvePages MinCPU AveCPU TotalCPU
		UserCPU SystemCPU MaxDiskRead AveDiskRead MaxDiskWrite AveDiskWrite ConsumedEnergy NTasks QOS
		AdminComment SystemComment ReqGRES AllocGRES WCKey`) {
		all = append(all, fixed[row](name, "", ""))
	}
	for i := range all {
		f := &all[i]
		f.header, _, _ = strings.Cut(f.keys, " ")
		f.width = cmp.Or(f.width, 10)
	}
	return all
}

// eligible leaves out any wait for a release or a dependency, whose end is not saved.
func (r *row) eligible() float64 { return max(r.Submitted, r.details.GetBegin()) }

// exitStatus has no signal, since Tutti reports one as a shell does.
func (r *row) exitStatus() string { return fmt.Sprint(r.exitCode(), ":0") }
