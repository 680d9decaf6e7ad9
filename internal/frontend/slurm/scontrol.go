package slurm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/term"
)

const scontrolUses = "hold JOBS | release JOBS | show {job [JOB] | partition [NAME] | hostnames [LIST] | hostlist NAMES | config}"

func (c *command) scontrol(ctx context.Context) error {
	var s selection
	s.declareClusters(c.flags)
	oneLine := c.flags.BoolP("oneliner", "o", false, "give each record one line")
	c.alreadySo("all,a", "details,d", "quiet,Q")
	if err := c.parse(scontrolUses); err != nil {
		return err
	}
	args, verb := c.flags.Args(), strings.ToLower(c.flags.Arg(0))
	if len(args) < 2 {
		verb = ""
	} else if verb == "show" {
		entity, name, _ := strings.Cut(args[1], "=")
		verb += " " + expanded(strings.ToLower(entity), []string{"jobs", "jobid", "partitions", "hostnames", "hostlist", "config"})
		args[1] = name
	}
	operands := splitList(strings.Join(args[min(1, len(args)):], ","))
	switch verb {
	case "hold", "uhold", "release":
		s.jobs = operands
		return c.setHeld(ctx, &s, verb != "release")
	case "show job", "show jobs", "show jobid":
		s.jobs, s.stateWords = operands, list{"all"}
		return c.connected(ctx, func(ctx context.Context) error { return c.showJobs(ctx, &s, *oneLine) })
	case "show partitions":
		s.partitions = operands
		return c.connected(ctx, func(ctx context.Context) error { return c.showPartitions(ctx, &s.scope, *oneLine) })
	case "show config":
		return c.connected(ctx, func(ctx context.Context) error { return c.showConfig(ctx, &s.scope) })
	case "show hostnames", "show hostlist":
		return c.showHosts(cmp.Or(strings.Join(operands, ","), os.Getenv("SLURM_JOB_NODELIST")), verb == "show hostlist")
	}
	return errors.New("this scontrol is Tutti's, and knows only: " + scontrolUses)
}

func (c *command) setHeld(ctx context.Context, s *selection, held bool) error {
	if len(s.jobs) == 0 {
		return errNoSuchJob
	}
	var batches [][]uint64
	err := c.connected(ctx, func(ctx context.Context) (err error) {
		if batches, err = c.targets(ctx, s); err == nil && len(slices.Concat(batches...)) == 0 {
			return errNoSuchJob
		}
		return err
	})
	return cmp.Or(err, apply(ctx, batches, func(ctx context.Context, id uint64) error {
		_, err := c.Update(ctx, &tuttiv1.UpdateRequest{Id: id, Held: proto.Bool(held)})
		if notFound(err) {
			return fmt.Errorf("Invalid job id specified for job %d", id) //nolint:staticcheck // Slurm's words
		}
		return err
	}))
}

// appendRecord adds lines of Key=value pairs to text.
func appendRecord(text []byte, oneLine bool, lines ...string) []byte {
	between, end := "\n   ", "\n\n"
	if oneLine {
		between, end = " ", "\n"
	}
	for _, line := range lines {
		text = append(append(text, line...), between...)
	}
	return append(text[:len(text)-len(between)], end...)
}

func (c *command) showJobs(ctx context.Context, s *selection, oneLine bool) error {
	rows, err := c.queue(ctx, s, needsJob|needsCPUs|needsEstimate, true)
	switch {
	case err != nil:
		return err
	case len(rows) == 0 && len(s.jobs) > 0:
		return errNoSuchJob
	case len(rows) == 0:
		c.printf("No jobs in the system\n")
	}
	c.output = append(c.output, term.InChunks(rows, func(chunk []*row) []byte {
		text := make([]byte, 0, 800*len(chunk))
		for _, r := range chunk {
			text = appendRecord(text, oneLine, r.record()...)
		}
		return text
	})...)
	return nil
}

