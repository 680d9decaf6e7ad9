package history

import "tutti/internal/contract/core"

// nearIDs is how far it is quicker to read on than to start another scan.
const nearIDs = 8 * core.MaxGroups

// Pick visits those rows of a table that have the given ids, which are in order and distinct.
func Pick(archive core.Archive, table byte, ids []uint64, visit func(id uint64, value []byte) error) (err error) {
	for len(ids) > 0 && err == nil {
		n := 1
		for n < len(ids) && ids[n]-ids[n-1] <= nearIDs {
			n++
		}
		near := ids[:n]
		ids = ids[n:]
		scanErr := archive.Scan(core.NumberKey(table, near[0]), core.NumberKey(table, near[n-1], 0), func(key, value []byte) bool {
			id := core.Key(key).Number()
			for near[0] < id {
				near = near[1:]
			}
			if near[0] == id {
				err = visit(id, value)
			}
			return err == nil
		})
		if scanErr != nil {
			return scanErr
		}
	}
	return err
}
