package backup

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/child"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/parent"
	"tutti/internal/upkeep/folder"
)

// unpacedBurst is how many numbers a scheduler that does not wait for their times may
// have gained on the clock: over an hour and a half at its top speed.
const unpacedBurst = 1_000_000_000

type mark folder.Mark

func numberAt(t time.Time) uint64 { return jobspec.NumberAt(core.Time(t.UnixNano())) }

// reach returns a number that no scheduler can have passed by now.
func (m mark) reach(now time.Time) uint64 {
	if m.Last <= numberAt(m.At.Add(jobspec.MaxNumberWait)) {
		return max(m.Last, numberAt(now))
	}
	return m.Last + unpacedBurst + numberAt(now) - numberAt(m.At)
}

// passMark raises the number from which every scheduler goes on.
func (b *Backup) passMark(m mark, now time.Time) error {
	b.next = max(b.next, m.reach(now))
	switch {
	case now.Before(m.At):
		return fmt.Errorf("is dated %s, which is still to come by this machine's clock. Set the clock: new job ids depend on it", m.At.Format(time.RFC3339))
	case numberAt(now) == 0 || b.next > jobspec.MaxNumber && m.Last <= jobspec.MaxNumber:
		return fmt.Errorf("leaves no job ids below 2^53 for the date %s. Check this machine's clock", now.Format(time.DateOnly))
	}
	return nil
}

// NextID returns an id below all that will be given out.
func (b *Backup) NextID() uint64 { return core.JobID(core.ParentGroup, b.next+1) }

func (b *Backup) noteCounter(group int, batch []*wire.RowChange) (err error) {
	workflows, jobs := &rows.ParentCounter{}, &rows.ChildState{}
	for _, row := range batch {
		if key := core.Key(row.Key); group == core.ParentGroup && key == parent.CounterKey {
			err = proto.Unmarshal(row.Value, workflows)
		} else if group != core.ParentGroup && key == child.CounterKey {
			err = proto.Unmarshal(row.Value, jobs)
		}
	}
	b.last[group] = max(b.last[group], workflows.Last, jobs.Jobs)
	return err
}

// JumpPast must precede Seed in a folder that has had a site. This machine's clock may be behind,
// or the last restore's may have been ahead. So it goes past every number that is still on record:
// on the old disks, with the authority, and in the record of that restore.
func (b *Backup) JumpPast(dir folder.Folder, s *site.Site, authority *pki.Authority) error {
	now := time.Now()
	earlier, err := dir.LastRestore()
	if err != nil {
		return err
	}
	if earlier.At.IsZero() {
		earlier.At = now
	}
	if err := b.passMark(mark(earlier), now); err != nil {
		return fmt.Errorf("%s %w", dir.RestoredFile(), err)
	}
	if err := b.passMark(mark{At: now, Last: max(earlier.Last, authority.LatestRestore(), dir.HighestNumber(s)) + 1}, now); err != nil {
		return fmt.Errorf("the site in %s %w", dir, err)
	}
	return b.CheckClock(dir, s, now)
}

// Mark returns the number from which every scheduler goes on.
func (b *Backup) Mark() folder.Mark { return folder.Mark{At: time.Now(), Last: b.next} }
