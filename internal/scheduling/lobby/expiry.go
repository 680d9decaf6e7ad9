package lobby

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// Where the site has a keep, finished jobs expire in rounds. A round saves no progress: the next finds whatever is still there.
// A job stays while it is live, is named, or may have its charge corrected. A task stays with its array, and an array with its tasks.

const (
	// Rounds are an eighth of keep apart, within these bounds.
	leastRoundGap, mostRoundGap = time.Second, time.Hour
	// expirySlice is how many jobs one batch removes.
	expirySlice = 512
)

type expiry struct {
	timer timers.Timer
	// round is nil between rounds.
	round *round
	// answering has the groups for whose rounds the named jobs are being found.
	answering []int
}

type round struct {
	cutoff  core.Time
	staying map[uint64]bool
	// naming is nil until the round has found something old.
	naming *naming
}

// An oldJob is a job or an array that has been kept for long enough.
type oldJob struct {
	*tuttiv1.Expired
	array       uint64
	user, key   string
	nodeSeconds float64
	// indices are an array's.
	indices string
	// charged is the time of its last charge.
	charged float64
	// rows are those that it has beside its row in the history.
	rows []core.Key
}

// A finder returns some old jobs from an id on, and the id from which to go on, or zero. It runs on any goroutine.
type finder func(archive core.Archive, cutoff core.Time, from uint64) (_ []*oldJob, next uint64, _ error)

// spare keeps the present round, if there is one, from removing some jobs.
func (e *expiry) spare(ids ...uint64) {
	for i := 0; e.round != nil && i < len(ids); i++ {
		e.round.staying[ids[i]] = true
	}
}

// Absent returns the answer to a call about an id that is neither a job nor an array here.
func (l *Lobby) Absent(id uint64) error {
	if err := l.CheckSought(id); err != nil {
		return err
	} else if job := l.Gone(id); job != nil {
		job.Indices = l.History.Indices(id)
		return jobspec.ExpiredError(job)
	}
	return jobspec.NotFound(l.site, l.group, id)
}

// Summary describes an array, or what has expired since a change to it was made.
func (l *Lobby) Summary(id uint64) *tuttiv1.Summary {
	if array := l.Describe(id); array != nil {
		return array.Summary
	}
	return &tuttiv1.Summary{Id: id, State: l.History.Expired(id).GetState(), Reason: "it has expired"}
}

func (l *Lobby) awaitRound() {
	l.expiry.round = nil
	if keep := l.site.Policy.Keep; keep > 0 {
		l.timers.Set(&l.expiry.timer, l.env.Now().Add(min(max(keep/8, leastRoundGap), mostRoundGap)), l.beginRound)
	}
}

func (l *Lobby) beginRound() {
	l.Events.Expire()
	if l.env.Guessing() || !l.History.Posted() {
		l.awaitRound()
		return
	}
	r := &round{cutoff: l.env.Now().Add(-l.site.Policy.Keep), staying: map[uint64]bool{}}
	l.expiry.round = r
	l.expiry.spare(l.host.Unheard()...)
	l.expireAll(r, l.oldJobs, 0, func() { l.expireAll(r, l.oldArrays, 0, l.expireBases) })
}

// expireBases ends a round. It removes the expired jobs' texts that other scripts were stowed against.
func (l *Lobby) expireBases() {
	estate := l.Scripts.Estate()
	if estate == nil {
		l.awaitRound()
		return
	}
	var err error
	var settle func()
	settle = func() {
		if err != nil || l.Scripts.Settle(estate) {
			l.awaitRound()
		} else {
			l.env.WhenSaved(settle)
		}
	}
	l.env.Browse(func(archive core.Archive) { err = estate.Search(archive, l.group) }, settle)
}

// expireAll removes what a finder finds, a slice in each batch, and then calls done.
func (l *Lobby) expireAll(r *round, find finder, from uint64, done func()) {
	var old []*oldJob
	var next uint64
	var err error
	remove := func() {
		l.expire(r, old)
		if next == 0 {
			done()
		} else {
			l.expireAll(r, find, next, done)
		}
	}
	l.env.Browse(func(archive core.Archive) { old, next, err = find(archive, r.cutoff, from) }, func() {
		switch {
		case err != nil:
			l.awaitRound()
		case len(old) > 0 && r.naming == nil:
			l.askNames(r, remove)
		default:
			remove()
		}
	})
}

