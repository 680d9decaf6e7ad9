package jobspec

import (
	"fmt"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// CopyKey returns what is saved of a key that has made a job, or nil.
func CopyKey(env core.SchedulerEnv, user, key string) *wire.StartedKey {
	row, used := core.TextKey(keyTable, user, key), &rows.UsedKey{}
	if key == "" || !env.Get(row, used) || used.Job == 0 {
		return nil
	}
	value, _ := proto.Marshal(used) // It has just been decoded.
	return &wire.StartedKey{Job: used.Job, Row: []byte(row), Value: value}
}

// RestoreKey saves such a copy, unless its key is known to have made a job.
func RestoreKey(env core.SchedulerEnv, key *wire.StartedKey) {
	row, known, used := core.Key(key.Row), &rows.UsedKey{}, &rows.UsedKey{}
	if row == "" || row.Table() != keyTable || proto.Unmarshal(key.Value, used) != nil {
		return
	}
	if env.Get(row, known); known.Job == 0 && !env.Get(spentKey(row), &tuttiv1.Expired{}) {
		env.Put(row, used)
	}
}

// KeyOfLostJob is the answer to a submission whose key is all that is left of its job.
func KeyOfLostJob(id uint64) error {
	return ExpiredAs(&tuttiv1.Expired{Id: id, State: tuttiv1.State_STATE_UNKNOWN},
		fmt.Sprintf("the key belongs to job %d, which had been started, and was lost in a restore; nothing was submitted", id))
}

// KeysUnheard refuses a key for now, since somebody has yet to say whether it has been used.
func KeysUnheard(who string) error {
	return connect.Errorf(connect.CodeUnavailable, "%s has yet to say which keys were used after the backup that was restored", who)
}
