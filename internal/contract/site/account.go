package site

import (
	"tutti/internal/text/suggest"
	"tutti/internal/text/tomlfile"
)

// MaxAccountDepth bounds the levels of the account tree.
const MaxAccountDepth = 16

// AccountNames returns the names of the listed accounts.
func (s *Site) AccountNames() []string {
	names := make([]string, len(s.Accounts))
	for i := range s.Accounts {
		names[i] = s.Accounts[i].Name
	}
	return names
}

func (s *Site) readAccounts(tables []tomlfile.Table) {
	s.Accounts = make([]Account, len(tables))
	s.accounts, s.homes = map[string]*Account{}, map[string]string{}
	for i, t := range tables {
		t.Allow(withCapKeys("name", "parent", "shares", "users", "open", "booking_node_hours", "urgent_node_hours")...)
		t.Require("name")
		a := Account{
			readName(t, "name"), readName(t, "parent"), readShares(t, "shares"), readUsers(t), t.Bool("open"),
			t.Int("booking_node_hours", 0, 1e9), readNumber(t, "urgent_node_hours", 0, 1e9), readCap(t, Cap{}),
		}
		if s.accounts[a.Name] != nil {
			t.Fail("name", "there is already an account named %q", a.Name)
		}
		s.Accounts[i], s.accounts[a.Name] = a, &s.Accounts[i]
		for user := range a.Users {
			if s.homes[user] == "" {
				s.homes[user] = a.Name
			}
		}
	}
	for i := 0; i < len(tables) && tables[i].Err() == nil; i++ {
		s.checkAncestors(tables[i], &s.Accounts[i])
	}
}

func (s *Site) checkAncestors(t tomlfile.Table, a *Account) {
	if a.Parent != "" && s.accounts[a.Parent] == nil {
		t.Fail("parent", "unknown account %q%s", a.Parent, suggest.Hint(a.Parent, s.AccountNames()))
	}
	depth := 1
	for above := s.accounts[a.Parent]; above != nil; above = s.accounts[above.Parent] {
		if above == a {
			t.Fail("parent", "the account %q is its own ancestor", a.Name)
			return
		}
		depth++
		if depth > MaxAccountDepth {
			t.Fail("parent", "the accounts above %q form a cycle, or are over %d deep", a.Name, MaxAccountDepth)
			return
		}
	}
}

// readUsers reads a list of names with one share each, or a table of shares.
func readUsers(t tomlfile.Table) map[string]float64 {
	users := map[string]float64{}
	if tomlfile.Is[map[string]any](t, "users") {
		shares := t.Table("users")
		for _, user := range shares.Keys() {
			checkName(shares, user, user)
			users[user] = readShares(shares, user)
		}
		return users
	}
	for _, user := range t.Words("users") {
		checkName(t, "users", user)
		if users[user] != 0 {
			t.Fail("users", "the user %q is listed twice", user)
		}
		users[user] = 1
	}
	return users
}

// readNumber reads one that has a default, and is from zero to most.
func readNumber(t tomlfile.Table, key string, usual, most float64) float64 {
	if !t.Has(key) {
		return usual
	}
	number := t.Float(key)
	if valid := number >= 0 && number <= most; !valid {
		t.Fail(key, "%s must be from 0 to %.0f, not %v", key, most, number)
	}
	return number
}

func readShares(t tomlfile.Table, key string) float64 {
	if !t.Has(key) {
		return 1
	}
	shares := t.Float(key)
	if valid := shares >= 1e-6 && shares <= 1e9; !valid {
		t.Fail(key, "shares must be from 0.000001 to 1000000000, not %v", shares)
	}
	return shares
}
