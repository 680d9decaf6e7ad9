package parent

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/transfers"
	"tutti/internal/text/term"
)

// staging has the workflows whose files are to be copied. Inputs keep a workflow's ticket closed, as a dependency
// does, and results keep it dying. So neither has any part in agreeing or running an attempt.
type staging struct {
	queue *transfers.Queue
	// inputs has an entry for each workflow whose ticket awaits them. It is nil until nothing else keeps that closed, and they have been built.
	inputs  map[uint64]copies
	results map[uint64]*results
	backlog backlog
}

// copies are one workflow's transfers in one direction.
type copies []*transfers.Transfer

const unreadableScripts = "its saved scripts cannot be read"

func (g *registry) sendCopy(cluster string, order *wire.CopyOrder) (sent bool, _ error) {
	c := g.clusterNamed(cluster)
	if c == nil {
		return false, errors.New("this site no longer has a way there")
	}
	if c.Retired {
		return false, errors.New(cluster + " is retired")
	}
	l := g.link(c.Group)
	if l.parting.reason != "" && !order.Stop {
		return false, errors.New("the partnership has ended")
	}
	g.send(l, &wire.ToChild{Body: &wire.ToChild_Copy{Copy: order}})
	return l.open, nil
}

// homeOf returns the end that has the folder of submission. The spec is the job as it was asked for, with its scripts.
func (g *registry) homeOf(asked *tuttiv1.JobSpec) transfers.End {
	home := asked.StageHome
	// Jobs of formats 1 to 8 have none. A retired cluster's place goes to the site's usual one, unless a piece was to work there.
	if c := g.site.Cluster(home.GetCluster()); c == nil || c.Retired {
		home = jobspec.HomeOf(g.site, asked)
	}
	return transfers.End{Cluster: home.Cluster, Script: &tuttiv1.Script{Dir: asked.StageDir, Umask: home.Umask, Gid: home.Gid}}
}

// transferOf returns one for an option of a piece, with the script that it runs. It has no id or paths yet.
func transferOf(user string, home transfers.End, option *tuttiv1.Piece, script *tuttiv1.Script) *transfers.Transfer {
	far := &tuttiv1.Script{Dir: script.Dir, Umask: cmp.Or(script.Umask, home.Script.Umask), Gid: script.Gid, Guest: script.Guest}
	if strings.Contains(script.Dir, "$") {
		if far.Env = script.Env; option.Script != script {
			far.Env = slices.Concat(script.Env, option.Script.GetEnv())
		}
	}
	return &transfers.Transfer{User: user, Home: home, Far: transfers.End{Cluster: option.Cluster, Script: far}}
}

// begin adds the transfers to the queue.
func (all copies) begin(r *runner, changed func()) {
	for _, t := range all {
		t.Changed, t.Unrun = changed, func(job uint64) bool { return r.hasNoResultsOn(t.Far.Cluster, job) }
		t.Stopped = func(job uint64) bool { return r.hasStoppedOn(t.Far.Cluster, job) }
		r.staging.queue.Add(t)
	}
}

func (r *runner) mayWriteOrCopy(id uint64) bool {
	return r.live[id] != nil || len(r.dying[id].GetGroups()) > 0 || r.staging.results[id] != nil
}

// hasNoResultsOn reports whether a workflow is over, and nothing of it can be fetched from a cluster.
func (r *runner) hasNoResultsOn(cluster string, id uint64) bool {
	if r.mayWriteOrCopy(id) {
		return false
	}
	all, _ := r.resultsOfJob(r.stored(id))
	return !slices.ContainsFunc(all, func(res result) bool { return res.Far.Cluster == cluster })
}

// hasStoppedOn reports whether a workflow is over, and may have left files on a cluster. So may one that has expired.
func (r *runner) hasStoppedOn(cluster string, id uint64) bool {
	if r.mayWriteOrCopy(id) {
		return false
	}
	job := r.stored(id)
	return job == nil || slices.ContainsFunc(job.Ran, (*tuttiv1.Ran).GetGuessed) || !r.hasNoResultsOn(cluster, id)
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
		switch {
		case !t.Running():
		case t.Connected(now) || why == "":
			why = ""
		case t.AwaitsOwner():
			why = ": it waits until a machine that copies can look up its owner's account"
		default:
			why = ": it waits for a machine of " + t.Home.Cluster + " and one of " + t.Far.Cluster + " to reach each other"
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

// cutShort makes words that may be another site's fit to keep and show.
func cutShort(text string) string { return term.Escape(fmt.Sprintf("%.*s", jobspec.MaxComment, text)) }