func (r *row) record() []string {
	// Without an equals sign, a user's text cannot pass for a pair.
	text := func(text string) string { return harmless(cmp.Or(text, null), "=") }
	moment, owner := moments("Unknown"), identify(r.User)
	id := fmt.Sprint("JobId=", r.number())
	if r.ArrayId != 0 {
		id += fmt.Sprintf(" ArrayJobId=%d ArrayTaskId=%s", r.ArrayId, r.indices())
	}
	if r.pieces > 1 {
		id += fmt.Sprintf(" HetJobId=%d HetJobOffset=%d", r.number(), r.piece)
	}
	requeue := 1
	if r.details.GetNoRequeue() {
		requeue = 0
	}
	return []string{
		id + " JobName=" + text(r.Name),
		fmt.Sprintf("UserId=%s(%s) GroupId=%s(%s) MCS_label=N/A", text(r.User), owner.uid, owner.group, owner.gid),
		fmt.Sprintf("Priority=%d Nice=0 Account=%s QOS=(null)", r.Priority, text(r.Account)),
		fmt.Sprintf("JobState=%s Reason=%s Dependency=%s", r.state().long, r.reason(), r.dependencies()),
		fmt.Sprintf("Requeue=%d Restarts=%d BatchFlag=1 Reboot=0 ExitCode=%s", requeue, max(r.details.GetAttempt(), 1)-1, r.exitStatus()),
		fmt.Sprintf("RunTime=%s TimeLimit=%s TimeMin=N/A", fully(r.elapsed()), fully(r.Limit)),
		fmt.Sprintf("SubmitTime=%s EligibleTime=%s", moment(r.Submitted), moment(max(r.Submitted, r.details.GetBegin()))),
		fmt.Sprintf("StartTime=%s EndTime=%s Deadline=N/A", moment(r.Start), moment(r.end())),
		"Partition=" + r.cluster,
		"NodeList=" + r.hosts(),
		"BatchHost=" + r.firstHost(),
		fmt.Sprintf("NumNodes=%d NumCPUs=%d", r.size, r.cpus),
		"ReqTRES=" + r.resources(""),
		fmt.Sprintf("MinCPUsNode=%d MinMemoryNode=%s MinTmpDiskNode=%s",
			max(r.request().GetCpus(), 1), memory(r.request().GetMemory(), ""), memory(r.request().GetStorage(), "")),
		"Features=" + text(strings.Join(r.request().GetFeatures(), "&")),
		"OverSubscribe=NO Contiguous=0 Licenses=(null) Network=(null)",
		"WorkDir=" + text(r.paths().GetDir()),
		"Comment=" + text(r.Comment),
		"StdErr=" + text(r.errorFile()),
		"StdIn=" + text(cmp.Or(r.paths().GetInput(), os.DevNull)),
		"StdOut=" + text(r.outputFile()),
	}
}

func (c *command) showPartitions(ctx context.Context, s *scope, oneLine bool) error {
	nodes, limit, err := c.partitions(ctx, s)
	for _, g := range grouped(nodes, false, func(g *group) string { return g.cluster }) {
		isDefault := "NO"
		if g.cluster == c.ClusterNames()[0] {
			isDefault = "YES"
		}
		_, _, _, cpus := g.tally(node.cpus)
		_, _, _, megabytes := g.tally(func(n node) int { return int(n.Attributes.GetMemory() / mebibyte) })
		c.output = append(c.output, appendRecord(nil, oneLine,
			"PartitionName="+g.cluster,
			"AllowGroups=ALL AllowAccounts=ALL AllowQos=ALL",
			"AllocNodes=ALL Default="+isDefault+" QoS=N/A",
			"MaxNodes=UNLIMITED MaxTime="+fully(limit)+" MinNodes=0 MaxCPUsPerNode=UNLIMITED",
			"Nodes="+g.hosts(),
			"OverSubscribe=EXCLUSIVE PreemptMode=OFF",
			fmt.Sprintf("State=UP TotalCPUs=%d TotalNodes=%d", cpus, len(g.members)),
			fmt.Sprintf("TRES=cpu=%d,mem=%dM,node=%d", cpus, megabytes, len(g.members))))
	}
	return err
}

func (c *command) showConfig(ctx context.Context, s *scope) error {
	if err := s.settle(ctx, c); err != nil {
		return err
	}
	c.printf("Configuration data as of %s\n", moments("")(float64(c.now.Unix())))
	setting := func(name string, value any) { c.printf("%-23s = %v\n", name, value) }
	setting("ClusterName", append(s.clusters, c.ClusterNames()...)[0])
	setting("MaxArraySize", jobspec.MaxTasks)
	setting("MinJobAge", fmt.Sprint(minJobAge.Seconds(), " sec"))
	setting("SchedulerType", "sched/backfill")
	setting("SelectType", "select/linear")
	setting("SLURM_VERSION", version)
	return nil
}

// showHosts needs no credential, since scripts call it on nodes.
func (c *command) showHosts(hosts string, compressed bool) error {
	if hosts == "" {
		return errors.New("host list is empty")
	}
	names, err := hostlist.Expand(hosts)
	if compressed {
		names = []string{hostlist.Compress(names)}
	}
	for i, name := range names {
		names[i] = term.Escape(name)
	}
	c.printf("%s\n", strings.Join(names, "\n"))
	return err
}
