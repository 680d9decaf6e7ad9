package hosting

import (
	"cmp"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
)

// leastTimeGap is the least time between two answers to AskTime.
const leastTimeGap = 20 * time.Millisecond

// A presence is how far a session with a home has come.
type presence int

const (
	away presence = iota
	// greeting has a session, in which the home has yet to be told the time.
	greeting
	present
)

// A home is a partner, as the host sees it.
type home struct {
	*Host
	number      int
	partnership *rows.Partnership
	// users is the offer's, by their names at home.
	users map[string]*tuttiv1.Offer_User
	links []*link
	// leaving is what, of that which is used, is of guests that are on their way out, or that the home has yet to speak for.
	used, leaving use
	// lingering is what attempts that have ended still count for.
	lingering use

	presence presence
	// lostAt is when it was last present, and lapse fires a lease after that. Absence fires once its guests are forsaken.
	lostAt         core.Time
	lapse, absence timers.Timer
	toldTime       core.Time
	inbox          inbox
	round          round
	// mostPriority is what the offer granted when it was last followed.
	mostPriority int32
}

func (h *Host) home(number int) *home {
	o := h.homes[number]
	if o == nil {
		o = &home{Host: h, number: number}
		h.homes[number] = o
		o.lose(h.env.Now())
	}
	return o
}

func (o *home) peer() core.Peer { return core.PartnerPeer(o.number) }

func toPartner(m *wire.ToPartner) *wire.Message {
	return &wire.Message{Body: &wire.Message_ToPartner{ToPartner: m}}
}

// Follow takes a partnership as it now is, and cancels the guests that it does not allow.
func (h *Host) Follow(row *rows.Partnership) {
	o := h.home(int(row.Number))
	o.partnership, o.users = row, map[string]*tuttiv1.Offer_User{}
	for _, user := range row.Offer.GetUsers() {
		o.users[user.Theirs] = user
	}
	o.sendTerms()
	for _, name := range slices.Concat(row.Offer.GetClusters(), row.OnceOffered) {
		if l := o.linkTo(h.site.Cluster(name)); l.state == closed {
			l.recount()
		}
	}
	o.markExcess()
	o.tendAll()
	for _, l := range o.links {
		if l.state == open && o.mostPriority != row.Offer.GetPriority() && row.Offer != nil {
			l.reopen() // The home then puts its workflows in their new order.
		}
	}
	o.mostPriority = row.Offer.GetPriority()
}

func (o *home) whyNoLonger() string {
	if o.partnership.State == tuttiv1.Partner_STATE_ENDED {
		return "cancelled, since the partnership was ended"
	}
	return "cancelled, since the offer to its site has changed"
}

func (o *home) sendTerms() {
	offer := o.partnership.Offer
	terms := &tuttiv1.Terms{NodeHours: offer.GetNodeHours(), Priority: offer.GetPriority(), UrgentNodeHours: offer.GetUrgentNodeHours(), MaxLimit: o.site.Policy.MaxLimit.Seconds()}
	for _, user := range offer.GetUsers() {
		terms.Users = append(terms.Users, user.Theirs)
	}
	for _, name := range offer.GetClusters() {
		c := o.site.Cluster(name)
		offered := &tuttiv1.Terms_Cluster{Name: name, KeepsSlurm: c.Slurm != nil}
		for _, class := range c.Classes {
			kind := class.Attributes()
			kind.Nodes, offered.Kinds = int32(class.Count), append(offered.Kinds, kind)
		}
		terms.Clusters = append(terms.Clusters, offered)
	}
	if o.presence != away {
		o.env.Send(o.peer(), toPartner(&wire.ToPartner{Body: &wire.ToPartner_Terms{Terms: terms}}))
	}
}

// linkTo returns the link to a cluster, and makes it if it is new.
func (o *home) linkTo(c *site.Cluster) *link {
	l := o.linkNamed(c.Name)
	if l == nil {
		l = &link{home: o, cluster: c, child: &o.children[c.Group-1], guests: map[uint64]*guest{}}
		o.links, l.child.links = append(o.links, l), append(l.child.links, l)
	}
	return l
}

func (o *home) linkNamed(cluster string) *link {
	if i := slices.IndexFunc(o.links, func(l *link) bool { return l.cluster.Name == cluster }); i >= 0 {
		return o.links[i]
	}
	return nil
}

// AskTime answers a home's question, and opens its links after the first.
func (h *Host) AskTime(partner int, m *wire.AskTime) {
	o, now := h.home(partner), h.env.Now()
	if o.presence == present && now.Sub(o.toldTime) < leastTimeGap {
		return
	}
	o.toldTime = now
	answer := &wire.HostTime{Asked: m.Asked, Now: int64(now)}
	for _, l := range o.links {
		if group := l.cluster.Group; l.child.up && h.env.InStep(group) {
			lag := now.Sub(cmp.Or(h.env.LastHeard(core.Peer{Group: group}), now))
			answer.InStep = append(answer.InStep, &wire.HostTime_Cluster{Name: l.cluster.Name, Lag: int64(lag)})
		}
	}
	h.env.Advise(o.peer(), toPartner(&wire.ToPartner{Body: &wire.ToPartner_Time{Time: answer}}))
	if o.presence == greeting {
		o.presence = present
		h.timers.Stop(&o.lapse)
		h.timers.Stop(&o.absence)
		for _, l := range o.links {
			l.recount()
		}
	}
}

// lose has the children drop the home's holds a lease after some time, and then takes its parts out of their queues.
func (o *home) lose(since core.Time) {
	o.presence, o.lostAt = away, since
	o.inbox.clear()
	for _, l := range o.links {
		l.close()
		l.doubtAll()
	}
	o.timers.Set(&o.lapse, since.Add(core.LinkLease), o.tendAll)
	o.timers.Set(&o.absence, since.Add(forsakenAfter), o.tendAll)
}

// lapsed reports whether the home has been away for so long that nothing is to be kept for it.
func (o *home) lapsed() bool { return o.presence != present && !o.lapse.Pending() }

// gone reports whether no home will ever tell the host to forget an attempt.
func (o *home) gone() bool {
	return o.presence == away && o.partnership.GetState() == tuttiv1.Partner_STATE_ENDED
}

func (o *home) forgetIfEnded() {
	if o.gone() {
		o.tendAll()
	}
}
