package cli

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"tutti/internal/contract/site"
	"tutti/internal/lab/slurmsim"
	"tutti/internal/lab/swf"
	"tutti/internal/lab/trace"
)

// traceFlags say how a log in the Standard Workload Format is laid on a site.
type traceFlags struct {
	cmd *cobra.Command
	log swf.Options
}

func addTraceFlags(cmd *cobra.Command) *traceFlags {
	f := &traceFlags{cmd: cmd}
	flags := cmd.Flags()
	flags.StringVar(&f.log.Cluster, "cluster", "", "SWF log: the cluster that runs it (default: the largest)")
	flags.IntVar(&f.log.ProcsPerNode, "procs-per-node", 0, "SWF log: processors in each node (default: from its header)")
	flags.Float64Var(&f.log.Couple, "couple", 0, "SWF log: the share of jobs, from 0 to 1, that get a piece on another cluster")
	flags.BoolVar(&f.log.OneUser, "one-user", false, "SWF log: give all jobs one owner, so that they rank in submit order")
	flags.IntVar(&f.log.Jobs, "first", 0, "SWF log: keep only the first `N` jobs")
	return f
}

// load reads a trace, or a log if the name ends in .swf or .swf.gz.
func (f *traceFlags) load(path string, s *site.Site) (*trace.Trace, error) {
	if swf.IsLog(path) {
		return f.loadLog(path, s)
	}
	if err := f.refuseLogFlags(); err != nil {
		return nil, err
	}
	t, err := trace.Load(path, s)
	return t, badInput(err)
}

func (f *traceFlags) refuseLogFlags() error {
	if slices.ContainsFunc([]string{"cluster", "procs-per-node", "couple", "one-user", "first"}, f.cmd.Flags().Changed) {
		return badInput(errors.New("--cluster, --procs-per-node, --couple, --one-user and --first apply only to an SWF log"))
	}
	return nil
}

func (f *traceFlags) loadLog(path string, s *site.Site) (*trace.Trace, error) {
	// The command's seed, if it has one, chooses the jobs to couple.
	f.log.Seed, _ = f.cmd.Flags().GetUint64("seed")
	t, notes, err := swf.Load(path, s, f.log)
	if err == nil {
		fmt.Fprintln(f.cmd.ErrOrStderr(), notes)
	}
	return t, badInput(err)
}

// loadSite loads a site file, or gives the built-in site if there is no path.
func loadSite(path string) (*site.Site, error) {
	if path == "" {
		return site.Harrowgate(), nil
	}
	s, err := site.Load(path)
	return s, badInput(err)
}

// siteAndSlurms is loadSite, with what each cluster's slurm.conf adds.
func siteAndSlurms(path string) (*site.Site, slurmsim.Site, error) {
	s, err := loadSite(path)
	if err != nil {
		return nil, slurmsim.Site{}, err
	}
	slurms, err := slurmsim.ReadSite(s)
	return s, slurms, badInput(err)
}

// siteOrHarrowgate is loadSite for a use that needs every cluster to be Tutti's own.
func siteOrHarrowgate(path string) (*site.Site, error) {
	s, err := loadSite(path)
	if err != nil {
		return nil, err
	}
	for _, c := range s.Clusters {
		if c.Slurm != nil {
			return nil, badInput(fmt.Errorf("%s keeps its own Slurm, and this needs the nodes of every cluster: list them in a copy of the site file", c.Name))
		}
	}
	return s, nil
}
