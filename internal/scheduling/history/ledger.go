package history

import (
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// These are part of the stored format. A sum of the top level covers a million postings.
const (
	pagePostings = 256
	sumSheets    = 64
	levels       = 3
)

// mostOwners is how many owners' numbers a leader remembers.
const mostOwners = 100_000

// A ledger is the writing end of one. The open page has a row for each posting, so that a job's end writes little.
type ledger struct {
	env    core.SchedulerEnv
	head   *rows.HistoryHead
	open   []*rows.Posting
	owners map[core.Key]uint32
	// summing is set while a sum is being made.
	summing bool
}

func sheetKey(level int, number uint64) core.Key {
	return core.NumberKey(ledgerTable, uint64(level), number)
}

func postingKey(line int) core.Key { return core.NumberKey(ledgerTable, levels, uint64(line)) }

func openLedger(env core.SchedulerEnv) *ledger {
	l := &ledger{env: env, head: &rows.HistoryHead{}, owners: map[core.Key]uint32{}}
	if !env.Get(headKey, l.head) {
		l.head = &rows.HistoryHead{Sheets: make([]uint64, levels), Unposted: new(uint64)}
	}
	for {
		p := &rows.Posting{}
		if !env.Get(postingKey(len(l.open)), p) || p.Page != l.head.Sheets[0] {
			return l
		}
		l.open = append(l.open, p)
	}
}

func (l *ledger) saveHead() { l.env.Put(headKey, l.head) }

func (l *ledger) postings(job *tuttiv1.Summary, charges []jobspec.Charge) (postings []*rows.Posting) {
	for _, c := range charges {
		postings = append(postings, &rows.Posting{
			Job: job.Id / core.MaxGroups, Submitted: job.Submitted, Owner: l.numberOf(job.User, job.Account),
			At: c.At, Jobs: c.Jobs, Clusters: strings.Join(c.Clusters, "+"), NodeSeconds: c.NodeSeconds,
		})
	}
	return postings
}

func (l *ledger) numberOf(user, account string) uint32 {
	key := core.TextKey(ownerTable, user, account)
	if number, known := l.owners[key]; known {
		return number
	}
	owner := &rows.Owner{}
	if !l.env.Get(key, owner) {
		owner = &rows.Owner{Number: l.head.Owners, User: user, Account: account}
		l.env.Put(key, owner)
		l.head.Owners++
		l.saveHead()
	}
	if len(l.owners) == mostOwners {
		clear(l.owners)
	}
	l.owners[key] = owner.Number
	return owner.Number
}

func (l *ledger) post(postings []*rows.Posting) {
	saved := len(l.open)
	for l.open = append(l.open, postings...); len(l.open) >= pagePostings; l.open, saved = l.open[pagePostings:], 0 {
		l.addSheet(0, pageOf(l.open[:pagePostings]))
	}
	for line := saved; line < len(l.open); line++ {
		l.open[line].Page = l.head.Sheets[0]
		l.env.Put(postingKey(line), l.open[line])
	}
}

// addSheet also begins the next sum that is due. Readers do without it until it is saved.
func (l *ledger) addSheet(level int, sheet *rows.Sheet) {
	counts := l.head.Sheets
	l.env.Put(sheetKey(level, counts[level]), sheet)
	counts[level]++
	l.saveHead()
	for above := 1; above < levels && !l.summing; above++ {
		if counts[above] < counts[above-1]/sumSheets {
			l.sum(above, counts[above])
		}
	}
}

func (l *ledger) sum(level int, number uint64) {
	var sheet *rows.Sheet
	var err error
	l.summing = true
	l.env.Browse(func(archive core.Archive) { sheet, err = sumOf(archive, level, number) }, func() {
		l.summing = false
		if err == nil {
			l.addSheet(level, sheet)
		}
	})
}
