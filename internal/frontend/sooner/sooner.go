// Package sooner looks for small changes to a job that would start it much sooner. It only asks for plans.
package sooner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/units"
)

const (
	// A start is much sooner if it at least halves the wait, and saves leastGain seconds.
	leastGain = 10
	// Only the largest mostPieces are changed, each to at most mostClusters others, and mostShown changes are given.
	mostPieces, mostClusters, mostShown = 4, 16, 5
	// atOnce bounds the questions that are open.
	atOnce = 12
)

// A Suggestion is one change, with the plan of the job that has only that one.
type Suggestion struct {
	// Change says it in words. Limit, or else Piece with Nodes or Cluster, says it for programs.
	Change  string
	Limit   float64
	Piece   *int
	Nodes   int32
	Cluster string
	Plan    *tuttiv1.PlanResponse
	// size is the share of the request that it gives up. Another cluster counts as more than any.
	size float64
}

// A Search has all that is needed to suggest changes.
type Search struct {
	Spec *tuttiv1.JobSpec
	// AsIs is the plan of the job as it is, at the time Now.
	AsIs     *tuttiv1.PlanResponse
	Now      float64
	Clusters []string
	Plan     func(context.Context, *tuttiv1.JobSpec) (*tuttiv1.PlanResponse, error)
}

// Likely returns the start that users are shown, or zero.
func Likely(plan *tuttiv1.PlanResponse) float64 {
	return cmp.Or(plan.GetForecast().GetLikely(), plan.GetStart())
}

// Run returns the smallest changes first. If some questions had no answer, it returns what the rest have shown, and an error.
func (s Search) Run(ctx context.Context) ([]Suggestion, error) {
	if !s.muchSooner(max(s.Now, s.Spec.Begin)) {
		return nil, nil
	}
	tries := []func(context.Context) (*Suggestion, error){s.shorter}
	pieces := make([]int, len(s.Spec.Pieces))
	for i := range pieces {
		pieces[i] = i
	}
	slices.SortStableFunc(pieces, func(a, b int) int { return cmp.Compare(s.Spec.Pieces[b].Nodes, s.Spec.Pieces[a].Nodes) })
	for _, i := range pieces[:min(len(pieces), mostPieces)] {
		tries = append(tries, func(ctx context.Context) (*Suggestion, error) { return s.smaller(ctx, i) })
		for _, cluster := range s.Clusters[:min(len(s.Clusters), mostClusters)] {
			if piece := s.Spec.Pieces[i]; cluster != piece.Cluster && !jobspec.Remote(piece) {
				tries = append(tries, func(ctx context.Context) (*Suggestion, error) { return s.elsewhere(ctx, i, cluster) })
			}
		}
	}
	found := make([]*Suggestion, len(tries))
	var all errgroup.Group
	all.SetLimit(atOnce)
	for i, try := range tries {
		all.Go(func() (err error) {
			found[i], err = try(ctx)
			return err
		})
	}
	err := all.Wait()
	var suggestions []Suggestion
	for _, f := range found {
		if f != nil {
			suggestions = append(suggestions, *f)
		}
	}
	slices.SortStableFunc(suggestions, func(a, b Suggestion) int {
		return cmp.Or(cmp.Compare(a.size, b.size), cmp.Compare(Likely(a.Plan), Likely(b.Plan)))
	})
	return suggestions[:min(len(suggestions), mostShown)], err
}

func (s Search) muchSooner(start float64) bool {
	was, from := cmp.Or(Likely(s.AsIs), math.Inf(1)), max(s.Now, s.Spec.Begin)
	return start != 0 && start <= was-leastGain && start-from <= (was-from)/2
}

