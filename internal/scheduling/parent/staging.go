package parent

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/transfers"
)

// staging has the workflows whose files are to be copied. Inputs keep a workflow's ticket closed, as a dependency
// does, and results keep it dying. So neither has any part in agreeing or running an attempt.
type staging struct {
	queue *transfers.Queue
	// inputs has an entry for each workflow whose ticket awaits them. It is nil until nothing else keeps that closed.
	inputs  map[uint64]copies
	results map[uint64]*results
}

// copies are one workflow's transfers in one direction.
type copies []*transfers.Transfer

var errParted = errors.New("the partnership has ended")

func (g *registry) sendCopy(cluster string, order *wire.CopyOrder) (sent bool, _ error) {
	c := g.clusterNamed(cluster)
	if c == nil {
		return false, errors.New("this site no longer has a way there")
	}
	l := g.link(c.Group)
	if l.parting.reason != "" && !order.Stop {
		return false, errParted
	}
	g.send(l, &wire.ToChild{Body: &wire.ToChild_Copy{Copy: order}})
	return l.open, nil
}

// homeOf returns the end that has the folder of submission. That is on the cluster of a piece that works there, or else on the
// site's first. The spec must have its scripts.
func (g *registry) homeOf(spec *tuttiv1.JobSpec) transfers.End {
	home := transfers.End{Cluster: cmp.Or(jobspec.StagingHome(g.site), g.site.Clusters[0]).Name, Script: &tuttiv1.Script{Dir: spec.StageDir}}
	for _, piece := range slices.Backward(spec.Pieces) {
		if script := piece.Script; script != nil {
			home.Script.Umask, home.Script.Gid = cmp.Or(script.Umask, home.Script.Umask), cmp.Or(script.Gid, home.Script.Gid)
			if c := g.site.Cluster(piece.Cluster); script.Dir == spec.StageDir && c != nil && jobspec.CanStage(c) == nil {
				home.Cluster = piece.Cluster
			}
		}
	}
	return home
}

// transferOf returns one for an option of a piece, with the script that it runs.
func (g *registry) transferOf(spec *tuttiv1.JobSpec, option *tuttiv1.Piece, script *tuttiv1.Script, results bool) *transfers.Transfer {
	far := transfers.End{Cluster: option.Cluster, Script: &tuttiv1.Script{Dir: script.Dir, Umask: script.Umask, Gid: script.Gid, Guest: script.Guest}}
	if strings.Contains(script.Dir, "$") {
		if far.Script.Env = script.Env; option.Script != script {
			far.Script.Env = slices.Concat(script.Env, option.Script.GetEnv())
		}
	}
	paths := script.StageIn
	if results {
		paths = script.StageOut
	}
	return &transfers.Transfer{User: spec.User, Results: results, Home: g.homeOf(spec), Far: far, Paths: jobspec.CleanPaths(paths)}
}

// begin adds the transfers to the queue.
func (all copies) begin(queue *transfers.Queue, id uint64, changed func()) {
	for i, t := range all {
		t.ID, t.Changed = id+uint64(i), changed
		queue.Add(t)
	}
}

func (all copies) drop(queue *transfers.Queue) {
	for _, t := range all {
		queue.Drop(t)
	}
}

func (all copies) finished() bool {
	return every(all, func(t *transfers.Transfer) bool { return t.Report.GetFinished() })
}

// describe adds the transfers up, and puts that into words.
func (all copies) describe(now core.Time) (*tuttiv1.Staging, string) {
	sum := &tuttiv1.Staging{Active: true, Results: all[0].Results}
	var clusters []string
	why := ": it waits for its turn"
	for _, t := range slices.Backward(all) {
		sum.Bytes, sum.Done, sum.Rate = sum.Bytes+t.Report.GetBytes(), sum.Done+t.Report.GetDone(), sum.Rate+t.Rate
		if !t.Report.GetFinished() && !slices.Contains(clusters, t.Far.Cluster) {
			clusters = slices.Insert(clusters, 0, t.Far.Cluster)
		}
		if t.Running() && !t.Connected(now) && why != "" {
			why = ": it waits for a machine of " + t.Home.Cluster + " and one of " + t.Far.Cluster + " to reach each other"
		} else if t.Running() {
			why = ""
		}
	}
	text := "its inputs are being copied to "
	if sum.Results {
		text = "its results are being copied from "
	}
	if text += strings.Join(clusters, " and "); sum.Bytes > 0 {
		return sum, text + ": " + jobspec.DescribeProgress(sum) + strings.Replace(why, ":", ";", 1)
	}
	return sum, text + why
}

// sum is what stays of them once they have finished.
func (all copies) sum() (sum *tuttiv1.Staging) {
	sum = &tuttiv1.Staging{}
	for _, t := range all {
		sum.Results, sum.Bytes, sum.Done = t.Results, sum.Bytes+t.Report.GetBytes(), sum.Done+t.Report.GetDone()
	}
	return sum
}
