package hosting

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/hostlist"
)

// largestVisit is room for its two paths.
const largestVisit = 2*jobspec.MaxPath + 1024

// visit passes one on, if it leads to a node that the home's job has, or to the files that it wrote there.
func (l *link) visit(sent *wire.Visit) {
	l.spend(planEffort)
	user, _, err := l.grant(sent.GetOwner())
	if err != nil || proto.Size(sent) > largestVisit {
		return
	}
	visit, files := crossing.Copy(l.rules, sent, crossing.Conversion{}), len(sent.Files) > 0
	visit.Cluster, visit.Owner, visit.Files, visit.Abroad, visit.Partner = l.cluster.Name, user, nil, true, int32(l.number)
	job := l.visited(sent, files)
	if job.GetSummary().GetUser() != user || files && visit.Hail != nil {
		return
	}
	visit.Job = job.Summary.Id
	for _, run := range job.Runs {
		if nodes, _ := hostlist.Expand(run.Nodes); slices.Contains(nodes, sent.Node) && jobspec.Direct(visit, l.cluster, run, files) == nil {
			l.pass(&wire.ToChild{Body: &wire.ToChild_Visit{Visit: visit}})
			return
		}
	}
}

// visited returns the guest that a visit names, or nil. Only files outlast its runs.
func (l *link) visited(sent *wire.Visit, files bool) *tuttiv1.Job {
	if g := l.guests[sent.Job]; g != nil {
		job := g.job()
		if files {
			job.Runs = append(job.Runs, g.row.Runs...)
		}
		return job
	}
	// One of this site's own workflows could have a guest's name, but not runs without an attempt.
	if job := l.parent.Archived(sent.HostJob); files && job.GetAttempt() == 0 && job.GetSpec().GetName() == l.nameOf(sent.Job) {
		return job
	}
	return nil
}

func (l *link) nameOf(homeJob uint64) string {
	return fmt.Sprintf("%s/%d", l.partnership.Name, homeJob)
}
