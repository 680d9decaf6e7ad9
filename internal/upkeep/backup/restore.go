package backup

import (
	"archive/zip"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica"
	"tutti/internal/replication/replica/store"
	"tutti/internal/scheduling/bridge"
	"tutti/internal/scheduling/child"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/lobby"
	"tutti/internal/scheduling/parent"
)

// A Backup is a file that has been read through and found whole.
type Backup struct {
	manifest
	archive *zip.ReadCloser
	// read gives take a scheduler's rows, in order.
	read func(group int, take func([]*wire.RowChange) error) error
	now  time.Time
	// last is each scheduler's highest job number, and next the one from which all go on.
	last map[int]uint64
	next uint64
	// underway has the workflows whose runs the clusters keep, so that they are charged for.
	underway map[uint64]bool
	// ended is a lobby.Restoration's.
	ended map[uint64]bool
	// revoked has those of the backup, once Admit has checked them.
	revoked []*wire.Revocation
	// was is the site as it was, and nodeTimeout that site's, once Site has read it.
	was         *site.Site
	nodeTimeout time.Duration
	// NewSite is set if it is restored with a new authority.
	NewSite bool
	// MachinesAreOff is an admin's word that none of the backup's jobs is running.
	MachinesAreOff bool
	// Alone says that one scheduler is restored, and the others are left as they are.
	Alone bool
}

