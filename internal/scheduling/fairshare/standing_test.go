package fairshare

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tutti/internal/contract/site"
)

func TestStandings(t *testing.T) {
	tree := NewTree[struct{}]([]site.Account{
		{Name: "physics", Shares: 3, Users: map[string]float64{"ann": 1}},
		{Name: "lattice", Parent: "physics", Shares: 1, Users: map[string]float64{"cy": 2, "dee": 1}},
		{Name: "teaching", Shares: 1, Open: true},
	}, time.Hour)
	want := func(lines ...string) {
		t.Helper()
		var got []string
		for _, s := range tree.Standings() {
			got = append(got, fmt.Sprintf("%d %s %.3f", s.Rank, s.User, s.Share))
		}
		if !slices.Equal(got, lines) {
			t.Errorf("standings = %q, want %q", got, lines)
		}
	}
	// Asking for a plan makes a member, and must change nobody's share.
	tree.Member("", "visitor")
	want("1 cy 0.333", "1 dee 0.167", "1 ann 0.500")

	(&item{ID: 1, Cost: 10, Owner: tree.Member("", "zed")}).Enqueue()
	want("1 zed 0.250", "1 cy 0.250", "1 dee 0.125", "1 ann 0.375")

	// A hold has used nothing yet. A running job counts against every account above its owner.
	tree.Member("", "zed").Spend(10)
	(&item{ID: 2, Cost: 60, Held: true, Owner: tree.Member("lattice", "cy")}).Enqueue()
	want("1 cy 0.250", "1 dee 0.125", "1 ann 0.375", "4 zed 0.250")
	tree.Member("lattice", "cy").AddRunning(60)
	want("1 zed 0.250", "2 ann 0.375", "3 dee 0.125", "4 cy 0.250")
}
