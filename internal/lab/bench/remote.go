package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/facility"
	"tutti/internal/lab/record"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/server/witness"
	"tutti/internal/text/jsonl"
	"tutti/internal/upkeep/folder"
)

// PlayOn plays a trace on a site that is already running, and has never had a
// job. The record holds only what clients saw, until it is given to [Complete].
func PlayOn(ctx context.Context, s *site.Site, t *trace.Trace, credential string, progress io.Writer) (*record.Record, error) {
	if t.Has(trace.KindFault) || t.Has(trace.KindNodeDown) || t.Has(trace.KindNodeSick) || t.Has(trace.KindProlog) {
		return nil, errors.New("a running site cannot be given the trace's faults, prologs or node failures: make it with --node-failures 0")
	}
	if len(s.Facilities) > 0 {
		return nil, errors.New("a credential leads to one site, and the site file has facilities: leave out --attach")
	}
	p, err := newPlayer(s, facility.Split(s), func(int) string { return credential }, ownClock(), progress)
	if err != nil {
		return nil, err
	}
	defer p.close()
	if err := p.checkSite(ctx); err != nil {
		return nil, err
	}
	if err := p.play(ctx, t); err != nil {
		return nil, err
	}
	if err := p.builder.ReadFinals(asker{ctx, p}); err != nil {
		return nil, err
	}
	return p.builder.Finish(p.zero, p.stopped, p.now()), nil
}

// checkSite refuses a site in use, which a trace would flood, and whose keys it might reuse.
func (p *player) checkSite(ctx context.Context) error {
	switch c := p.client().first(); {
	case !c.Admin():
		return errors.New("playing a trace needs an admin's credential")
	case !slices.Equal(c.ClusterNames(), p.site.ClusterNames()):
		return errors.New("the credential and the site file name different clusters")
	}
	var firsts []uint64
	for group := range len(p.site.Clusters) + 1 {
		firsts = append(firsts, core.JobID(group, 1), core.JobID(group, jobspec.FirstLongNumber))
	}
	jobs, err := asker{ctx, p}.Get(firsts)
	for _, job := range jobs {
		if job != nil {
			return fmt.Errorf("%s has already had jobs: a benchmark needs a new site", p.site.GroupName(core.GroupOf(job.Id)))
		}
	}
	return err
}

// An outsideFault is a fault that was inflicted by other means than a trace.
type outsideFault struct {
	// The line's At is seconds since the Unix epoch.
	trace.Line
	// Agents gives the numbers of the agents that it struck, if Who is "agent".
	Agents []int `json:"agents"`
}

// Complete adds to a record from [PlayOn] the witness files in or below a folder,
// and the fault lines of a file, if faultsFile is not empty.
func Complete(rec *record.Record, s *site.Site, witnessDir, faultsFile string) error {
	named := func(c record.Cluster, name string) bool { return c.Name == name }
	if rec.Site == nil || rec.Stop == nil || !slices.EqualFunc(rec.Site.Clusters, s.ClusterNames(), named) {
		return fmt.Errorf("the clients' record is not that of a whole run on %s: give the same --site", s.Name)
	}
	witnesses, err := witness.ReadAll(witnessDir)
	if err != nil {
		return err
	}
	if len(witnesses) == 0 {
		return fmt.Errorf("%s holds no witnesses: start each process with --witness", witnessDir)
	}
	b := record.NewBuilder(s)
	for _, w := range witnesses {
		if s.GroupName(int(w.Group)) == "" {
			return fmt.Errorf("%s holds witnesses of a site with more clusters than %s", witnessDir, s.Name)
		}
		b.Witness(w)
	}
	if faultsFile != "" {
		decode := func(text []byte) (*outsideFault, error) {
			f := &outsideFault{}
			return f, json.Unmarshal(text, f)
		}
		if err := jsonl.Decode(faultsFile, decode, func(_ int, f *outsideFault) error { return f.addTo(b, s) }); err != nil {
			return err
		}
	}
	b.Complete(rec)
	return nil
}

func (f *outsideFault) addTo(b *record.Builder, s *site.Site) error {
	from := core.TimeOf(f.At)
	if f.At < trace.MaxSeconds {
		return errors.New(`"at" must be seconds since the Unix epoch`)
	}
	if err := trace.CheckFault(&f.Line, s); err != nil {
		return err
	}
	var struck []core.Addr
	if c := s.Cluster(f.Target); c != nil {
		struck = slices.DeleteFunc(folder.Agents(s, c.Group), func(a core.Addr) bool {
			return f.Who != trace.WholeCluster && !slices.Contains(f.Agents, a.Agent)
		})
	}
	b.Fault(&f.Line, from, from.Add(core.DurationOf(f.For)), struck...)
	for _, agent := range struck {
		if trace.Kills(f.Fault) {
			b.AgentKilled(agent.Peer, from)
		}
	}
	return nil
}
