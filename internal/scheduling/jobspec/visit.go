package jobspec

import (
	"cmp"
	"slices"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

// VisitOf checks a request against its job, and says where it leads. The caller adds a token.
func VisitOf(s *site.Site, job *tuttiv1.Job, request *tuttiv1.VisitRequest, user string, admin bool) (*wire.Visit, error) {
	summary, pieces, index := job.Summary, job.Spec.GetPieces(), int(request.Piece)
	if err := mayChange("look inside", summary.User, user, admin); err != nil {
		return nil, err
	}
	if index < 0 || index >= len(pieces) {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "the pieces of job %d are numbered from 0 to %d", summary.Id, len(pieces)-1)
	}
	if summary.ArrayId == summary.Id {
		return nil, connect.Errorf(connect.CodeInvalidArgument, "job %d is an array: name one task, as in %[1]d_4", summary.Id)
	}
	run, where := presentRun(job, index), pieces[index].Cluster
	if request.Files {
		run, where = Writer(job, index)
	}
	if run.GetNodes() == "" || !request.Files && !Underway(summary.State) {
		return nil, cannotVisit("job %d is not running: it is %s", summary.Id, Word(summary.State))
	}
	cluster, remote := s.Cluster(where), Remote(&tuttiv1.Piece{Cluster: where})
	if pieces[index].Script == nil || cluster == nil && !remote {
		return nil, cannotVisit("job %d has no script on %s, so nothing of it runs there", summary.Id, where)
	}
	visit := &wire.Visit{Job: summary.Id, Piece: request.Piece, Cluster: where, Node: request.Node, Owner: summary.User, Abroad: remote}
	return visit, Direct(visit, cluster, run, request.Files)
}

// Direct completes a visit to a run, or to its files. Cluster is nil if it is a partner's, which does this again.
func Direct(visit *wire.Visit, cluster *site.Cluster, run *tuttiv1.PieceRun, files bool) error {
	nodes, err := hostlist.Expand(run.Nodes)
	if err != nil || len(nodes) == 0 {
		return cannotVisit("the nodes of job %d are not known", visit.Job)
	}
	visit.Node, visit.HostJob = cmp.Or(visit.Node, nodes[0]), run.HostJob
	naming := hostlist.Naming(run.Portion != 0 || cluster != nil && cluster.HasSlices())
	if i := slices.IndexFunc(nodes, func(node string) bool { return naming.Machine(node) == visit.Node }); i >= 0 {
		visit.Node = nodes[i]
	}
	switch {
	case files && run.Output == "":
		return cannotVisit("job %d has opened no output file", visit.Job)
	case files:
		visit.Node, visit.Files, visit.Identities = nodes[0], []string{run.Output, cmp.Or(run.Error, run.Output)}, run.Files
	case !slices.Contains(nodes, visit.Node):
		return connect.Errorf(connect.CodeInvalidArgument, "%.80q is not one of the piece's nodes, which are %.200s", visit.Node, run.Nodes)
	case cluster != nil && cluster.Slurm != nil && visit.Node != nodes[0]:
		return cannotVisit("%s keeps its own Slurm, so a command starts on %s: reach the others from there with srun", cluster.Name, nodes[0])
	}
	if cluster == nil {
		return nil
	}
	if i := slices.IndexFunc(cluster.Nodes, func(n site.Node) bool { return n.Name == visit.Node }); i >= 0 {
		visit.Agent = int32(cluster.Nodes[i].Agent)
	}
	return nil
}

func cannotVisit(format string, args ...any) error {
	return connect.Errorf(connect.CodeFailedPrecondition, format, args...)
}
