package slurmcli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"tutti/internal/scheduling/bridge"
	"tutti/internal/scripts/watchdog"
)

// Slurm knows a job's owner by number. Its commands look the name up on this machine, and print "nobody" while the
// directory service is away. So jobs are listed with numbers, and a name that has once been found is kept.

// ownerField is the number of a job's owner.
const ownerField = "UserID"

// owners has the accounts that the client has met.
// Allowed has those as whom sudo has run a command.
type owners struct{ names, numbers, allowed sync.Map }

func (o *owners) note(name, number string) {
	o.names.Store(number, name)
	o.numbers.Store(name, number)
}

func mayNameAnAccount(name string) bool {
	return !strings.HasPrefix(name, "-") && !strings.ContainsAny(name, ",:")
}

// numberOf returns "" for one of Tutti's users who cannot be looked up, and never could.
func (c *Client) numberOf(name string) string {
	if number, known := c.owners.numbers.Load(name); known {
		return number.(string)
	} else if c.login != nil {
		return "" // This machine's accounts are others.
	}
	account, err := watchdog.Credential(name, nil)
	if err != nil {
		return ""
	}
	c.owners.note(name, fmt.Sprint(account.Uid))
	return fmt.Sprint(account.Uid)
}

// nameOf returns the number itself while that has no name.
func (c *Client) nameOf(number string) string {
	if name, known := c.owners.names.Load(number); known {
		return name.(string)
	} else if c.login != nil {
		return number
	}
	name := watchdog.AccountName(number)
	if name == "" {
		return number
	}
	c.owners.note(name, number)
	return name
}

// byNumbers returns the known jobs with their owners' numbers in place of names. A user who cannot be looked up owns
// whichever job has the number and the submit time of the oldest of theirs.
func (c *Client) byNumbers(known map[bridge.JobID]string, jobs []record) map[bridge.JobID]string {
	numbered := make(map[bridge.JobID]string, len(known))
	for _, id := range slices.SortedFunc(maps.Keys(known), func(a, b bridge.JobID) int { return cmp.Compare(a.Number, b.Number) }) {
		label, number := known[id], c.numberOf(id.User)
		for i := 0; number == "" && i < len(jobs); i++ {
			if listed := jobs[i].jobID(); listed.Number == id.Number && listed.Submitted == id.Submitted {
				number = listed.User
				c.owners.note(id.User, number)
			}
		}
		id.User = number
		numbered[id] = label
	}
	return numbered
}

// accountOf returns the number of a user whom nameOf has named.
func (c *Client) accountOf(name string) string { return cmp.Or(c.numberOf(name), name) }
