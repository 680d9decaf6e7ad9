package explore

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/lab/trace"
	"tutti/internal/text/hostlist"
)

// What a charge is allowed, in seconds.
const (
	// rounding is by how much each node of a piece that started whole may be off.
	rounding = 0.5
	// news is how long before its silence a machine's last word may have been.
	news = 5
	// finding is how long a scheduler takes to find an agent again.
	finding = 3
)

// A bill is what the site says that its jobs used, in node-seconds.
type bill struct {
	// jobs is from the history, by job number, and users from fair-share, over all clusters.
	jobs  map[uint64]*tuttiv1.Summary
	users map[string]float64
	// totals is from the ledgers, by user.
	totals map[string]float64
}

// readBill asks an idle site, whose history fits on one page.
func (r *run) readBill() (bill, error) {
	b := bill{map[uint64]*tuttiv1.Summary{}, map[string]float64{}, map[string]float64{}}
	if err := r.awaitExpiry(); err != nil {
		return b, err
	}
	for group := range r.site.Groups() {
		if err := r.readTotals(b, group); err != nil {
			return b, fmt.Errorf("reading the ledger: %w", err)
		}
		history, err := sim.Ask[*tuttiv1.HistoryResponse](r.sim, group, &tuttiv1.HistoryRequest{})
		if err != nil {
			return b, fmt.Errorf("reading the history: %w", err)
		}
		for _, job := range history.Jobs {
			b.jobs[job.Id] = job
		}
		if r.site.Group(group) == nil {
			continue
		}
		shares, err := sim.Ask[*tuttiv1.ShareResponse](r.sim, group, &tuttiv1.ShareRequest{})
		if err != nil {
			return b, fmt.Errorf("reading fair-share: %w", err)
		}
		for _, standing := range shares.Standings {
			b.users[standing.User] += standing.Usage
		}
	}
	return b, nil
}

// check holds each job's charge against what its nodes ran, and fair-share against the
// charges. Every run must have ended.
func (b bill) check(played *record.Record) error {
	b.addExpired(played)
	charged, leastMore, mostMore := map[string]float64{}, map[string]float64{}, map[string]float64{}
	for _, submit := range played.Submits {
		least, most := staged(played, submit)
		for _, run := range played.Runs {
			if run.ID == submit.ID {
				low, high := owed(played, run, submit)
				if played.Processes != nil {
					low, high = owedWithScripts(played, run, submit)
				}
				smallest, largest := portions(played, run, submit)
				least, most = least+min(low*smallest, low*largest), most+high*largest
			}
		}
		got := b.jobs[submit.Job].GetNodeSeconds()
		if got < least || got > most+1e-9 { // The two are summed in different orders.
			return fmt.Errorf("%s is charged %.1f node-seconds, but used from %.1f to %.1f", submit.ID, got, least, most)
		}
		charged[submit.User] += got
		if _, mostStaged := staged(played, submit); submit.Preemptible {
			leastMore[submit.User] -= got * (1 - played.Site.PreemptibleRate)
			mostMore[submit.User] -= leastRebate(played, submit, max(0, got-mostStaged))
		}
	}
	least, most := emptied(played)
	if played.Reserves != nil {
		least, mostMore[reserver] = 0, mostMore[reserver]+most+mostIdle(played) // Either may have paid for a victim.
	}
	leastMore[hurrier], mostMore[hurrier] = leastMore[hurrier]+least, mostMore[hurrier]+most
	// Most seeds last for minutes, of a half-life of days.
	left := min(0.99, 0.999*math.Exp2(-played.Stop.Closed/played.Site.HalfLife))
	for _, user := range everyone {
		if least, most := charged[user]+leastMore[user], charged[user]+mostMore[user]; b.users[user] < left*least || b.users[user] > 1.01*most {
			return fmt.Errorf("%s is charged from %.1f to %.1f node-seconds with preemption, but fair-share counts %.1f", user, least, most, b.users[user])
		}
	}
	return b.checkTotals(charged)
}

// staged bounds the charge for a job's stage-ins. A leader that dies may not have charged for its last minute.
func staged(played *record.Record, job record.Submit) (least, most float64) {
	for _, c := range played.Stages {
		if c.ID == job.ID {
			names, _ := hostlist.Expand(c.Nodes) // The audit reports a bad list.
			smallest, largest := portionsIn(played, c.Cluster)
			if most += largest * float64(len(names)) * job.LongestStageIn(); c.OK && !disturbed(played, c) {
				least += smallest * float64(len(names)) * max(0, *c.End-c.Start-rounding)
			}
		}
	}
	return least, most
}

// disturbed reports whether a fault struck a stage-in's cluster or nodes before its last minute had to be charged.
func disturbed(played *record.Record, c record.Chore) bool {
	return slices.ContainsFunc(played.Faults, func(f record.Fault) bool {
		return f.Backup != nil || (f.Fault != "" && cmp.Or(f.Target, c.Cluster) == c.Cluster) && f.At <= *c.End+60 && c.Start <= f.At+f.For+finding || maySpoil(f, c)
	})
}

