package fleet

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/text/hostlist"
)

// SavedDrains has why each node is drained in a backup, by its name.
type SavedDrains map[string]string

// Take notes a row, and reports whether it is a drain.
func (d SavedDrains) Take(key core.Key, value []byte) (bool, error) {
	if key.Table() != drainTable {
		return false, nil
	}
	return true, load(value, &rows.FleetDrain{}, func(row *rows.FleetDrain) error {
		names, err := hostlist.Expand(row.Nodes)
		for _, name := range names {
			d[name] = row.Reason
		}
		return err
	})
}

// Rows returns those that save the drains.
func (d SavedDrains) Rows() (all []*wire.RowChange, _ error) {
	nodes := map[string][]string{}
	for _, name := range slices.Sorted(maps.Keys(d)) {
		nodes[d[name]] = append(nodes[d[name]], name)
	}
	delete(nodes, "")
	for _, reason := range slices.Sorted(maps.Keys(nodes)) {
		value, err := proto.Marshal(&rows.FleetDrain{Nodes: hostlist.Compress(nodes[reason]), Reason: reason})
		if err != nil {
			return nil, err
		}
		all = append(all, &wire.RowChange{Key: []byte(core.TextKey(drainTable, reason)), Value: value})
	}
	return all, nil
}
