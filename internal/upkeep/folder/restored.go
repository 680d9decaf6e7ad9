package folder

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica"
	"tutti/internal/scheduling/child"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/parent"
)

// A Mark is the highest job number that any scheduler had at some time.
type Mark struct {
	At   time.Time
	Last uint64
}

// least returns a number that every scheduler reached in the restore that left this mark. Since format 4 all go on from
// one number, which is that of the date unless earlier ones were ahead of it. Before, each was moved on from its own count.
func (m Mark) least() uint64 {
	const longestRestore, mostJobs = time.Hour, 1_000_000_000
	at := core.Time(m.At.UnixNano())
	if jobspec.NumberAt(at.Add(-longestRestore)) <= m.Last && m.Last <= jobspec.NumberAt(at) {
		return m.Last
	}
	return m.Last - min(m.Last, mostJobs)
}

// RestoredFile returns the path of the record of the last restore.
func (f Folder) RestoredFile() string { return f.join("restored.json") }

// LastRestore reads that record. Without one, it returns the zero Mark.
func (f Folder) LastRestore() (m Mark, _ error) {
	text, err := os.ReadFile(f.RestoredFile())
	if err == nil {
		err = json.Unmarshal(text, &m)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Mark{}, fmt.Errorf("reading %s: %w", f.RestoredFile(), err)
	}
	return m, nil
}

// RecordRestore writes that record.
func (f Folder) RecordRestore(m Mark) error {
	text, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return WritePrivate(f.RestoredFile(), text)
}

// Counter describes the row that numbers a scheduler's jobs. A bridge has none.
func Counter(s *site.Site, group int) replica.Counter {
	if group == core.ParentGroup {
		return replica.Counter{Key: parent.CounterKey, Number: func(value []byte) (uint64, error) {
			row := &rows.ParentCounter{}
			err := proto.Unmarshal(value, row)
			return row.Last, err
		}}
	}
	if s.Group(group).Slurm != nil {
		return replica.Counter{}
	}
	return replica.Counter{Key: child.CounterKey, Number: func(value []byte) (uint64, error) {
		row := &rows.ChildState{}
		err := proto.Unmarshal(value, row)
		return row.Jobs, err
	}}
}

// LeastDescent returns what the data of the replica with this credential must have reached.
//
// A restore before format 5 is not in the credential, but its record may be on this machine.
// That counts only if the restore got as far as revoking the replica's credential, and not for
// a cluster that may have been added since.
func (f Folder) LeastDescent(s *site.Site, credential *pki.Credential) *wire.Descent {
	least, group := &wire.Descent{Restore: credential.RestoreOf(credential.Addr.Group)}, credential.Addr.Group
	last, err := f.LastRestore()
	if cluster := s.Group(group); err == nil && credential.RevokedAt() >= last.At.Unix() && (cluster == nil || !cluster.Added) {
		least.Committed = last.least()
	}
	return least
}

// HighestNumber returns the highest job number on those of a stopped site's disks that
// are in the folder, and can still be read.
func (f Folder) HighestNumber(s *site.Site) (highest uint64) {
	for group := range len(s.Clusters) + 1 {
		for _, addr := range Replicas(s, group) {
			number, _ := f.numberOn(s, addr) // A restore is for when disks are lost.
			highest = max(highest, number)
		}
	}
	return highest
}

// HasOldDisks reports whether every replica has run from this folder, and has left data that can be read.
func (f Folder) HasOldDisks(s *site.Site) bool {
	for _, addr := range Addrs(s) {
		if p := f.Process(s, addr); addr.Replica != 0 {
			if _, err := f.numberOn(s, addr); err != nil || !exists(filepath.Join(string(p), lockFile)) {
				return false
			}
		}
	}
	return true
}

func (f Folder) numberOn(s *site.Site, addr core.Addr) (uint64, error) {
	return replica.HighestNumber(replica.Config{Site: s, Addr: addr, FS: vfs.Default, Dir: f.Process(s, addr).Data(), Counter: Counter(s, addr.Group)})
}
