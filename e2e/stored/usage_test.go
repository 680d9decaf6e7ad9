package main

import (
	"context"
	"math"
	"testing"

	"tutti/api/tuttiv1"
	"tutti/client"
)

// checkUsage wants the ledger, which the older formats lack, to have each job of the history.
func checkUsage(ctx context.Context, t *testing.T, c *client.Client) {
	jobs, used := map[string]int{}, map[string]float64{}
	for _, job := range must(c.History(ctx, client.Search{})) {
		jobs[job.User]++
		used[job.User] += job.NodeSeconds
	}
	lines := must(c.Usage(ctx, &tuttiv1.UsageRequest{By: tuttiv1.UsageRequest_BY_USER}))
	for _, line := range lines {
		own := must(c.History(ctx, client.Search{User: line.User}))
		if int(line.Jobs) != jobs[line.User] || len(own) != jobs[line.User] || math.Abs(line.NodeSeconds-used[line.User]) > 1e-6 {
			t.Errorf("%v stands for %v", line, own)
		}
	}
	if len(lines) != len(jobs) {
		t.Errorf("the bill is %v, for the jobs of %v", lines, jobs)
	}
}
