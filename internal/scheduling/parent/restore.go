package parent

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// CounterKey names the row that numbers workflows.
const CounterKey = core.Key(counterTable)

// Restore returns what a row of a backup becomes, and whether it is kept. The next
// skip workflow numbers are passed over.
//
// A workflow that had not had go may have run since, so an attempt is counted for that.
func Restore(key core.Key, value []byte, skip uint64) (_ []byte, keep bool, err error) {
	switch {
	case key == CounterKey:
		counter := &rows.ParentCounter{}
		if err := proto.Unmarshal(value, counter); err != nil {
			return nil, false, err
		}
		counter.Last += skip
		value, err = proto.Marshal(counter)
	case key.Table() == progressTable:
		row := &rows.ParentProgress{}
		if err := proto.Unmarshal(value, row); err != nil {
			return nil, false, err
		}
		if row.Stage < rows.ParentProgress_STAGE_GO {
			row.Attempt++
		}
		value, err = proto.Marshal(row)
	}
	return value, true, err
}
