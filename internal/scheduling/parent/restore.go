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
func Restore(key core.Key, value []byte, skip uint64) (_ []byte, keep bool, err error) {
	if key == CounterKey {
		counter := &rows.ParentCounter{}
		if err := proto.Unmarshal(value, counter); err != nil {
			return nil, false, err
		}
		counter.Last += skip
		value, err = proto.Marshal(counter)
	}
	return value, true, err
}
