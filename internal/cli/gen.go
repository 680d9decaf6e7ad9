package cli

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/lab/gen"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/jsonl"
)

func newGenCommand() *cobra.Command {
	var sitePath, out, logPath string
	config := gen.Defaults()
	cmd := &cobra.Command{
		Use:   "gen",
		Short: "Write a seeded workload for sim or bench",
		Long: "Write a seeded workload for sim or bench. By default it keeps every cluster saturated for a day.\n" +
			"Counts and rates that are left out, or shown as -1, are scaled to the site.",
		Example: "  tutti gen --duration 3d --seed 7 --out days.jsonl.gz\n" +
			"  tutti gen --duration 2m --compress 60 --faults 4/m --out faults.jsonl\n" +
			"  tutti gen --swf KTH-SP2.swf.gz --couple 0.1 --out kth.jsonl",
		Args: cobra.NoArgs,
	}
	cmd.PersistentFlags().StringVar(&sitePath, "site", "", "the site `FILE` (default: Harrowgate)")
	cmd.PersistentFlags().StringVarP(&out, "out", "o", "", "the `FILE` to write, compressed if it ends in .gz (default: standard output)")
	cmd.Flags().Uint64Var(&config.Seed, "seed", config.Seed, "the same seed gives the same trace")
	cmd.Flags().StringVar(&logPath, "swf", "", "convert this `FILE`, a log in the Standard Workload Format")
	workflows := cmd.Flags().Float64("alternatives", 0, "the share of workflows in which one piece may also run on another cluster")
	jobs := cmd.Flags().Float64("job-alternatives", 0, "the same for ordinary jobs")
	var onLoss tuttiv1.NodeLoss
	cmd.Flags().Var(typedFlag[tuttiv1.NodeLoss]{&onLoss, jobspec.ParseNodeLoss, nil}, "on-node-loss", "give workflows this `setting`: requeue, replace or continue")
	widest := cmd.Flags().Int32("on-node-loss-from", 0, "only those that have so many `nodes` in all")
	model, logFlags := workloadFlags(&config), addTraceFlags(cmd)
	cmd.Flags().AddFlagSet(model)
	build := func(s *site.Site) (*trace.Trace, error) {
		if logPath == "" {
			if err := logFlags.refuseLogFlags(); err != nil {
				return nil, err
			}
			return gen.Generate(s, config)
		}
		var err error
		model.VisitAll(func(f *pflag.Flag) {
			if f.Changed {
				err = fmt.Errorf("--%s does not apply to an SWF log", f.Name)
			}
		})
		if err != nil {
			return nil, err
		}
		return logFlags.loadLog(logPath, s)
	}
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		_, slurms, err := siteAndSlurms(sitePath)
		if err != nil {
			return err
		}
		s := slurms.WithNodes
		if !(min(*workflows, *jobs) >= 0 && max(*workflows, *jobs) <= 1) {
			return badInput(errors.New("the shares with alternatives must be from 0 to 1"))
		}
		t, err := build(s)
		if err != nil {
			return badInput(err)
		}
		gen.AddAlternatives(s, t, *workflows, *jobs, config.Seed)
		if onLoss != 0 {
			gen.SetOnNodeLoss(t, jobspec.NodeLossWord(onLoss), *widest)
		}
		fmt.Fprintln(cmd.ErrOrStderr(), gen.Describe(s, t))
		return writeOut(cmd, out, t.Write)
	}
	cmd.AddCommand(newGenSiteCommand(&sitePath, &out))
	return cmd
}

