package explore

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/lab/record"
	"tutti/internal/lab/sim"
	"tutti/internal/scheduling/jobspec"
)

// keepSeeds is a bit of the seed. With it, finished jobs expire within seconds.
const keepSeeds = 1 << 53

// expiryTime is how many seconds past its keep an idle site has to remove its last job.
const expiryTime = 5

func (r *run) drawKeep() {
	if r.seed&keepSeeds != 0 && r.seed&focusedSeeds == 0 {
		r.site.Policy.Keep = time.Second * pick[time.Duration](dice{rand.New(rand.NewPCG(r.seed, 53))}, 1, 1, 3, 10)
	}
}

// awaitExpiry runs an idle site until it should have no job left. One may stay for the word of a machine that is gone.
func (r *run) awaitExpiry() error {
	if r.site.Policy.Keep == 0 {
		return nil
	}
	r.sim.RunUntil(r.sim.Now() + r.site.Policy.Keep.Seconds() + expiryTime)
	for group := range r.site.Groups() {
		history, err := sim.Ask[*tuttiv1.HistoryResponse](r.sim, group, &tuttiv1.HistoryRequest{})
		status, unasked := sim.Ask[*tuttiv1.StatusResponse](r.sim, group, &tuttiv1.StatusRequest{})
		if err := cmp.Or(err, unasked); err != nil {
			return fmt.Errorf("reading what is kept: %w", err)
		}
		for _, job := range history.Jobs {
			// A clock that was only a guess may have dated it ahead.
			if status.Now-jobspec.LastCharged(job) > r.site.Policy.Keep.Seconds()+expiryTime && !r.losesOneForGood() {
				return fmt.Errorf("job %d has not expired: %v", job.Id, job)
			}
		}
	}
	return nil
}

// addExpired adds the jobs that are no longer in the history.
func (b bill) addExpired(played *record.Record) {
	charged := map[string]float64{}
	for _, e := range played.Expiries {
		charged[e.ID] = e.NodeSeconds
	}
	for _, submit := range played.Submits {
		if nodeSeconds, gone := charged[submit.ID]; gone {
			b.jobs[submit.Job] = &tuttiv1.Summary{NodeSeconds: nodeSeconds}
		}
	}
}

// readTotals adds a group's lines. A workflow across sites is also in each host's ledger, so every site counts only its own clusters.
func (r *run) readTotals(b bill, group int) error {
	request := &tuttiv1.UsageRequest{By: tuttiv1.UsageRequest_BY_USER}
	for _, cluster := range r.site.Clusters {
		if r.site.FacilityOf(cluster.Group) == r.site.FacilityOf(group) {
			request.Clusters = append(request.Clusters, cluster.Name)
		}
	}
	usage, err := sim.Ask[*tuttiv1.UsageResponse](r.sim, group, request)
	for _, line := range usage.GetLines() {
		b.totals[line.User] += line.NodeSeconds
	}
	return err
}

// checkTotals holds the ledgers against each user's jobs.
func (b bill) checkTotals(charged map[string]float64) error {
	for _, user := range everyone {
		if math.Abs(b.totals[user]-charged[user]) > 1e-4 {
			return fmt.Errorf("the jobs of %s are charged %f node-seconds, but the ledgers have %f", user, charged[user], b.totals[user])
		}
	}
	return nil
}
