// Package partners is the parent's side of its partnerships with other sites: their rows, their sessions, and the links
// to the clusters that they offer. Package hosting does what this site offers them.
//
// To the parent a partner's cluster is a child like any other, with a group from core.MaxGroups on. The desk stands
// between the parent and its environment, and carries that group's messages in the partner's session.
package partners

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
	"tutti/internal/scheduling/hosting"
)

// Table has the partnerships. It sorts before the parent's submissions, which may name their clusters.
const Table = 'p'

// A Parent is what the desk needs of the scheduler that it serves.
type Parent interface {
	hosting.Parent
	// AddRemote makes a closed link to a partner's cluster.
	AddRemote(cluster *site.Cluster)
	// Hear and Lose are Receive and Disconnected for such a link.
	Hear(group int, m *wire.ToParent)
	Lose(group int)
	// Unfinished reports whether a workflow is live.
	Unfinished(job uint64) bool
	// StartOf returns the start that is decided for a revision of an attempt, if that has yet to have go everywhere.
	StartOf(job uint64, attempt, revision uint32) (core.Time, bool)
	// Retime names a workflow's decided start afresh to a cluster, or those of all if job is 0.
	Retime(group int, job uint64)
	// MayRun reports whether a piece of a workflow could be on a cluster.
	MayRun(job uint64, piece int32, cluster string) bool
	// CancelOn has a workflow do without a cluster, and cancels it if it cannot.
	CancelOn(group int, job uint64, reason string)
	// PartFrom does so to all that may use it, in slices, and to any that appear until Rejoin. Parting reports whether some are left.
	PartFrom(group int, reason string)
	Parting(group int) bool
	Rejoin(group int)
	// DyingOn reports whether a workflow that has finished may still be running on a cluster, and until when at most.
	DyingOn(group int) (goneBy core.Time, some bool)
}

// A Desk has a site's partnerships.
type Desk struct {
	Host *hosting.Host

	env    core.SchedulerEnv
	site   *site.Site
	timers *timers.Queue
	parent Parent
	rules  crossing.Rules

	// partners[i] has the number i+1, and remotes are by their groups.
	partners []*partner
	remotes  map[int]*remote
	byName   map[string]*remote
}

// A partner is another site.
type partner struct {
	*Desk
	row       *rows.Partnership
	connected bool
	clock     clock
	// leaving is pending during the farewell, and resuming until a new leader has gone on with the end.
	leaving, resuming timers.Timer
	// outwaiting is pending after the farewell, while a piece of which there was no word may still run.
	outwaiting timers.Timer
	// overstaying is set once the farewell goes on only for a grace.
	overstaying bool
	meter       meter
	// gathered adds up the weights of its clusters' gatherings.
	gathered int
}

// New returns a desk with no partnerships. The caller runs the timers.
func New(env core.SchedulerEnv, s *site.Site, queue *timers.Queue, parent Parent) *Desk {
	d := &Desk{env: env, site: s, timers: queue, parent: parent, remotes: map[int]*remote{}, byName: map[string]*remote{}}
	d.Host = hosting.New(env, s, queue, &d.rules, parent)
	return d
}

// Owns reports whether a live row is for Load.
func Owns(key core.Key) bool { return key.Table() == Table || key.Table() == hosting.Table }

// Load restores a row. A partnership's may come again, and then replaces the last.
func (d *Desk) Load(key core.Key, value []byte) error {
	if key.Table() == hosting.Table {
		return d.Host.Load(value)
	}
	row := &rows.Partnership{}
	if err := proto.Unmarshal(value, row); err != nil {
		return err
	}
	if int(row.Number) > len(d.partners) {
		d.partners = append(d.partners, &partner{Desk: d})
	}
	p := d.partners[row.Number-1]
	p.row = row
	p.linkRemotes()
	return nil
}

// Restore returns what a partnership's row in a backup becomes. It may have been ended or narrowed since, so it waits for an admin.
func Restore(value []byte) ([]byte, error) {
	row := &rows.Partnership{}
	if err := proto.Unmarshal(value, row); err != nil {
		return nil, err
	}
	if row.State == tuttiv1.Partner_STATE_ACTIVE {
		row.State = tuttiv1.Partner_STATE_PAUSED
	}
	return proto.Marshal(row)
}

// Start follows the last Load.
func (d *Desk) Start() {
	d.Host.Start()
	for _, p := range d.partners {
		d.Host.Follow(p.row)
		if p.ended() {
			d.timers.Set(&p.resuming, d.env.Now(), p.resumeEnd)
		}
	}
	if len(d.partners) > 0 {
		d.openSessions()
	}
}

func (p *partner) ended() bool { return p.row.State == tuttiv1.Partner_STATE_ENDED }

func (p *partner) peer() core.Peer { return core.PartnerPeer(int(p.row.Number)) }

func (p *partner) save() { p.env.Put(core.NumberKey(Table, uint64(p.row.Number)), p.row) }

// openSessions says with whom there are to be any.
func (d *Desk) openSessions() {
	var wanted []core.Partner
	for _, p := range d.partners {
		if row := p.row; (row.State == tuttiv1.Partner_STATE_ACTIVE || p.leaving.Pending()) && !p.meter.shunned.Pending() {
			wanted = append(wanted, core.Partner{Number: int(row.Number), Name: row.Name, Authority: row.Card.Authority, Addresses: row.Card.Addresses, Revoked: row.Revoked})
		}
	}
	d.env.SetPartners(wanted)
}

// Connected takes the start of a session, and reports whether it is a partner's.
func (d *Desk) Connected(peer core.Peer) bool {
	if peer.Partner() == 0 {
		return false
	}
	p := d.partners[peer.Partner()-1]
	p.connected = true
	d.Host.Connected(peer.Partner())
	p.askTime()
	return true
}

// Disconnected takes the end of a session, and reports whether it is a partner's.
func (d *Desk) Disconnected(peer core.Peer) bool {
	if peer.Partner() == 0 {
		d.Host.ChildLost(peer.Group)
		return false
	}
	p := d.partners[peer.Partner()-1]
	p.connected = false
	d.Host.Disconnected(peer.Partner())
	for _, saved := range p.row.Remotes {
		d.remotes[int(saved.Group)].close()
		d.remotes[int(saved.Group)].dropGathered()
	}
	d.timers.Stop(&p.clock.next)
	p.clock = clock{}
	return true
}

// Receive takes any message, and returns what of it is a child's for the parent, or nil.
func (d *Desk) Receive(peer core.Peer, msg *wire.Message) *wire.ToParent {
	number := peer.Partner()
	if number == 0 {
		return d.Host.FromChild(peer.Group, msg.GetToParent())
	}
	p := d.partners[number-1]
	if !p.affords(msg.GetToPartner()) {
		return nil
	}
	switch body := msg.GetToPartner().GetBody().(type) {
	case *wire.ToPartner_Terms:
		p.takeTerms(body.Terms)
	case *wire.ToPartner_AskTime:
		d.Host.AskTime(number, body.AskTime)
	case *wire.ToPartner_Time:
		p.takeTime(body.Time)
	case *wire.ToPartner_Order:
		d.Host.Order(number, body.Order)
	case *wire.ToPartner_News:
		if r := d.byName[p.row.Name+"/"+body.News.GetCluster()]; r != nil {
			r.hear(body.News)
		}
	}
	return nil
}

func (d *Desk) named(name string) *partner {
	if i := slices.IndexFunc(d.partners, func(p *partner) bool { return p.row.Name == name }); i >= 0 {
		return d.partners[i]
	}
	return nil
}
