package backup

import (
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/parent"
)

func (b *Backup) groupName(group int) string {
	if group == core.ParentGroup {
		return site.ParentName
	}
	return b.Roster.Clusters[group-1].Name
}

// CheckWhole refuses a backup that lacks a scheduler.
func (b *Backup) CheckWhole() error {
	for group := range len(b.Roster.Clusters) + 1 {
		if err := b.checkHas(group); err != nil {
			return fmt.Errorf("%w. Restore an earlier one, and then each scheduler that this one has, with --group", err)
		}
	}
	return nil
}

func (b *Backup) checkHas(group int) error {
	if slices.Contains(b.Lacks, group) {
		return fmt.Errorf("the backup lacks %s, which was away when it was taken", b.groupName(group))
	}
	return nil
}

// Only readies the backup for restoring one scheduler alone. A cluster then keeps nothing of any workflow, since the parent may know better.
func (b *Backup) Only(group int) error {
	b.Alone, b.underway = true, nil
	return b.checkHas(group)
}

// OfRows returns a backup from which one scheduler is restored alone, for a simulation. The rows are in order.
func OfRows(s *site.Site, group int, all []*wire.RowChange, taken, now time.Time) (*Backup, error) {
	b := &Backup{manifest: manifest{Begun: taken, Roster: s.Roster()}, last: map[int]uint64{}, now: now, Alone: true}
	b.read = func(_ int, take func([]*wire.RowChange) error) error { return take(all) }
	if err := b.noteCounter(group, all); err != nil {
		return nil, err
	}
	return b, b.passMark(mark{At: taken, Last: b.last[group]}, now)
}

// search saves the row by which the parent looks for the attempts of earlier epochs.
func (b *Backup) search(s *site.Site, group int, workflows *parent.Restorer, save func([]*wire.RowChange) error) error {
	var own []int32
	for _, cluster := range s.Clusters {
		if b.Alone || !b.MachinesAreOff {
			own = append(own, int32(cluster.Group))
		}
	}
	row := workflows.Search(b.next, own, !b.MachinesAreOff)
	if group != core.ParentGroup || len(row.Groups) == 0 {
		return nil
	}
	value, err := proto.Marshal(row)
	if err != nil {
		return err
	}
	return save([]*wire.RowChange{{Key: []byte(parent.SearchKey), Value: value}})
}
