package uplink

import (
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A cluster saves a workflow's key with its go. So no key runs its workflow twice, even if the parent loses all its disks.
const (
	startedTable = 'L'
	keysInAnswer = 1024
)

func (l *Link) keepKey(key *wire.StartedKey) {
	if key != nil {
		l.env.Put(core.NumberKey(startedTable, key.Job), key)
	}
}

func (l *Link) tellKeys(m *wire.StartedKeys) {
	answer := &wire.StartedKeys{After: m.After}
	var err error
	l.env.Browse(func(archive core.Archive) {
		err = archive.Scan(core.NumberKey(startedTable, m.After+1), core.NumberKey(startedTable+1), func(_, value []byte) bool {
			if key := new(wire.StartedKey); proto.Unmarshal(value, key) == nil {
				answer.Keys = append(answer.Keys, key)
			}
			return len(answer.Keys) < keysInAnswer
		})
	}, func() {
		if err == nil { // Otherwise the disk has failed, and the next leader is asked.
			l.tell(&wire.JobNews{Keys: answer})
		}
	})
}
