// Package hosting runs partners' workflows on this site's clusters. It is a state machine beside the parent's, and shares
// the parent's sessions with the children, to which a guest is a part like any other.
//
// It decides nothing about an attempt. It checks each order, and can refuse it or end its own part. The invariants:
//  1. Only a home's go and leases start a piece or keep it running.
//  2. A guest's orders reach the child in the order in which they came, and no hold before its guest's row is saved.
//  3. A link opens with an inventory that the child made after all earlier orders, and closes with either hop.
//  4. A guest's user, account, rank and id are the host's own choice, whatever an order says.
//  5. All that a partner has queued, held or running here counts against its quota, and each hold follows a quote whose turn had come.
package hosting

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
)

// Table has the guests' rows.
const Table = 'g'

// A Parent is what the host needs of the scheduler that it runs beside.
type Parent interface {
	// NewGuestID gives out an id that no workflow of the site's will have.
	NewGuestID() uint64
	// GuestEnded is told of a guest that is no longer live.
	GuestEnded(job *tuttiv1.Summary)
	// ArchiveGuest puts a finished one in the history. If that is done again, any change to its charge is a correction.
	ArchiveGuest(job *tuttiv1.Job, again bool)
	// Archived returns a finished job of any kind, or nil.
	Archived(id uint64) *tuttiv1.Job
	// SeeksGuests reports whether a cluster may be running some that the parent's restore has made it forget.
	SeeksGuests(group int) bool
}

// A Host has a site's guests.
type Host struct {
	env    core.SchedulerEnv
	site   *site.Site
	timers *timers.Queue
	parent Parent
	rules  *crossing.Rules

	// children[i] is group i+1.
	children []child
	// homes are by their partners' numbers.
	homes map[int]*home
	byID  map[uint64]*guest
	// loaded has the rows from Load until Start.
	loaded []*rows.Guest
	// openings counts those of all links.
	openings uint64
	// parts counts all guests and their candidates.
	parts int
}

// Weight returns what the guests count for in the parent's memory.
func (h *Host) Weight() int { return h.parts * guestWeight }

// A child is what the host knows of one of the site's clusters.
type child struct {
	// up lasts from a session's inventory to its end.
	up bool
	// lostAt is when it was last up, or else when this leader began.
	lostAt core.Time
	// fenced is as in an inventory, until the child says otherwise.
	fenced bool
	traits *wire.Traits
	// front is that of its latest survey.
	front []uint64
	// links has one for each partner to which it has been offered.
	links []*link
}

// New returns a host that offers nothing. The caller runs the timers.
func New(env core.SchedulerEnv, s *site.Site, queue *timers.Queue, rules *crossing.Rules, parent Parent) *Host {
	return &Host{
		env: env, site: s, timers: queue, rules: rules, parent: parent,
		children: make([]child, len(s.Clusters)), homes: map[int]*home{}, byID: map[uint64]*guest{},
	}
}

// Load restores a guest's row.
func (h *Host) Load(value []byte) error {
	row := &rows.Guest{}
	if err := proto.Unmarshal(value, row); err != nil {
		return err
	}
	if h.site.Group(int(row.Group)) == nil {
		return fmt.Errorf("guest %d is on a cluster that is not in the site file", row.Id)
	}
	h.loaded = append(h.loaded, row)
	return nil
}

// Start follows the last Load. Follow must then be called for each partnership.
func (h *Host) Start() {
	for i := range h.children {
		h.children[i].lostAt = h.env.Now()
	}
	for _, row := range h.loaded {
		h.home(int(row.Partner)).linkTo(h.site.Group(int(row.Group))).add(row)
	}
	h.loaded = nil
}

// Connected begins a partner's session.
func (h *Host) Connected(partner int) {
	o := h.home(partner)
	o.presence = greeting
	o.sendTerms()
}

// Disconnected ends it.
func (h *Host) Disconnected(partner int) {
	o := h.home(partner)
	if o.presence == present {
		o.lose(core.LostSince(h.env, o.peer()))
	}
	o.presence = away
	o.forgetIfEnded()
}

// ChildLost follows the end of the parent's session with a cluster.
func (h *Host) ChildLost(group int) {
	c := &h.children[group-1]
	if c.up {
		c.up, c.lostAt = false, core.LostSince(h.env, core.Peer{Group: group})
	}
	for _, l := range c.links {
		l.close()
		l.outbox = nil
	}
}

// Use returns how many guests a partner has, and what they count for against its quota.
func (h *Host) Use(partner int) (guests int, nodeHours float64) {
	o := h.home(partner)
	for _, l := range o.links {
		guests += len(l.guests)
	}
	return guests, float64(o.used.nodeSeconds) / hour
}

func sorted[K cmp.Ordered, V any](m map[K]V) []V {
	values := make([]V, 0, len(m))
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}
