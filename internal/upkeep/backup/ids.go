package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/child"
	"tutti/internal/scheduling/parent"
	"tutti/internal/upkeep/folder"
)

// Nothing that survives need know which ids were given out after a backup. So a restore
// skips more than a scheduler could have given out since: idsPerSecond on average, and
// one burst. A later restore of the same backup skips past the earlier one's too.
const (
	idsPerSecond = 250_000
	idsInBurst   = 1_000_000
)

func mostIDsSince(t time.Time) uint64 {
	return idsInBurst + uint64(max(0, time.Since(t).Seconds())*idsPerSecond)
}

// Skipped returns how many job numbers each scheduler passes over.
func (b *Backup) Skipped() uint64 { return b.skip }

func (b *Backup) noteCounter(group int, batch []*wire.RowChange) (err error) {
	workflows, jobs := &rows.ParentCounter{}, &rows.ChildState{}
	for _, row := range batch {
		if key := core.Key(row.Key); group == core.ParentGroup && key == parent.CounterKey {
			err = proto.Unmarshal(row.Value, workflows)
		} else if group != core.ParentGroup && key == child.CounterKey {
			err = proto.Unmarshal(row.Value, jobs)
		}
	}
	b.last = max(b.last, workflows.Last, jobs.Jobs)
	return err
}

// A jump is the highest job number that a restore left any scheduler with.
type jump struct {
	At   time.Time
	Last uint64
}

// JumpPast must precede Seed in a folder that has had a site. A backup that was taken
// before the folder's last restore knows nothing of that one's jump, which was the longer
// if its backup was older. So this skips past it, and records the new jump.
func (b *Backup) JumpPast(dir folder.Folder) error {
	var earlier jump
	text, err := os.ReadFile(dir.RestoredFile())
	if err == nil {
		err = json.Unmarshal(text, &earlier)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("reading %s: %w", dir.RestoredFile(), err)
	}
	if b.Begun.Before(earlier.At) {
		b.skip = max(b.skip, earlier.Last+mostIDsSince(earlier.At))
	}
	if text, err = json.Marshal(jump{At: time.Now(), Last: b.last + b.skip}); err != nil {
		return err
	}
	return folder.WritePrivate(dir.RestoredFile(), text)
}
