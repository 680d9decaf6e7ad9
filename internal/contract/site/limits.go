package site

import (
	"math"

	"tutti/internal/text/tomlfile"
)

// By default one user may fill the largest queue that is known to fit in memory,
// and submit about as fast as a scheduler can save.
const (
	defaultMaxJobs = 1_000_000
	defaultMaxRate = 20_000
	memoryPerJob   = 2000
	// One user may have this share of a small machine, which leaves room for garbage and for other schedulers' replicas.
	usersPerMachine = 8
)

// A limit has one value for the site, and others for some users.
type limit struct {
	usual  int
	byUser map[string]int
}

// MaxJobs returns how many unfinished jobs a user may have on each scheduler.
func (p *Policy) MaxJobs(user string) int {
	if own, ok := p.maxJobs.byUser[user]; ok {
		return own
	}
	return p.maxJobs.usual
}

// MaxMemory returns how many bytes of each scheduler's memory a user's unfinished jobs may count for.
// A lower max_jobs leaves it as it is, so that a few large jobs still fit. A higher one is the admin's word that there is room.
func (p *Policy) MaxMemory(user string) int {
	if jobs := p.MaxJobs(user); jobs > defaultMaxJobs || p.MachineMemory == 0 {
		return max(jobs, defaultMaxJobs) * memoryPerJob
	}
	return min(defaultMaxJobs*memoryPerJob, p.MachineMemory/usersPerMachine)
}

// WholeMemory is MaxMemory for all users together. It is half of the machine's, or enough for any higher max_jobs beside that.
func (p *Policy) WholeMemory() int {
	if p.MachineMemory == 0 {
		return math.MaxInt
	}
	most := p.maxJobs.usual
	for _, jobs := range p.maxJobs.byUser {
		most = max(most, jobs)
	}
	if most <= defaultMaxJobs {
		return p.MachineMemory / 2
	}
	return p.MachineMemory/2 + 2*most*memoryPerJob
}

// MaxRate returns how many requests a user may make of each scheduler in a second,
// or zero for any number. An admin, who may speak for many users or have to stop
// one, has only a limit that is given by name.
func (p *Policy) MaxRate(user string, admin bool) int {
	if own, ok := p.maxRate.byUser[user]; ok || admin {
		return own
	}
	return p.maxRate.usual
}

func readLimit(policy tomlfile.Table, key string, least, usual int) limit {
	const most = 1_000_000_000
	l := limit{usual, map[string]int{}}
	if policy.Has(key) {
		l.usual = policy.Int(key, least, most)
	}
	users := policy.Table("users")
	for _, user := range users.Keys() {
		own := users.Table(user)
		own.Allow(withCapKeys("max_jobs", "max_rate")...)
		if own.Has(key) {
			l.byUser[user] = own.Int(key, least, most)
		}
	}
	return l
}
