package cli

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"tutti/client"
	"tutti/internal/hostlist"
	"tutti/internal/jobspec"
	"tutti/internal/site"
	"tutti/internal/term"
)

// fromEach asks schedulers at once, so that a silent one costs only its own
// choices. A choice is a word, and then perhaps a tab and a description.
func fromEach(schedulers []string, ask func(scheduler string) []string) []string {
	choices := make([][]string, len(schedulers))
	var all sync.WaitGroup
	for i, name := range schedulers {
		all.Go(func() { choices[i] = ask(name) })
	}
	all.Wait()
	return slices.Concat(choices...)
}

// clusterNames gives the credential's clusters, and any newer ones that the site
// tells of quickly.
func clusterNames(ctx context.Context, c *client.Client) []string {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout/5)
	defer cancel()
	return c.AllClusters(ctx)
}

// ownJobs offers the user's unfinished jobs, with one choice for a whole array.
func ownJobs(ctx context.Context, c *client.Client) []string {
	return fromEach(append([]string{site.ParentName}, clusterNames(ctx, c)...), func(name string) (choices []string) {
		jobs, _ := c.List(ctx, client.Filter{User: c.User(), Schedulers: []string{name}, SkipEstimates: true})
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
		return choices
	})
}

func pieceStarts(ctx context.Context, c *client.Client) (choices []string) {
	for _, name := range clusterNames(ctx, c) {
		choices = append(choices, name+":")
	}
	return choices
}

func nodeNames(ctx context.Context, c *client.Client) []string {
	return fromEach(clusterNames(ctx, c), func(cluster string) (choices []string) {
		nodes, _ := c.Nodes(ctx, cluster)
		for _, set := range nodes.GetSets() {
			names, _ := hostlist.Expand(set.Names)
			choices = append(choices, names...)
		}
		return choices
	})
}

func windowNames(ctx context.Context, c *client.Client) []string {
	names := fromEach(clusterNames(ctx, c), func(cluster string) (choices []string) {
		nodes, _ := c.Nodes(ctx, cluster)
		for _, window := range nodes.GetWindows() {
			choices = append(choices, term.Escape(window.Name))
		}
		return choices
	})
	slices.Sort(names)
	return slices.Compact(names)
}
