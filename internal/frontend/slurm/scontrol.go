package slurm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/term"
)

const scontrolUses = "hold JOBS | release JOBS | requeue JOBS | requeuehold JOBS | update JobId=JOBS TimeLimit=TIME | show {job [JOB] | node [LIST] | partition [NAME] | reservation [NAME] | hostnames [LIST] | hostlist NAMES | config}"

func (c *command) scontrol(ctx context.Context) error {
	var s selection
	s.declareClusters(c.flags)
	oneLine := c.flags.BoolP("oneliner", "o", false, "give each record one line")
	c.alreadySo("all,a", "details,d", "quiet,Q")
	c.lastCounts()
	if err := c.parse(scontrolUses); err != nil {
		return err
	}
	args, verb := c.flags.Args(), strings.ToLower(c.flags.Arg(0))
	if len(args) < 2 {
		verb = ""
	} else if verb == "show" {
		entity, name, _ := strings.Cut(args[1], "=")
		verb += " " + expanded(strings.ToLower(entity), []string{"jobs", "jobid", "nodes", "partitions", "reservations", "hostnames", "hostlist", "config"})
		args[1] = name
	}
	operands := splitList(strings.Join(args[min(1, len(args)):], ","))
	switch verb {
	case "hold", "uhold", "release":
		s.jobs = operands
		return c.update(ctx, &s, func(ids []uint64) error {
			return c.change(ctx, &tuttiv1.ChangeRequest{Ids: ids, Held: new(verb != "release"), AsOwner: verb == "uhold"}, updateError)
		})
	case "requeue", "requeuehold":
		return c.requeue(ctx, &s, operands, verb == "requeuehold")
	case "update":
		return c.updateJobs(ctx, &s, args[1:])
	case "show job", "show jobs", "show jobid":
		s.jobs, s.stateWords = operands, list{"all"}
		return c.connected(ctx, func(ctx context.Context) error { return c.showJobs(ctx, &s, *oneLine) })
	case "show nodes":
		return c.connected(ctx, func(ctx context.Context) error { return c.showNodes(ctx, &s.scope, operands, *oneLine) })
	case "show partitions":
		s.partitions = operands
		return c.connected(ctx, func(ctx context.Context) error { return c.showPartitions(ctx, &s.scope, *oneLine) })
	case "show reservations":
		return c.connected(ctx, func(ctx context.Context) error { return c.showReservations(ctx, &s.scope, operands, *oneLine) })
	case "show config":
		return c.connected(ctx, func(ctx context.Context) error { return c.showConfig(ctx, &s.scope) })
	case "show hostnames", "show hostlist":
		// A list that is given but empty is likely an unset variable, and must not stand for the job's own.
		if len(args) == 2 && len(operands) == 0 {
			operands = []string{os.Getenv("SLURM_JOB_NODELIST")}
		}
		return c.showHosts(strings.Join(operands, ","), verb == "show hostlist")
	}
	return errors.New("this scontrol is Tutti's, and knows only: " + scontrolUses)
}

// update makes a change to the selected jobs.
func (c *command) update(ctx context.Context, s *selection, change func(ids []uint64) error) error {
	if len(s.jobs) == 0 {
		return errNoSuchJob
	}
	var ids []uint64
	var known []*tuttiv1.Summary
	err := c.connected(ctx, func(ctx context.Context) (err error) {
		ids, known, err = c.targets(ctx, s)
		if ids = append(ids, s.finishedByName(known)...); err == nil && len(ids) == 0 {
			return errNoSuchJob
		}
		return err
	})
	if err != nil {
		return err
	}
	return errors.Join(change(ids), s.missingTasks(known))
}

// updateError words a job's error, which may be nil.
func updateError(id uint64, err error) error {
	if notFound(err) {
		return fmt.Errorf("Invalid job id specified for job %d", id) //nolint:staticcheck // Slurm's words
	} else if err != nil && !errors.Is(err, client.ErrRefused) {
		return fmt.Errorf("job %d: %w", id, err)
	}
	return err
}

func (c *command) showJobs(ctx context.Context, s *selection, oneLine bool) error {
	rows, err := c.queue(ctx, s, needsJob|needsAfter|needsCPUs|needsEstimate|showsState|showsReason, true)
	switch {
	case err != nil:
		return err
	case len(rows) == 0 && len(s.jobs) > 0:
		return errNoSuchJob
	case len(rows) == 0:
		c.printf("No jobs in the system\n")
	}
	moment := moments("Unknown")
	c.output = append(c.output, term.InChunks(rows, func(chunk []*row) []byte {
		w := &records{text: make([]byte, 0, 900*len(chunk)), oneLine: oneLine}
		for _, r := range chunk {
			r.record(w, moment)
		}
		return w.text
	})...)
	return nil
}

func (c *command) showPartitions(ctx context.Context, s *scope, oneLine bool) error {
	nodes, limits, err := c.partitions(ctx, s)
	w := &records{oneLine: oneLine}
	for _, g := range grouped(nodes, false, func(g *group) string { return g.cluster }) {
		isDefault := "NO"
		if g.cluster == c.ClusterNames()[0] {
			isDefault = "YES"
		}
		_, _, _, cpus := g.tally(node.cpus)
		_, _, _, megabytes := g.tally(func(n node) int { return int(n.Attributes.GetMemory() / mebibyte) })
		w.line("PartitionName", g.cluster)
		w.line("AllowGroups", "ALL", "AllowAccounts", "ALL", "AllowQos", "ALL")
		w.line("AllocNodes", "ALL", "Default", isDefault, "QoS", "N/A")
		w.line("MaxNodes", "UNLIMITED", "MaxTime", fully(limits[g.cluster]), "MinNodes", "0", "MaxCPUsPerNode", "UNLIMITED")
		w.line("Nodes", g.hosts())
		w.line("OverSubscribe", "EXCLUSIVE", "PreemptMode", "OFF")
		w.line("State", "UP", "TotalCPUs", strconv.Itoa(cpus), "TotalNodes", strconv.Itoa(len(g.members)))
		w.line("TRES", fmt.Sprintf("cpu=%d,mem=%dM,node=%d", cpus, megabytes, len(g.members)))
		w.end()
	}
	c.output = append(c.output, w.text)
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
