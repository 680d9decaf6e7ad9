package child

import (
	"maps"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// pageJobs is how many consecutive jobs share a page of the index.
const pageJobs = 32

// A jobIndex finds the unfinished jobs by id and by user. Ids are consecutive, so
// pages spare a new leader a cache miss for nearly every job that it loads.
type jobIndex struct {
	pages  map[uint64]*page
	byUser map[string]*[]*job
	count  int
	// weights adds up those of each user's jobs.
	weights     map[string]int
	wholeWeight int
	// lingering has, by user, the jobs that have finished but still have nodes or a fence.
	lingering map[string]map[uint64]bool
}

type page [pageJobs]*job

func newJobIndex() jobIndex {
	return jobIndex{pages: map[uint64]*page{}, byUser: map[string]*[]*job{}, weights: map[string]int{}, lingering: map[string]map[uint64]bool{}}
}

func pageOf(id uint64) (number, offset uint64) {
	n := id / core.MaxGroups
	return n / pageJobs, n % pageJobs
}

// get returns a job, or nil.
func (x *jobIndex) get(id uint64) *job {
	number, offset := pageOf(id)
	if p := x.pages[number]; p != nil && p[offset] != nil && p[offset].ID == id {
		return p[offset]
	}
	return nil
}

// of returns a user's jobs, in no particular order.
func (x *jobIndex) of(user string) []*job {
	if own := x.byUser[user]; own != nil {
		return *own
	}
	return nil
}

// pageNumbers lists the pages that have jobs, in order.
func (x *jobIndex) pageNumbers() []uint64 { return slices.Sorted(maps.Keys(x.pages)) }

// eachOn visits a page's jobs, if it still has any.
func (x *jobIndex) eachOn(number uint64, visit func(*job)) {
	if p := x.pages[number]; p != nil {
		for _, j := range p {
			if j != nil {
				visit(j)
			}
		}
	}
}

func (x *jobIndex) add(j *job) {
	number, offset := pageOf(j.ID)
	p, own := x.pages[number], x.byUser[j.spec.User]
	if p == nil {
		p = &page{}
		x.pages[number] = p
	}
	if own == nil {
		own = new([]*job)
		x.byUser[j.spec.User] = own
	}
	p[offset], j.index, *own = j, len(*own), append(*own, j)
	x.count++
	x.weigh(j, 1)
	x.note(j)
}

// note follows a change of a job's state.
func (x *jobIndex) note(j *job) {
	if more := lobby.EventsWeight(j.row.History) - j.eventsWeight; more != 0 && x.get(j.ID) == j {
		j.eventsWeight += more
		x.weights[j.spec.User] += more
		x.wholeWeight += more
	}
	if user := j.spec.User; jobspec.Finished(j.row.State) {
		if x.lingering[user] == nil {
			x.lingering[user] = map[uint64]bool{}
		}
		x.lingering[user][j.ID] = true
	}
}

// unfinished counts a user's jobs that have not finished.
func (x *jobIndex) unfinished(user string) int { return len(x.of(user)) - len(x.lingering[user]) }

func (x *jobIndex) remove(j *job) {
	number, offset := pageOf(j.ID)
	p, own := x.pages[number], x.byUser[j.spec.User]
	p[offset] = nil
	if *p == (page{}) {
		delete(x.pages, number)
	}
	jobs, last := *own, len(*own)-1
	jobs[j.index], jobs[last].index = jobs[last], j.index
	jobs[last], *own = nil, jobs[:last]
	delete(x.lingering[j.spec.User], j.ID)
	x.weigh(j, -1)
	if last == 0 {
		delete(x.weights, j.spec.User)
		delete(x.lingering, j.spec.User)
		delete(x.byUser, j.spec.User)
	}
	x.count--
}

func (x *jobIndex) weigh(j *job, sign int) {
	weight := sign * (lobby.Weight(core.GroupOf(j.ID), j.spec) + j.eventsWeight)
	x.weights[j.spec.User] += weight
	x.wholeWeight += weight
}