func workloadFlags(c *gen.Config) *pflag.FlagSet {
	f := pflag.NewFlagSet("workload", pflag.ContinueOnError)
	f.Var(durationFlag(&c.Duration), "duration", "the `duration` of the trace")
	f.Float64Var(&c.Compress, "compress", c.Compress, "make jobs this many times shorter, and the automatic rates as much higher")
	f.Float64Var(&c.Load, "load", c.Load, "the work that arrives, as a share of each cluster's capacity")
	f.IntVar(&c.Users, "users", c.Users, "how many users there are (1800 on Harrowgate)")
	f.IntVar(&c.Accounts, "accounts", c.Accounts, "how many accounts the users are dealt into")
	f.IntVar(&c.Backlog, "backlog", c.Backlog, "jobs queued before the clock starts (4 for each node)")
	f.IntVar(&c.BacklogUsers, "backlog-users", c.BacklogUsers, "how many of the users own the backlog (all)")
	f.IntVar(&c.BacklogWorkflows, "backlog-workflows", c.BacklogWorkflows, "how many of those are workflows (1 in 40)")
	f.Var(&c.Jobs, "jobs", "ordinary jobs, as in 13000/s; auto follows --load")
	f.Var(&c.Workflows, "workflows", "workflows, as in 400/s; auto is 300/h on Harrowgate")
	f.Var(&c.Bookings, "bookings", "bookings, as in 6/h, by the site's accounts that may book")
	f.Var(&c.UrgentStarts, "urgent-starts", "urgent workflows, as in 4/h, by the site's accounts that have the right")
	f.BoolVar(&c.UrgentKills, "urgent-kills", false, "kill a leader within a minute of each")
	f.Float64Var(&c.Preemptible, "preemptible", 0, "the share of jobs that are preemptible")
	f.Var(&c.Queries, "queries", "status queries and listings; auto is 30/h on Harrowgate")
	f.Var(&c.NodeFailures, "node-failures", "node failures; auto is one a year for each node")
	f.Float64Var(&c.Silent, "silent", c.Silent, "the share of node failures in which the machine dies, is cut off or is paused without a word")
	f.Float64Var(&c.Forever, "forever", c.Forever, "the share of failed or dead nodes that never return")
	f.Float64SliceVar(&c.Prolog, "prolog", nil, "give every node a prolog of from `LEAST,MOST` seconds")
	f.Float64SliceVar(&c.Epilog, "epilog", nil, "and an epilog of from `LEAST,MOST` seconds")
	f.Float64Var(&c.Sick, "sick", c.Sick, "the share of nodes that fail their launches or prologs, or hang, without a word")
	f.IntVar(&c.Ensembles, "ensembles", c.Ensembles, "how many ensembles there are, each submitted in 2 s (2 a day on Harrowgate)")
	f.IntVar(&c.EnsembleSize, "ensemble-size", c.EnsembleSize, "workflows in each ensemble")
	f.IntVar(&c.Pieces, "pieces", c.Pieces, "the fewest clusters that a workflow spans (2)")
	f.IntVar(&c.Giant, "giant", c.Giant, "book one workflow of this many `NODES` for mid-run")
	f.Float64Var(&c.Wide, "wide", c.Wide, "the share of workflows that take 512+64 or 256+32 nodes")
	f.Float64Var(&c.Cancels, "cancels", c.Cancels, "the share of jobs that are cancelled")
	f.Float64Var(&c.Begins, "begins", c.Begins, "the share of jobs with a begin time")
	f.Float64Var(&c.Urgent, "urgent", c.Urgent, "the share of jobs with admin priority")
	f.IntVar(&c.UrgentWorkflows, "urgent-workflows", c.UrgentWorkflows, "how many of the backlog's workflows have admin priority")
	f.Float64Var(&c.Tied, "tied", c.Tied, "the share of the largest cluster's work that asks for one kind of node, with a skew")
	f.IntVar(&c.IdleKinds, "idle-kinds", c.IdleKinds, "how many of its kinds no work is tied to")
	f.Var(&c.Trickle, "trickle", "small jobs for those idle kinds, as in 30/m")
	f.Var(&c.Faults, "faults", "random process faults, as in 4/m")
	f.StringSliceVar(&c.FaultKinds, "fault-kinds", c.FaultKinds, "the faults to draw from")
	f.StringVar(&c.KillLeader, "kill-leader", "", "kill the leader of this `SCHEDULER` (parent or a cluster) in mid-run")
	return f
}

func newGenSiteCommand(sitePath, out *string) *cobra.Command {
	var scale, compress float64
	var federation bool
	var kinds, clusters int
	cmd := &cobra.Command{
		Use:   "site",
		Short: "Write a larger or smaller copy of a site's clusters",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := siteOrHarrowgate(*sitePath)
			if err != nil {
				return err
			}
			if !(scale > 0 && scale <= 100 && compress >= 1) {
				return badInput(errors.New("--scale must be above 0 and at most 100, and --compress at least 1"))
			}
			if cmd.Flags().Changed("kinds") {
				if s, err = gen.SplitKinds(s, kinds); err != nil {
					return badInput(err)
				}
			}
			text := gen.ScaledSite(s, scale)
			switch {
			case clusters < 0 || clusters > 100:
				return badInput(errors.New("--clusters must be from 1 to 100"))
			case clusters > 0:
				text = gen.EqualClusters(s, clusters, int(scale*gen.Nodes(s)))
			case federation:
				text = gen.Federation(s)
			}
			if compress > 1 {
				text += gen.CompressedPolicy(s, compress)
			}
			return writeOut(cmd, *out, func(w io.Writer) error {
				_, err := io.WriteString(w, text)
				return err
			})
		},
	}
	cmd.Flags().Float64Var(&scale, "scale", 1, "multiply every cluster's nodes by this")
	cmd.Flags().Float64Var(&compress, "compress", 1, "shorten the horizon and the half-life to suit a trace with this --compress")
	cmd.Flags().IntVar(&kinds, "kinds", 0, "split the largest cluster into this many kinds of node")
	cmd.Flags().IntVar(&clusters, "clusters", 0, "share the nodes equally among this many clusters")
	cmd.Flags().BoolVar(&federation, "federation", false, "40 clusters with 250,000 nodes, 100,000 in the largest")
	cmd.MarkFlagsMutuallyExclusive("scale", "federation")
	cmd.MarkFlagsMutuallyExclusive("clusters", "federation")
	return cmd
}

func writeOut(cmd *cobra.Command, path string, write func(io.Writer) error) error {
	if path == "" || path == "-" {
		return write(cmd.OutOrStdout())
	}
	return jsonl.Create(path, write)
}
