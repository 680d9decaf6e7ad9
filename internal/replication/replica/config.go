package replica

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/clock"
	"tutti/internal/replication/replica/consensus"
	"tutti/internal/replication/replica/store"
)

// Config describes one replica.
type Config struct {
	Site  *site.Site
	Addr  core.Addr
	World core.World
	// Authority is the fingerprint of the site's.
	Authority string
	// FS and Dir hold the replica's data, and nothing else may be kept in Dir. One small file goes beside it.
	FS  vfs.FS
	Dir string
	// NewScheduler is called for each term that this replica might lead, before it does.
	NewScheduler func(core.SchedulerEnv) core.Scheduler
	// Log receives what an operator needs to know. Nil discards it.
	Log *slog.Logger
	// TrustDisk is the operator's word that this replica's disk is as the replica
	// left it, so that it need not wait to hear from replicas that are down. It
	// is for one start only: with an old disk, it can lose acknowledged jobs.
	TrustDisk bool
	// Vouchers is clock.Config's.
	Vouchers clock.Vouchers
	// LogBytes is how much log is kept for followers that fall behind. Zero means
	// 64 MiB. A simulation sets a few KiB to exercise snapshots.
	LogBytes uint64
	// Least, if set, is what the data must have reached, or it is from before a restore.
	// New data is given its mark.
	Least   *wire.Descent
	Counter Counter
}

// A Counter is the row that numbers the scheduler's jobs.
type Counter = consensus.Counter

const defaultLogBytes = 64 << 20

func (c Config) identity() *rows.ReplicaIdentity {
	identity := &rows.ReplicaIdentity{
		Site:      c.Site.Name,
		Authority: c.Authority,
		Group:     int32(c.Addr.Group),
		Replica:   int32(c.Addr.Replica),
		Replicas:  int32(len(c.Site.Replicas(c.Addr.Group))),
	}
	for _, cluster := range c.Site.Clusters {
		identity.Clusters = append(identity.Clusters, cluster.Name)
	}
	return identity
}

// Init prepares the folder of one replica of a new group. It needs only Site,
// Addr, Authority, FS, Dir and any Least, and refuses a folder that holds data. It is never for a
// replica that has lost its disk, which Open takes as it is.
func Init(config Config) error {
	return Restore(config, func(func([]*wire.RowChange) error) error { return nil })
}

// Restore is Init for a group whose replicas all start with the rows that fill saves.
func Restore(config Config, fill store.Filler) error {
	return store.InitWith(config.FS, config.Dir, config.identity(), config.Least.GetRestore(), fill)
}

// HighestNumber returns the highest job number in a stopped replica's folder, which it leaves as it was.
func HighestNumber(config Config) (uint64, error) {
	data, err := store.Inspect(config.FS, config.Dir)
	if err != nil {
		return 0, err
	}
	return consensus.Reach(data, config.Counter), errors.Join(data.Err(), data.Close())
}
