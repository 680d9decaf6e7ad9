package replica

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica/consensus"
)

// LayoutKey names the row in which a leader records how far its site has grown,
// before any row that could refer to what was added. A replica whose site file is
// older goes on storing rows and voting, but never reads them.
const LayoutKey core.Key = "L"

var errOutdated = errors.New("the site has grown beyond this replica's site file: " +
	"give it the present site.toml and roster.toml, and start it again")

func (r *Replica) noteLayouts(row *rows.ReplicaLayouts) {
	if !r.outdated && !r.config.Site.Covers(row.Layouts, row.Edits) {
		r.outdated = true
		r.config.Log.Error("this replica cannot lead", "error", errOutdated)
	}
}

// readLayouts checks the rows that are on disk.
func (r *Replica) readLayouts() {
	if r.node.Superseded() {
		return
	}
	row := &rows.ReplicaLayouts{}
	r.store.Get(LayoutKey, row)
	r.noteLayouts(row)
}

// watchLayouts checks rows that have just been committed.
func (r *Replica) watchLayouts(changes []*wire.RowChange) {
	for _, change := range changes {
		if core.Key(change.Key) == LayoutKey {
			row := &rows.ReplicaLayouts{}
			r.store.Fail(proto.Unmarshal(change.Value, row))
			r.noteLayouts(row)
		}
	}
}

// standAside keeps an outdated replica from running a scheduler. It may win an
// election all the same, since its log may be the only one that the others lack.
func (r *Replica) standAside() {
	if r.node.LeaderTerm() != 0 {
		r.node.Resign(errOutdated.Error())
	}
	r.dismiss(r.node.Leader())
	r.dropStandby()
}

// numbered returns what the parent tells the clusters of its job numbers.
func (h *host) numbered() uint64 {
	if r := h.replica; r.config.Addr.Group == core.ParentGroup {
		return consensus.CommittedNumber(r.store, r.config.Counter)
	}
	return 0
}

// enrol saves the leader's layouts, at the start of each batch until it has. It begins an epoch for a loss that has had none.
//
// A new cluster first waits to hear from the parent, and takes no job until then.
// The parent tells clients of it from that moment, so no listing can miss its jobs.
func (h *host) enrol() {
	numbered, linked := h.sessions.Session(core.Peer{Group: core.ParentGroup}).Numbered()
	if scheduler, ok := h.scheduler.(core.Renumberer); ok && linked && !h.renumbered {
		h.renumbered = true
		scheduler.Renumber(numbered)
	}
	if h.enrolled {
		return
	}
	config, saved := &h.replica.config, &rows.ReplicaLayouts{}
	if cluster := config.Site.Group(config.Addr.Group); !h.Get(LayoutKey, saved) && cluster != nil && cluster.Added && !linked {
		return
	}
	h.enrolled = true
	row := &rows.ReplicaLayouts{Loss: max(saved.Loss, h.replica.store.Loss())}
	row.Layouts, row.Edits = config.Site.Layouts()
	if scheduler, ok := h.scheduler.(core.NumberSkipper); ok && row.Loss > saved.Loss {
		scheduler.SkipNumbers()
	}
	h.replica.store.Rejoin()
	if !proto.Equal(row, saved) {
		h.Put(LayoutKey, row)
	}
}
