// Package calls has a load for each call of the API, at the largest input and rate that one user is allowed. Package
// bench plays them on real processes, and this package's tests in the simulator.
package calls

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"tutti/api/tuttiv1"
)

// The users, and their schedulers' groups.
const (
	Heavy     = "heavy"
	Bystander = "bystander"
	Admin     = "admin"

	parent, basalt, corvid = 0, 1, 2
)

// Accounts each have the right to book, and to be urgent.
const accounts = 16

// A Size says how large the site and the inputs are.
type Size struct {
	// Scale multiplies Harrowgate's nodes. Queued is how many jobs of others wait for them.
	Scale  float64
	Queued int
	// Tasks is the length of an array, and Arrays how many a large change names.
	Tasks, Arrays int
	Reservations  int
}

// Largest is ten times Harrowgate, on which one user has nearly a million jobs.
var Largest = Size{Scale: 10, Queued: 400_000, Tasks: 20_000, Arrays: 48, Reservations: 15 * 16}

// A cluster has nodes that the queue keeps busy, and idle ones that only the heavy user asks for.
type cluster struct {
	name       string
	busy, idle int
}

// bystandersNodes are on each cluster too. Nobody else fits them, so only the schedulers can delay that user.
const bystandersNodes = 256

const nodesPerAgent = 250

func (z Size) clusters() []cluster {
	n := func(nodes float64) int { return int(nodes * z.Scale) }
	return []cluster{{"basalt", n(4000), n(2000)}, {"corvid", n(400), n(800)}, {"fenwick", n(1900), n(100)}, {"tern", n(700), n(100)}}
}

// SiteFile returns the text of the site's.
func (z Size) SiteFile() string {
	var text strings.Builder
	text.WriteString("name = 'calls'\n")
	for i := range accounts {
		fmt.Fprintf(&text, "[[account]]\nname = '%s'\nusers = ['%s']\nbooking_node_hours = 1000000\nurgent_node_hours = 1000000\n", account(i), Heavy)
	}
	for _, c := range z.clusters() {
		fmt.Fprintf(&text, "[[cluster]]\nname = '%s'\nnodes_per_agent = %d\n", c.name, nodesPerAgent)
		const nodes = "[[cluster.nodes]]\nnames = '%s'\ncpus = %d\nmemory = '1G'\nfeatures = ['%s']\n"
		fmt.Fprintf(&text, nodes, c.idleNodes(), 2, Heavy)
		fmt.Fprintf(&text, nodes, fmt.Sprintf("%s-busy[1-%d]", c.name, c.busy), 4, "busy")
		fmt.Fprintf(&text, nodes, fmt.Sprintf("%s-aside[1-%d]", c.name, bystandersNodes), 1, Bystander)
	}
	return text.String()
}

func (c cluster) idleNodes() string { return fmt.Sprintf("%s-idle[1-%d]", c.name, c.idle) }

func account(i int) string { return fmt.Sprint("account", i%accounts) }

// job returns one with a piece of some kind of node on each of some clusters.
func job(user, feature string, nodes int32, limit float64, clusters ...string) *tuttiv1.JobSpec {
	spec := &tuttiv1.JobSpec{User: user, Key: newKey(), FreshKey: true, Limit: limit}
	for _, name := range clusters {
		spec.Pieces = append(spec.Pieces, &tuttiv1.Piece{Cluster: name, Nodes: nodes, Features: []string{feature}})
	}
	return spec
}

func newKey() string { return fmt.Sprintf("%x%x", rand.Uint64(), rand.Uint64()) }

// BystandersJob returns a workflow that ends as soon as it has started: at begin, or at once if that is zero.
func BystandersJob(begin float64) *tuttiv1.JobSpec {
	spec := job(Bystander, Bystander, 1, 1, "basalt", "corvid")
	spec.Runtime, spec.Begin, spec.FixedStart = new(0.0), begin, begin != 0
	return spec
}

// Fill submits the jobs of others.
func (s *Stage) Fill() error {
	const batch, jobsPerUser = 2000, 22
	random, all := rand.New(rand.NewPCG(1, 2)), 0
	for _, c := range s.clusters() {
		all += c.busy
	}
	for i, c := range s.clusters() {
		for left := s.Queued * c.busy / all; left > 0; left -= batch {
			request := &tuttiv1.SubmitBatchRequest{}
			for range min(left, batch) {
				user, nodes := fmt.Sprint("user", random.IntN(1+s.Queued/jobsPerUser)), min(c.busy, 1<<max(0, random.IntN(12)-3))
				request.Specs = append(request.Specs, job(user, "busy", int32(nodes), float64(hour*(1+random.IntN(24))), c.name))
			}
			response, _ := s.call(i+1, Admin, request).(*tuttiv1.SubmitBatchResponse)
			for _, result := range response.GetResults() {
				if i+1 == basalt && result.Job != nil {
					s.queued = append(s.queued, result.Job.Id)
				}
			}
		}
	}
	return s.err
}