// try returns the plan of a changed copy of the job, or nil if that is refused or not much sooner.
func (s Search) try(ctx context.Context, change func(*tuttiv1.JobSpec)) (*tuttiv1.PlanResponse, error) {
	spec := proto.CloneOf(s.Spec)
	change(spec)
	plan, err := s.Plan(ctx, spec)
	if errors.Is(err, client.ErrRefused) || err == nil && !s.muchSooner(Likely(plan)) {
		return nil, nil
	}
	return plan, err
}

// most finds the greatest amount below the present one, and at least half of it, with which the job starts much sooner.
// It takes it that a job which asks for less never starts later.
func (s Search) most(ctx context.Context, present int64, set func(*tuttiv1.JobSpec, int64)) (amount int64, plan *tuttiv1.PlanResponse, _ error) {
	for tooMuch, next := present, (present+1)/2; amount < next && next < tooMuch; next = (amount + tooMuch) / 2 {
		switch answer, err := s.try(ctx, func(spec *tuttiv1.JobSpec) { set(spec, next) }); {
		case err != nil || answer == nil && plan == nil:
			return amount, plan, err
		case answer == nil:
			tooMuch = next
		default:
			amount, plan = next, answer
		}
	}
	return amount, plan, nil
}

func (s Search) shorter(ctx context.Context) (*Suggestion, error) {
	longest, unit := jobspec.LongestLimit(s.Spec), 60.0
	if longest < 10*unit {
		unit = 1
	}
	count, plan, err := s.most(ctx, int64(math.Ceil(longest/unit)), func(spec *tuttiv1.JobSpec, count int64) {
		spec.Limit = min(spec.Limit, float64(count)*unit)
		for option := range jobspec.EveryOption(spec.Pieces) {
			option.Limit = min(option.Limit, float64(count)*unit)
		}
	})
	if plan == nil {
		return nil, err
	}
	limit := float64(count) * unit
	change := fmt.Sprintf("a limit of %s, not %s", units.FormatDuration(core.DurationOf(limit)), units.FormatDuration(core.DurationOf(longest)))
	return &Suggestion{Change: change, Limit: limit, Plan: plan, size: 1 - limit/longest}, err
}

func (s Search) smaller(ctx context.Context, i int) (*Suggestion, error) {
	piece := s.Spec.Pieces[i]
	nodes, plan, err := s.most(ctx, int64(piece.Nodes), func(spec *tuttiv1.JobSpec, nodes int64) { spec.Pieces[i].Nodes = int32(nodes) })
	if plan == nil {
		return nil, err
	}
	change := fmt.Sprintf("%s of %s, not %d%s", units.Count(int(nodes), "node"), piece.Cluster, piece.Nodes, fewerTasks(piece, nodes)+s.inPiece(i))
	return &Suggestion{Change: change, Piece: &i, Nodes: int32(nodes), Plan: plan, size: 1 - float64(nodes)/float64(piece.Nodes)}, err
}

// fewerTasks says what is left of a piece's tasks on fewer nodes. The plan was for nodes that each take no more than before.
func fewerTasks(piece *tuttiv1.Piece, nodes int64) string {
	all, before := int64(piece.Tasks), int64(piece.Nodes)
	if left := (all + before - 1) / before * nodes; left < all {
		return fmt.Sprintf(", with only %d of its %d tasks", left, all)
	}
	return ""
}

func (s Search) elsewhere(ctx context.Context, i int, cluster string) (*Suggestion, error) {
	plan, err := s.try(ctx, func(spec *tuttiv1.JobSpec) { spec.Pieces[i].Cluster = cluster })
	if plan == nil {
		return nil, err
	}
	change := fmt.Sprintf("%s, not %s%s", cluster, s.Spec.Pieces[i].Cluster, s.inPiece(i))
	return &Suggestion{Change: change, Piece: &i, Cluster: cluster, Plan: plan, size: 1}, nil
}

func (s Search) inPiece(i int) string {
	if len(s.Spec.Pieces) == 1 {
		return ""
	}
	return ", for " + jobspec.PieceLabel(s.Spec.Pieces, i)
}