// owed bounds the charge for a run. It is never more than what ran, and is less only if an
// agent died before it could tell of the end. It then counts up to its last word.
func owed(played *record.Record, run record.Run, job record.Submit) (least, most float64) {
	nodes, lastStart, firstEnd := float64(run.Count), *cmp.Or(run.LastStart, &run.Start), *run.End-record.MergeWithin.Seconds()
	// A line may join agents, and only one of them is known to have run to its end.
	least, most = (nodes-1)*max(0, firstEnd-lastStart)+*run.End-lastStart, nodes*(*run.End-run.Start)
	for _, t := range troubles(slices.DeleteFunc(slices.Clone(played.Faults), func(f record.Fault) bool { return spares(f, run) }), run.Cluster) {
		if t.from <= *cmp.Or(run.Cleared, run.End)+finding && t.until >= firstEnd && t.lastDeath >= run.Start {
			least = min(least, nodes*max(0, min(t.from, firstEnd)-lastStart-news))
		}
	}
	for _, freeze := range run.Frozen {
		if freeze.Until != nil {
			least, most = least-nodes*(*freeze.Until-freeze.From), most-nodes*(*freeze.Until-freeze.From)
		}
	}
	if !startedWhole(played, run, job) {
		return least*0.999 - 0.01, most*1.001 + 0.01
	}
	return least*0.999 - nodes*rounding, most*1.001 + nodes*rounding
}

// owedWithScripts is owed for a piece that has one. All its nodes are charged for as long as that runs or waits to start again.
// Only the script's own are sure to be charged, and only until it exits.
func owedWithScripts(played *record.Record, run record.Run, job record.Submit) (least, most float64) {
	first, last := run.Start, *run.End
	for _, p := range played.Processes {
		if p.ID != run.ID || p.Attempt != run.Attempt || p.Piece != *run.Piece || p.Kind != record.Script && p.Kind != record.Tasks {
			continue
		}
		first, last = min(first, p.Start), max(last, *p.End)
		if own := run; p.Kind == record.Script && p.Frozen == nil && strikes(record.Fault{Nodes: p.Nodes}, run) && run.Start <= p.Start && *p.End <= *run.End {
			own.Nodes, own.Count, own.Start, own.LastStart, own.End = p.Nodes, len(expand(p.Nodes)), p.Start, nil, p.Exit
			least, _ = owed(played, own, job)
		}
	}
	if played.BeyondRuns()[job.ID] {
		last = max(last, first+job.Limit)
	}
	nodes := run.Count
	if !startedWhole(played, run, job) {
		for _, option := range job.Pieces[*run.Piece].Options() {
			nodes = max(nodes, int(max(option.Nodes, option.MaxNodes)))
		}
	}
	return least, float64(nodes) * (1.001*(last-first) + rounding)
}

// spares reports whether a fault struck only the agents of other nodes than a run's.
func spares(f record.Fault, run record.Run) bool {
	return (f.How != "" || f.Who == trace.OneAgent) && !strikes(f, run)
}

// startedWhole reports whether all the nodes of a run's piece ran.
func startedWhole(played *record.Record, run record.Run, job record.Submit) bool {
	nodes := 0
	for _, other := range played.Runs {
		if other.ID == run.ID && other.Attempt == run.Attempt && *other.Piece == *run.Piece && other.Replaces == "" {
			nodes += other.Count
		}
	}
	return slices.ContainsFunc(job.Pieces[*run.Piece].Options(), func(p trace.Piece) bool { return p.Cluster == run.Cluster && nodes >= int(p.Nodes) })
}

// A trouble is a stretch of faults that may have kept a cluster from hearing its agents.
type trouble struct {
	from, until float64
	// lastDeath is the latest moment in it at which an agent died, or is negative.
	lastDeath float64
}

var (
	harmless = []string{trace.Skew, sim.Drift, sim.CrowdedDisk, sim.Unlink}
	deadly   = []string{trace.Kill, trace.Wipe, trace.Rollback, sim.PowerCut, sim.ShutDown, sim.KillWatchdogs}
)

// troubles takes faults in order of their starts.
func troubles(faults []record.Fault, cluster string) (all []*trouble) {
	for _, f := range faults {
		elsewhere := f.Target != cluster && f.Target != "" || f.NodeDown != "" && !strings.HasPrefix(f.NodeDown, cluster)
		if elsewhere || f.NodeSick != "" || f.NodeDown != "" && f.How == "" || slices.Contains(harmless, f.Fault) {
			continue
		}
		if len(all) == 0 || all[len(all)-1].until < f.At {
			all = append(all, &trouble{from: f.At, lastDeath: -1})
		}
		t := all[len(all)-1]
		t.until = max(t.until, f.At+f.For+finding)
		if f.How == trace.Die || slices.Contains(deadly, f.Fault) && (f.Who == trace.OneAgent || f.Who == trace.WholeCluster) {
			t.lastDeath = f.At
		}
	}
	return all
}
