package cli

import (
	"context"
	"fmt"
	"slices"

	"tutti/client"
	"tutti/internal/contract/site"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/text/term"
)

// A choice is a word, and then perhaps a tab and a description. A silent scheduler costs
// only its own choices.

// clusterNames gives the credential's clusters, and any newer ones that the site
// tells of quickly.
func clusterNames(ctx context.Context, c *client.Client) []string {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout/5)
	defer cancel()
	return c.AllClusters(ctx)
}

// ownJobs offers the user's unfinished jobs, with one choice for a whole array.
func ownJobs(ctx context.Context, c *client.Client) []string {
	schedulers := append([]string{site.ParentName}, clusterNames(ctx, c)...)
	all, _ := client.Each(ctx, c, schedulers, func(ctx context.Context, name string) (choices []string, _ error) {
		jobs, err := c.List(ctx, client.Filter{User: c.User(), Schedulers: []string{name}, SkipEstimates: true})
		arrays := map[uint64]bool{}
		for _, job := range jobs {
			id, what := job.Id, jobspec.Word(job.State)
			if job.ArrayId != 0 {
				id, what = job.ArrayId, "array"
			}
			if !arrays[id] {
				arrays[id] = true
				choices = append(choices, fmt.Sprintf("%d\t%s on %s %.40s", id, what, job.Where, term.Escape(job.Name)))
			}
		}
		return choices, err
	})
	return all
}

func pieceStarts(ctx context.Context, c *client.Client) (choices []string) {
	for _, name := range clusterNames(ctx, c) {
		choices = append(choices, name+":")
	}
	return choices
}

func nodeNames(ctx context.Context, c *client.Client) []string {
	names, _ := client.Each(ctx, c, clusterNames(ctx, c), func(ctx context.Context, cluster string) ([]string, error) {
		nodes, err := c.Nodes(ctx, cluster)
		return namesOfNodes(nodes), err
	})
	return names
}

func windowNames(ctx context.Context, c *client.Client) []string {
	windows, _ := (&userVerb{Client: c}).windows(ctx, clusterNames(ctx, c), "")
	names := eachAsJSON(windows, func(w windowJSON) string { return term.Escape(w.Name) })
	slices.Sort(names)
	return slices.Compact(names)
}
