// Package backup copies a running site's rows into one file, and makes replicas'
// folders from such a file.
//
// The file is a zip archive, which has a checksum for each member and cannot be read
// at all if it is cut short. It holds users' scripts and environments, but no key.
package backup

import (
	"archive/zip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica"
	"tutti/internal/replication/replica/store"
	"tutti/internal/text/textfile"
	"tutti/internal/upkeep/admin"
	"tutti/internal/upkeep/folder"
)

const (
	manifestName = "manifest.json"
	// patience is how long a scheduler is tried again after its first failure.
	patience = 30 * time.Second
	// silence is how long a replica may send nothing, before another is tried.
	silence  = 5 * time.Second
	retryGap = 100 * time.Millisecond
)

// A manifest is all of a backup but the rows.
type manifest struct {
	// Format is that of the replicas which were copied.
	Format int
	// AtOnce says that no scheduler's rows have news that is later than another's. Before format 5 it means nothing.
	AtOnce bool
	// Authority is the fingerprint of the site's.
	Authority string
	// Begun is a time before any row was copied.
	Begun time.Time
	// SiteAhead is what site time adds to that. Formats 1 to 6 lack it.
	SiteAhead time.Duration `json:",omitempty"`
	// Uptime is that of the machine which took it, at that time. Formats 1 to 5 lack it.
	Uptime      uptime
	SiteFile    string
	Roster      site.Roster
	Revocations json.RawMessage
	// Lacks has the groups that were away.
	Lacks []int `json:",omitempty"`
}

func rowsName(group int) string { return fmt.Sprintf("rows/%d", group) }

// Take backs up a numbered site, whose file has the given text, and returns how many rows it copied,
// and why any scheduler was left out. The file appears only once it is all on disk.
func Take(ctx context.Context, caller admin.Caller, s *site.Site, text []byte, path string) (count int, lacks []error, err error) {
	// The manifest can hold only UTF-8, and an editor may have saved the file otherwise.
	if text, err = textfile.Clean(text); err != nil {
		return 0, nil, err
	}
	m := manifest{
		Format: store.Format, Authority: caller.Revoked.Fingerprint(), Begun: time.Now(), SiteFile: string(text), Roster: s.Roster(),
	}
	if m.Uptime, err = readUptime(); err != nil {
		return 0, nil, err
	}
	copies := make([]copied, len(s.Clusters)+1)
	for group := range copies {
		c := &copies[group]
		if c.file, err = os.CreateTemp(filepath.Dir(path), ".backup"); err != nil {
			return 0, nil, err
		}
		defer c.file.Close()
		os.Remove(c.file.Name())
	}
	if m.AtOnce, err = fetchAll(ctx, caller, s, copies); err != nil {
		return 0, nil, err
	}
	for group, c := range copies {
		if c.away == nil {
			count, m.SiteAhead = count+c.rows, c.siteAhead
		} else {
			m.Lacks, lacks = append(m.Lacks, group), append(lacks, c.away)
		}
	}
	if len(lacks) == len(copies) {
		return 0, nil, lacks[0]
	}
	if inForce := copies[core.ParentGroup].siteFile; suits(inForce, s) {
		m.SiteFile = string(inForce)
	}
	m.Revocations = caller.Revoked.Encode()
	return count, lacks, folder.FillPrivate(path, func(w io.Writer) error { return pack(w, m, copies) })
}

// fetchAll copies the schedulers side by side, and reports whether that was at one moment.
func fetchAll(ctx context.Context, caller admin.Caller, s *site.Site, copies []copied) (atOnce bool, err error) {
	return tryCuts(ctx, func(moment *cut) error {
		all, fetching := errgroup.WithContext(ctx)
		for group := range copies {
			all.Go(func() error { return copies[group].fetch(fetching, caller, s, group, moment) })
		}
		return all.Wait()
	})
}

// copied is one scheduler's rows, and where they came from.
type copied struct {
	member
	rows int
	// leader is the place of the replica to try first.
	leader int
	// siteFile is the one that the parent's leader runs on.
	siteFile  []byte
	siteAhead time.Duration
	// away, if it is set, says why there is no copy.
	away error
}

var errGrown = errors.New("the site has grown beyond this folder's site.toml and roster.toml")

var errOlder = errors.New("it runs an older release: take the backup with that release's tutti, or upgrade the site first")

func checkFormat(ctx context.Context, caller admin.Caller, replica core.Addr) error {
	format, err := caller.Format(ctx, replica)
	if err == nil && format != store.Format {
		return errOlder
	}
	return err
}

// fetch tries each replica in turn, until one leads and sends all its rows. It adds
// that replica's revocations to the caller's.
func (c *copied) fetch(ctx context.Context, caller admin.Caller, s *site.Site, group int, moment *cut) error {
	replicas := folder.Replicas(s, group)
	var failing time.Time
	for try := 0; ; try++ {
		from := replicas[c.leader]
		err := c.fetchFrom(ctx, caller, s, from, moment)
		if err == nil {
			err = checkFormat(ctx, caller, from)
		}
		if err == nil {
			err = caller.Learn(ctx, from)
		}
		if err == nil {
			c.siteAhead, err = fetchSiteAhead(ctx, caller, from)
		}
		if err == nil && group == core.ParentGroup {
			c.siteFile, err = fetchSiteFile(ctx, caller, from)
		}
		if err == nil {
			return nil
		}
		if try == 0 {
			failing = time.Now()
		}
		err = fmt.Errorf("cannot back up %s: %w", s.GroupName(group), err)
		if errors.Is(err, admin.ErrDenied) || errors.Is(err, errGrown) || errors.Is(err, errOlder) || errors.Is(err, errApart) || ctx.Err() != nil {
			return err
		} else if time.Since(failing) > patience {
			c.away = err
			return nil
		}
		if c.leader = (c.leader + 1) % len(replicas); (try+1)%len(replicas) == 0 {
			time.Sleep(retryGap)
		}
	}
}

func (c *copied) fetchFrom(ctx context.Context, caller admin.Caller, s *site.Site, from core.Addr, moment *cut) error {
	c.rows = 0
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stalled := time.AfterFunc(silence, cancel)
	defer stalled.Stop()
	asked := time.Now()
	answer, err := caller.Do(ctx, from, fmt.Sprintf("%s?%s=%v", endpoint.BackupPath, endpoint.HushParameter, moment.hush), nil)
	if err != nil {
		return err
	}
	defer answer.Close()
	if err := moment.note(asked, time.Now()); err != nil {
		return err
	}
	take := func(batch []*wire.RowChange) error {
		stalled.Reset(silence)
		c.rows += len(batch)
		for _, row := range batch {
			layouts := &rows.ReplicaLayouts{}
			if core.Key(row.Key) == replica.LayoutKey && (proto.Unmarshal(row.Value, layouts) != nil || !s.Covers(layouts.Layouts, layouts.Edits)) {
				return errGrown
			}
		}
		return nil
	}
	return c.refill(func(w io.Writer) error { return receive(io.TeeReader(answer, w), take) })
}

func pack(w io.Writer, m manifest, copies []copied) error {
	archive := zip.NewWriter(w)
	first, err := archive.Create(manifestName)
	if err == nil {
		err = json.NewEncoder(first).Encode(m)
	}
	for group := 0; group < len(copies) && err == nil; group++ {
		if copies[group].away == nil {
			err = copies[group].addTo(archive, rowsName(group))
		}
	}
	return errors.Join(err, archive.Close())
}
