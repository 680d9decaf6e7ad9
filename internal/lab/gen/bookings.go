package gen

import (
	"errors"
	"maps"
	"slices"

	"tutti/internal/contract/site"
	"tutti/internal/lab/trace"
)

// addBookings has the accounts that may book ask for starts from ten minutes to two days ahead.
// Some are refused, for lack of room or of allowance.
func (g *generator) addBookings() error {
	if g.Bookings == 0 {
		return nil
	}
	accounts := slices.DeleteFunc(slices.Clone(g.site.Accounts), func(a site.Account) bool { return a.BookingNodeHours == 0 })
	if len(accounts) == 0 {
		return errors.New("bookings need a site with an account that has booking_node_hours")
	}
	for at := range g.arrivals(g.Bookings, g.stop) {
		s := g.ordinary(g.largest)
		if len(g.pools) > 1 && g.chance(0.7) {
			s = g.workflow()
		}
		l, account := g.add(s, at, g.pick(g.arriving)), accounts[g.IntN(len(accounts))]
		l.Book, l.Begin = true, new(milli(at+g.spread(600, 2*86400)/g.Compress))
		g.giveTo(account, l)
	}
	return nil
}

// giveTo has a job charged to an account, and owned by one of its members if it has any.
func (g *generator) giveTo(account site.Account, l *trace.Line) {
	l.Account = account.Name
	if members := slices.Sorted(maps.Keys(account.Users)); len(members) > 0 {
		l.User = members[g.IntN(len(members))]
	}
}