func (l *Lobby) expire(r *round, old []*oldJob) {
	var gone []*tuttiv1.Expired
	var until float64
	var a *array
	for _, job := range old {
		_, live := l.host.Live(job.Id)
		if live || r.staying[job.Id] || slices.Contains(job.rows, core.NumberKey(l.records.Unheard, job.Id)) {
			continue
		}
		if job.array != 0 {
			if a == nil || a.row.Id != job.array {
				a = l.find(job.array)
			}
			if l.arrays[job.array] != nil || r.staying[job.array] || core.Time(a.row.Over.Ended) >= r.cutoff {
				continue
			}
		}
		for _, key := range job.rows {
			l.env.Delete(key)
		}
		l.Scripts.Drop(job.Id)
		l.History.KeepIndices(job.Id, job.indices)
		jobspec.ExpireKey(l.env, job.user, job.key, job.Expired)
		l.env.Witness(&wire.Witness{Kind: wire.Witness_KIND_JOB_EXPIRED, Job: job.Id, Key: job.key, NodeSeconds: job.nodeSeconds})
		gone, until = append(gone, job.Expired), max(until, job.charged)
	}
	l.History.Expire(gone, until)
}

func (l *Lobby) oldJobs(archive core.Archive, cutoff core.Time, from uint64) (old []*oldJob, next uint64, err error) {
	byID := map[uint64]*oldJob{}
	next, err = l.History.Older(archive, cutoff, from, func(s *tuttiv1.Summary, row []byte) (bool, error) {
		facts, err := l.records.Decode(row)
		job := &oldJob{
			Expired: &tuttiv1.Expired{Id: s.Id, State: s.State}, array: facts.Array, user: s.User, key: facts.Spec.GetKey(),
			nodeSeconds: s.NodeSeconds, charged: jobspec.LastCharged(s),
		}
		byID[s.Id], old = job, append(old, job)
		return len(old) < expirySlice, err
	})
	for _, table := range l.records.Others {
		if err != nil || len(old) == 0 {
			break
		}
		err = archive.Scan(core.NumberKey(table, old[0].Id), core.NumberKey(table, old[len(old)-1].Id+1), func(key, _ []byte) bool {
			if job := byID[core.Key(key).Number()]; job != nil {
				job.rows = append(job.rows, core.Key(key))
			}
			return true
		})
	}
	return old, next, err
}

// oldArrays finds those whose tasks have all expired.
func (l *Lobby) oldArrays(archive core.Archive, cutoff core.Time, from uint64) (old []*oldJob, next uint64, _ error) {
	var ended []*rows.LobbyArray
	err := archive.Scan(core.NumberKey(finishedTable, from), core.NumberKey(finishedTable+1), func(key, value []byte) bool {
		if len(ended) == expirySlice {
			next = core.Key(key).Number()
		} else if row := (&rows.LobbyArray{}); proto.Unmarshal(value, row) == nil && core.Time(row.Over.Ended) < cutoff {
			ended = append(ended, row)
		}
		return next == 0
	})
	for _, row := range ended {
		tasks, kept := l.records.Finished.Name, false
		if err == nil {
			err = archive.Scan(core.NumberKey(tasks, row.Id), core.NumberKey(tasks, jobspec.TaskID(row.Id, int(row.Tasks))), func(_, _ []byte) bool {
				kept = true
				return false
			})
		}
		if err != nil || kept {
			continue
		}
		spec, keys := &tuttiv1.JobSpec{}, []core.Key{core.NumberKey(specTable, row.Id), core.NumberKey(finishedTable, row.Id)}
		err = archive.Find(keys[0], func(value []byte) error { return proto.Unmarshal(value, spec) })
		old = append(old, &oldJob{Expired: &tuttiv1.Expired{Id: row.Id, State: worst(row.Over)}, user: spec.User, key: spec.Key, indices: spec.GetArray().GetIndices(), rows: keys})
	}
	return old, next, err
}
