package parent

import (
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/history"
	"tutti/internal/scheduling/jobspec"
)

// archive holds finished workflows. A stored summary's node-seconds leave out those
// of the last attempt's runs, which may end after it is archived.
var archive = history.Table{Name: finishedTable, Summarize: func(value []byte) (*tuttiv1.Summary, error) {
	job := &tuttiv1.Job{}
	if err := proto.Unmarshal(value, job); err != nil {
		return nil, err
	}
	return finalSummary(job), nil
}}

// stored returns a workflow's row in the archive, or nil.
func (g *registry) stored(id uint64) *tuttiv1.Job {
	job := &tuttiv1.Job{}
	if !g.env.Get(core.NumberKey(finishedTable, id), job) {
		return nil
	}
	if res := g.staging.results[id]; res.withholds() {
		job.Summary.State, job.Summary.Reason = res.row.State, res.row.Reason
	}
	return job
}

// wasArchived reports whether a workflow has such a row, or had one that has expired.
func (g *registry) wasArchived(id uint64) bool {
	return g.stored(id) != nil || g.lobby.History.Expired(id) != nil
}

// finished returns a finished workflow as clients see it, or nil.
func (g *registry) finished(id uint64) *tuttiv1.Job {
	job := g.stored(id)
	if job != nil {
		job.Summary = finalSummary(job)
	}
	return job
}

// correct saves a stored workflow that has changed, and notes what that does to its charge.
func (g *registry) correct(job *tuttiv1.Job) {
	s := job.Summary
	was, is := jobspec.UsesByCluster(g.finished(s.Id).Summary), jobspec.UsesByCluster(finalSummary(proto.CloneOf(job)))
	for _, l := range g.links {
		cluster := l.cluster
		s.Corrections = jobspec.Correct(s.Corrections, g.env.Now(), cluster.Name, usedOn(is, cluster.Name)-usedOn(was, cluster.Name))
	}
	g.keep(job)
}

func usedOn(uses []*tuttiv1.ClusterUse, cluster string) (nodeSeconds float64) {
	for _, use := range uses {
		if use.Cluster == cluster {
			nodeSeconds += use.NodeSeconds
		}
	}
	return nodeSeconds
}

// finalSummary adds to a stored summary what the rest of its row says.
func finalSummary(job *tuttiv1.Job) *tuttiv1.Summary {
	s := job.Summary
	s.Account, s.Ended, s.ExitCode, s.Nodes = job.Spec.Account, job.Ended, job.ExitCode, nil
	if s.Uses = storedUses(job); !jobspec.Underway(s.State) {
		s.Recorded = jobspec.Recorded(s)
	}
	for piece, run := range job.Runs {
		s.Nodes, s.Cpus, s.Gpus = append(s.Nodes, run.Nodes), append(s.Cpus[:piece], run.Cpus), append(s.Gpus[:piece], run.Gpus)
		s.Portions = jobspec.WithPortion(s.Portions, piece, run.Portion)
		used := run.GetNodeSeconds()
		if run.NodeSeconds == nil && run.Started != 0 {
			// The row is from a version that did not store the figure, or the run has yet to end.
			used = float64(job.Spec.Pieces[piece].Nodes) * max(0, run.Ended-run.Started)
		}
		s.NodeSeconds += used
		s.Uses[piece].NodeSeconds += used
		s.Uses[piece].Ended = run.Ended
	}
	s.Reason = toldReason(s) + partialCharge(job)
	jobspec.ShowEarlierSizes(s, job.History)
	return s
}

// used returns the node-seconds of w's attempts, the current one's ended pieces included.
func (w *workflow) used() float64 {
	used := w.row.NodeSeconds
	for piece, run := range w.runs() {
		used += jobspec.Used(w.spec.Pieces[piece].Nodes, run)
	}
	return used
}
