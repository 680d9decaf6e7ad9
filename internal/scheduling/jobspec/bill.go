package jobspec

import (
	"cmp"
	"math"
	"slices"

	"tutti/api/tuttiv1"
)

// Negligible is fewer node-seconds than any clock here can tell, and more than rounding leaves.
const Negligible = 1e-7

// A Charge is what a finished job adds to bills at one moment.
type Charge struct {
	At float64
	// Jobs is 1 when the job is recorded, and 0 for a correction.
	Jobs int64
	// NodeSeconds has an amount for each of Clusters, which are distinct and in order.
	Clusters    []string
	NodeSeconds []float64
}

// Charges returns a finished job's first charge, and then its corrections. One whose results are being copied has none until it is recorded.
func Charges(job *tuttiv1.Summary) []Charge {
	if Underway(job.State) && job.Recorded == 0 {
		return nil
	}
	charges := []Charge{{At: Recorded(job), Jobs: 1}}
	for _, use := range UsesByCluster(job) {
		charges[0].add(use.Cluster, use.NodeSeconds)
	}
	for _, c := range job.Corrections {
		charges[0].add(c.Cluster, -c.NodeSeconds)
		charges = append(charges, Charge{At: max(c.At, Recorded(job)), Clusters: []string{c.Cluster}, NodeSeconds: []float64{c.NodeSeconds}})
	}
	return charges
}

// LastCharged returns the time of the latest of those.
func LastCharged(job *tuttiv1.Summary) float64 {
	last := Recorded(job)
	for _, c := range job.Corrections {
		last = max(last, c.At)
	}
	return last
}

func (c *Charge) add(cluster string, nodeSeconds float64) {
	i, found := slices.BinarySearch(c.Clusters, cluster)
	if !found {
		c.Clusters, c.NodeSeconds = slices.Insert(c.Clusters, i, cluster), slices.Insert(c.NodeSeconds, i, 0)
	}
	c.NodeSeconds[i] += nodeSeconds
}

// A Period includes its Since, and not its Until.
type Period struct{ Since, Until float64 }

// PeriodOf takes the times of a request, in which zero means none.
func PeriodOf(since, until float64) Period { return Period{since, cmp.Or(until, math.Inf(1))} }

// Has reports whether a time is in the period.
func (p Period) Has(at float64) bool { return p.Since <= at && at < p.Until }

// A Bill adds up charges by the lines and clusters of a request. Its caller picks the owners and the period.
type Bill struct {
	request *tuttiv1.UsageRequest
	lines   []*tuttiv1.UsageLine
	byPayer map[payer]*tuttiv1.UsageLine
}

// A payer is the names on one line.
type payer struct{ cluster, account, user string }

// NewBill returns one with no lines.
func NewBill(request *tuttiv1.UsageRequest) *Bill {
	return &Bill{request: request, byPayer: map[payer]*tuttiv1.UsageLine{}}
}

// Add counts a charge, or the sum of some that have the same owner and clusters.
func (b *Bill) Add(user, account string, c Charge) {
	p := payer{account: account, user: user}
	for i, cluster := range c.Clusters {
		if len(b.request.Clusters) > 0 && !slices.Contains(b.request.Clusters, cluster) {
			continue
		}
		switch b.request.By {
		case tuttiv1.UsageRequest_BY_USER:
			p.account = ""
		case tuttiv1.UsageRequest_BY_ACCOUNT:
			p.user = ""
		case tuttiv1.UsageRequest_BY_CLUSTER:
			p = payer{cluster: cluster}
		}
		b.count(p, c.Jobs, c.NodeSeconds[i])
		if p.cluster == "" {
			c.Jobs = 0 // A job counts once on a line.
		}
	}
}

// Join adds another scheduler's answer to the same request.
func (b *Bill) Join(lines []*tuttiv1.UsageLine) {
	for _, line := range lines {
		b.count(payer{line.Cluster, line.Account, line.User}, line.Jobs, line.NodeSeconds)
	}
}

func (b *Bill) count(p payer, jobs int64, nodeSeconds float64) {
	line := b.byPayer[p]
	if line == nil {
		line = &tuttiv1.UsageLine{Cluster: p.cluster, Account: p.account, User: p.user}
		b.byPayer[p], b.lines = line, append(b.lines, line)
	}
	line.Jobs += jobs
	line.NodeSeconds += nodeSeconds
}

// Lines returns those that come to anything, largest first.
func (b *Bill) Lines() []*tuttiv1.UsageLine {
	lines := slices.DeleteFunc(slices.Clone(b.lines), func(l *tuttiv1.UsageLine) bool { return l.Jobs == 0 && math.Abs(l.NodeSeconds) < Negligible })
	slices.SortFunc(lines, func(a, b *tuttiv1.UsageLine) int {
		return cmp.Or(cmp.Compare(b.NodeSeconds, a.NodeSeconds), cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.Account, b.Account), cmp.Compare(a.User, b.User))
	})
	return lines
}