// Open checks a backup that is to be restored now.
func Open(path string) (*Backup, error) {
	archive, err := zip.OpenReader(path)
	if _, unreadable := errors.AsType[*fs.PathError](err); unreadable {
		return nil, err
	}
	b := &Backup{archive: archive, last: map[int]uint64{core.ParentGroup: 0}, underway: map[uint64]bool{}, now: time.Now()}
	b.read = b.readMember
	if err == nil {
		archive.RegisterDecompressor(zstd.ZipMethodWinZip, unpack)
		if err = b.verify(); err != nil {
			archive.Close()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a whole backup: %w", path, err)
	}
	err = b.passMark(mark{At: b.Begun, Last: slices.Max(slices.Collect(maps.Values(b.last)))}, time.Now())
	if b.Format > store.Format {
		err = fmt.Errorf("is in format %d, and this program reads only up to format %d: run a newer tutti", b.Format, store.Format)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s %w", path, err), archive.Close())
	}
	return b, nil
}

func (b *Backup) verify() error {
	text, err := fs.ReadFile(b.archive, manifestName)
	if err == nil {
		err = json.Unmarshal(text, &b.manifest)
	}
	for group := 0; group <= len(b.Roster.Clusters) && err == nil; group++ {
		err = b.read(group, func(batch []*wire.RowChange) error {
			return errors.Join(b.noteCounter(group, batch), b.noteUnderway(group, batch))
		})
	}
	if err == nil && !b.ofOneMoment() {
		err = b.findEnded()
	}
	return err
}

func (m manifest) ofOneMoment() bool { return m.AtOnce && m.Format >= hushedFormat }

// noteUnderway finds the workflows for which a cluster's rows are good as they are. One that is
// over can only be released. One that is running needs its clusters' copies to be no older than the parent's.
func (b *Backup) noteUnderway(group int, batch []*wire.RowChange) error {
	for i := 0; group == core.ParentGroup && i < len(batch); i++ {
		job, over, err := parent.Underway(core.Key(batch[i].Key), batch[i].Value)
		if err != nil {
			return err
		}
		if job != 0 && (over || b.ofOneMoment()) {
			b.underway[job] = true
		}
	}
	return nil
}

func (b *Backup) parentRestorer() *parent.Restorer {
	r := parent.NewRestorer()
	r.Taken, r.Now, r.Site = b.taken(), core.Time(b.now.UnixNano()), b.was
	if !b.ofOneMoment() && !b.Alone {
		r.ChargedUntil = r.Taken
	}
	return r
}

func (b *Backup) restoreChild(key core.Key, value []byte, r lobby.Restoration) (_ []byte, keep bool, err error) {
	if b.MachinesAreOff {
		if value, err = fleet.Unplace(key, value); err != nil {
			return nil, false, err
		}
	}
	job, err := child.WorkflowOf(key, value)
	if err != nil {
		return nil, false, err
	} else if !b.underway[job] {
		return child.Restore(key, value, r)
	}
	return value, true, nil
}

func (b *Backup) restoreBridge(key core.Key, value []byte, _ lobby.Restoration) (_ []byte, keep bool, _ error) {
	state := &rows.BridgeState{Era: b.next, RestoredAlone: b.Alone, Fenced: !b.MachinesAreOff}
	return bridge.Restore(key, value, b.taken(), state, b.underway)
}

func (b *Backup) readMember(group int, take func([]*wire.RowChange) error) error {
	if slices.Contains(b.Lacks, group) || group > len(b.Roster.Clusters) {
		return nil
	}
	member, err := b.archive.Open(rowsName(group))
	if err != nil {
		return err
	}
	defer member.Close()
	return receive(member, take)
}

// Close closes the file.
func (b *Backup) Close() error { return b.archive.Close() }

// Site returns the site as it was, numbered, and the text of its file.
func (b *Backup) Site() (*site.Site, []byte, error) {
	s, err := site.Parse("the backup's site file", []byte(b.SiteFile))
	if err != nil {
		return nil, nil, err
	}
	b.nodeTimeout = max(b.nodeTimeout, s.Policy.NodeTimeout)
	b.was = s
	return s, []byte(b.SiteFile), s.Follow(b.Roster)
}

// Admit refuses the backup unless it is of the authority's site, which s describes. It
// adds the backup's revocations to the authority's.
func (b *Backup) Admit(s *site.Site, authority *pki.Authority) error {
	if b.Authority != authority.Revoked.Fingerprint() {
		return errors.New("the backup is of another site. To make a new site from it, restore it into an empty folder")
	}
	was, _, err := b.Site()
	if err != nil {
		return err
	}
	if !s.Covers(was.Layouts()) {
		return errors.New("the backup has nodes, clusters or edits that this folder's site.toml and roster.toml lack: " +
			"put in later ones, or move both away to take the backup's")
	}
	s.Succeed(was)
	if b.revoked, err = authority.Revoked.Only(b.Revocations); err == nil {
		_, err = authority.Revoked.Merge(b.revoked)
	}
	return err
}

// Seed writes a replica's first state. A cluster that is newer than the backup is empty.
func (b *Backup) Seed(config replica.Config) error {
	group, counter, restore := config.Addr.Group, child.CounterKey, b.restoreChild
	workflows := b.parentRestorer()
	if group == core.ParentGroup {
		counter, restore = parent.CounterKey, workflows.Restore
	} else if config.Site.Group(group).Slurm != nil {
		counter, restore = bridge.StateKey, b.restoreBridge
	}
	arrears := child.NewArrears(b.taken(), cmp.Or(config.Site.FirstHalfLife, config.Site.Policy.HalfLife), config.Site.Policy.PreemptibleRate)
	var drains fleet.SavedDrains
	if group != core.ParentGroup && config.Site.Group(group).Slurm == nil {
		drains = fleet.SavedDrains{}
		restore = takingDrains(drains, charging(arrears, restore))
	}
	restoration := lobby.Restoration{Taken: b.taken(), Now: core.Time(b.now.UnixNano()), Skip: b.next - b.last[group], Ended: b.ended, Alone: b.Alone, MachinesAreOff: b.MachinesAreOff, NewSite: b.NewSite}
	return replica.Restore(config, func(save func([]*wire.RowChange) error) error {
		take := func(batch []*wire.RowChange) error {
			var kept []*wire.RowChange
			for _, row := range batch {
				value, keep, err := restore(core.Key(row.Key), row.Value, restoration)
				if err != nil {
					return fmt.Errorf("row %q: %w", row.Key, err)
				} else if keep {
					kept = append(kept, &wire.RowChange{Key: row.Key, Value: value})
				}
			}
			return save(kept)
		}
		// A scheduler that had no job yet may have no counter. One that has replaces this, and likewise its record of revocations.
		revoked, err := lobby.RestoredRevocations(b.revoked)
		if err := cmp.Or(err, take([]*wire.RowChange{{Key: []byte(counter)}, {Key: []byte(lobby.RevocationsKey), Value: revoked}})); err != nil {
			return err
		}
		if err := b.read(group, take); err != nil {
			return err
		}
		owed, err := arrears.Rest()
		return cmp.Or(err, save(owed), b.saveDrains(config.Site.Group(group), drains, save), b.fence(config.Site, group, save), b.search(config.Site, group, workflows, save))
	})
}

type restorer = func(core.Key, []byte, lobby.Restoration) (_ []byte, keep bool, _ error)

// charging adds to a cluster's fair-share what the runs that are dropped had used.
func charging(arrears *child.Arrears, restore restorer) restorer {
	return func(key core.Key, value []byte, r lobby.Restoration) ([]byte, bool, error) {
		restored, keep, err := restore(key, value, r)
		if err != nil || !keep {
			return nil, false, cmp.Or(err, arrears.Drop(key, value))
		}
		restored, err = arrears.Keep(key, restored)
		return restored, true, err
	}
}

// fence saves the row by which a cluster's scripts wait for machines that may be running them.
func (b *Backup) fence(s *site.Site, group int, save func([]*wire.RowChange) error) error {
	if b.MachinesAreOff || group == core.ParentGroup || s.Group(group).Slurm != nil {
		return nil
	}
	span := fleet.LongestUnheard(max(s.Policy.NodeTimeout, b.nodeTimeout))
	value, err := proto.Marshal(&rows.RestoreFence{Last: b.last[group], Span: int64(span)})
	if err != nil {
		return err
	}
	return save([]*wire.RowChange{{Key: []byte(lobby.FenceKey), Value: value}})
}
