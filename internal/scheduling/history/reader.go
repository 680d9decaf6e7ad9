package history

import (
	"cmp"
	"math"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/jobspec"
)

// A reader has the ledger at one moment, on any goroutine.
type reader struct {
	archive core.Archive
	head    *rows.HistoryHead
	// owners has, by number, those whose postings are wanted. The rest are nil.
	owners []*rows.Owner
}

func newReader(archive core.Archive) (*reader, error) {
	r := &reader{archive: archive, head: &rows.HistoryHead{Sheets: make([]uint64, levels)}}
	return r, find(archive, headKey, r.head)
}

// pick sets the owners. An empty name stands for any.
func (r *reader) pick(user, account string) (failure error) {
	from, before := core.NumberKey(ownerTable), core.NumberKey(ownerTable+1)
	if user != "" {
		from = core.TextKey(ownerTable, user)
		before = from + "\xff\xff"
	}
	r.owners = make([]*rows.Owner, r.head.Owners)
	err := r.archive.Scan(from, before, func(_, value []byte) bool {
		owner := &rows.Owner{}
		failure = proto.Unmarshal(value, owner)
		if account == "" || account == owner.Account {
			r.owners[owner.Number] = owner
		}
		return failure == nil
	})
	return cmp.Or(err, failure)
}

// A visitor takes a sheet, which is a page at level 0. It returns a bit for each sheet below that it wants to see.
type visitor func(level int, sheet *rows.Sheet) (below uint64)

// walk shows a visitor the sheets that are in no sum, oldest first, and last the open page.
func (r *reader) walk(visit visitor) error {
	var first uint64
	for level := levels - 1; level >= 0; level-- {
		for number := first; number < r.head.Sheets[level]; number++ {
			if err := r.descend(level, number, visit); err != nil {
				return err
			}
		}
		first = r.head.Sheets[level] * sumSheets
	}
	var open []*rows.Posting
	for {
		p := &rows.Posting{Page: math.MaxUint64}
		if err := find(r.archive, postingKey(len(open)), p); err != nil {
			return err
		} else if p.Page != r.head.Sheets[0] {
			visit(0, pageOf(open))
			return nil
		}
		open = append(open, p)
	}
}

func (r *reader) descend(level int, number uint64, visit visitor) error {
	sheet := &rows.Sheet{}
	if err := find(r.archive, sheetKey(level, number), sheet); err != nil {
		return err
	}
	for source, wanted := uint64(0), visit(level, sheet); wanted != 0; source, wanted = source+1, wanted>>1 {
		if wanted&1 == 0 {
			continue
		}
		if err := r.descend(level-1, number*sumSheets+source, visit); err != nil {
			return err
		}
	}
	return nil
}

// sources returns the sheets below a sum that may have postings of the wanted owners.
func (r *reader) sources(sum *rows.Sheet) (below uint64) {
	if sum.Owners == nil {
		return math.MaxUint64
	}
	for i, owner := range sum.Owners {
		if r.owners[owner] != nil {
			below |= sum.Sources[i]
		}
	}
	return below
}

func overlaps(sheet *rows.Sheet, p jobspec.Period) bool {
	return sheet.First < p.Until && p.Since <= sheet.Last
}
