package inside

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
	"tutti/internal/text/hostlist"
)

func (r *Request) check(ctx context.Context, c *client.Client, id uint64, piece int) error {
	if r.Check == nil {
		return nil
	}
	job, err := c.Peek(ctx, id)
	if err != nil || piece >= min(len(job.Runs), len(job.Spec.GetPieces())) {
		return err // Without one, the visit says why the job has no nodes.
	}
	return r.Check(job.Spec.Pieces[piece], job.Runs[piece])
}

// chooseNode settles on the first of a piece's nodes that the request allows.
func (r *Request) chooseNode(ctx context.Context, c *client.Client, id uint64, piece int) error {
	if r.Skip == 0 && r.Avoid == nil {
		return nil
	}
	job, err := c.Get(ctx, id)
	if err != nil || piece >= len(job.Runs) || job.Runs[piece].Nodes == "" {
		return err // Without one, the visit says why the job has no nodes.
	}
	run := job.Runs[piece]
	nodes, aliases := jobenv.NodeNames(run.Nodes), jobenv.NodeNames(hostlist.Naming(run.Portion != 0).ForScript(run.Nodes))
	for i := r.Skip; i < len(nodes); i++ {
		isIt := func(name string) bool { return name == nodes[i] || name == aliases[i] }
		if (r.Node == "" || isIt(r.Node)) && !slices.ContainsFunc(r.Avoid, isIt) {
			r.Node = nodes[i]
			return nil
		}
	}
	return errors.New("--exclude, --relative and --nodelist leave none of the job's nodes")
}

func variablesOf(node string) []string {
	return []string{"TUTTI_NODE=" + node, "SLURMD_NODENAME=" + node}
}

// fetchModel asks the script's node what a command on another is to inherit. Each asking is one of that machine's visits, so many at once take turns.
func fetchModel(ctx context.Context, c *client.Client, id uint64, piece int, node string) (step.Model, error) {
	if job, err := c.Peek(ctx, id); err == nil && piece < len(job.Runs) && slices.Index(jobenv.NodeNames(job.Runs[piece].Nodes), node) == 0 {
		return step.Model{}, nil
	}
	for began := time.Now(); ; time.Sleep(noticeAfter) {
		model, err := askForModel(ctx, c, id, piece, node)
		if err == nil || !strings.Contains(err.Error(), "visits to that machine already") || time.Since(began) > callPatience {
			return model, err
		}
	}
}

func askForModel(ctx context.Context, c *client.Client, id uint64, piece int, node string) (step.Model, error) {
	conn, _, err := c.Visit(ctx, &tuttiv1.VisitRequest{Id: id, Piece: int32(piece)})
	if err != nil {
		return step.Model{}, err
	}
	visit, err := step.Arrive(conn)
	if err != nil {
		return step.Model{}, err
	}
	return visit.Model(variablesOf(node))
}
