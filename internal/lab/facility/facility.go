// Package facility plays a site file's facilities as sites of their own, and shows them to a trace and a record as one.
//
// Each facility numbers its groups and jobs from the start, names the others' clusters as SITE/CLUSTER, gives its guests
// ids of its own, and may keep another time. Those are the local terms. In the global ones a group is numbered as in the
// whole file, a job has its home's number with that group, and time is true.
package facility

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

// noQuota is the most that an offer can have.
const noQuota = 1e12

// A Facility is one site. A file without facilities is played as one, whose local terms are the global ones.
type Facility struct {
	// Site is the facility alone.
	Site *site.Site
	// Ahead is how far its wall clocks are ahead of the true time.
	Ahead time.Duration

	roundTrip time.Duration
	// groups has the global group for each local one, and partners[i] has the number i+1.
	groups   []int
	partners []*Facility
	// guests has the global id of each of its guests.
	guests map[uint64]uint64
}

// A Map is all the facilities.
type Map struct {
	All []*Facility
	// byGroup is by global group.
	byGroup []*Facility
}

// Split returns a site's facilities.
func Split(s *site.Site) *Map {
	m := &Map{byGroup: make([]*Facility, s.Groups())}
	add := func(own *site.Site, listed *site.Facility) {
		f := &Facility{Site: own, roundTrip: listed.RoundTrip, groups: []int{listed.Group}, guests: map[uint64]uint64{}}
		for _, c := range listed.Clusters {
			f.groups = append(f.groups, c.Group)
		}
		for _, group := range f.groups {
			m.byGroup[group] = f
		}
		m.All = append(m.All, f)
	}
	if len(s.Facilities) == 0 {
		add(s, &site.Facility{Clusters: s.Clusters})
	}
	for _, listed := range s.Facilities {
		add(s.Alone(listed), listed)
	}
	for i, f := range m.All {
		f.partners = slices.Concat(m.All[:i], m.All[i+1:])
	}
	return m
}

// Of returns the facility of a global group.
func (m *Map) Of(group int) *Facility { return m.byGroup[group] }

// Parent returns its parent's global group.
func (f *Facility) Parent() int { return f.groups[core.ParentGroup] }

// Partners returns the others, in the order of their numbers.
func (f *Facility) Partners() []*Facility { return f.partners }

// Distance is the time that a message takes to another.
func (f *Facility) Distance(to *Facility) time.Duration {
	if f == to {
		return 0
	}
	return max(f.roundTrip, to.roundTrip) / 2
}

// Global converts a local group, which may stand for a partner's parent.
func (f *Facility) Global(group int) int {
	switch {
	case len(f.partners) == 0:
		return group
	case group < 0:
		return f.partners[core.Peer{Group: group}.Partner()-1].Parent()
	}
	return f.groups[group]
}

// Local is the inverse of Global.
func (f *Facility) Local(group int) int {
	if len(f.partners) == 0 {
		return group
	} else if i := slices.Index(f.groups, group); i >= 0 {
		return i
	}
	return core.PartnerPeer(1 + slices.IndexFunc(f.partners, func(p *Facility) bool { return p.Parent() == group })).Group
}

// NoteGuest takes the local id of a new guest, its home's number as a partner, and its id there.
func (f *Facility) NoteGuest(id uint64, partner int, homeJob uint64) {
	f.guests[id] = f.partners[partner-1].globalID(homeJob)
}

// Partnerships returns the requests, in order, by which it offers all that it has to each other facility. A user is the
// same there, in the account of their first job.
func (f *Facility) Partnerships(t *trace.Trace, otherUsers []string, card func(*Facility) *tuttiv1.PartnerCard) (requests []*tuttiv1.PartnersRequest) {
	accounts := map[string]string{}
	for _, user := range otherUsers {
		accounts[user] = ""
	}
	for _, line := range slices.Backward(t.Lines) {
		if line.Kind() == trace.KindJob {
			accounts[line.User] = ""
			if len(f.Site.Accounts) == 0 || f.Site.Account(line.Account) != nil {
				accounts[line.User] = line.Account
			}
		}
	}
	offer := &tuttiv1.Offer{Clusters: f.Site.ClusterNames(), NodeHours: noQuota, UrgentNodeHours: noQuota, Priority: math.MaxInt32, Parts: math.MaxInt32}
	for _, user := range slices.Sorted(maps.Keys(accounts)) {
		granted := &tuttiv1.Offer_User{Theirs: user, Ours: user, Account: accounts[user]}
		if user == "root" { // No guest may have that name.
			granted.Ours, granted.Account = "root-abroad", cmp.Or(granted.Account, f.Site.HomeAccount(user))
		}
		offer.Users = append(offer.Users, granted)
	}
	for _, p := range f.partners {
		requests = append(requests, &tuttiv1.PartnersRequest{Name: p.Site.Name, Change: &tuttiv1.PartnersRequest_Add{Add: card(p)}})
		if len(offer.Users) > 0 {
			requests = append(requests, &tuttiv1.PartnersRequest{Name: p.Site.Name, Change: &tuttiv1.PartnersRequest_Offer{Offer: offer}})
		}
	}
	return requests
}
