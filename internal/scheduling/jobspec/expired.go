package jobspec

import (
	"crypto/sha256"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
)

const (
	// spentTable has a digest of each key whose job has expired, so that no retry ever makes a second job.
	spentTable = 'Z'
	// spentBytes makes a false match as unlikely as 1 in 10^10, among a billion keys.
	spentBytes = 12
)

// ExpiredError is the answer to a call that names a job which is no longer kept.
func ExpiredError(job *tuttiv1.Expired) *connect.Error {
	if job.State == tuttiv1.State_STATE_UNKNOWN {
		return ExpiredAs(job, fmt.Sprintf("job %d is lost, if there was one: its scheduler was restored from a backup that lacks it", job.Id))
	}
	return ExpiredAs(job, fmt.Sprintf("job %d has expired: %s", job.Id, howItEnded(job)))
}

func howItEnded(job *tuttiv1.Expired) string {
	return "it ended as " + Word(job.State) + ", and is no longer kept"
}

// ExpiredAs is such an answer in given words.
func ExpiredAs(job *tuttiv1.Expired, text string) *connect.Error {
	value, _ := proto.Marshal(job) // Numbers and checked indices always encode.
	return connect.NewError(connect.CodeOutOfRange, text).WithDetail(&connect.ErrorDetail{Type: string(proto.MessageName(job)), Value: value})
}

// ExpiredIn returns the job that an error says has expired, or nil.
func ExpiredIn(err error) *tuttiv1.Expired { return detailIn(err, &tuttiv1.Expired{}) }

// detailIn fills in and returns an error's detail of one type, or returns nil if it has none.
func detailIn[M proto.Message](err error, wanted M) (none M) {
	if coded, ok := errors.AsType[*connect.Error](err); ok {
		for _, detail := range coded.Details() {
			if detail.Type == string(proto.MessageName(wanted)) && proto.Unmarshal(detail.Value, wanted) == nil {
				return wanted
			}
		}
	}
	return none
}

func spentKey(row core.Key) core.Key {
	sum := sha256.Sum256([]byte(row))
	return core.Key(spentTable) + core.Key(sum[:spentBytes])
}

// ExpireKey is called with the owner and key of a job that expires.
func ExpireKey(env core.SchedulerEnv, user, key string, job *tuttiv1.Expired) {
	if key != "" {
		row := core.TextKey(keyTable, user, key)
		env.Delete(row)
		env.Put(spentKey(row), job)
	}
}

// Spent returns the answer to a submission whose key made a job that has expired, or else nil.
func (s *Submission) Spent(env core.SchedulerEnv) error {
	if job := (&tuttiv1.Expired{}); s.Spec.Key != "" && env.Get(spentKey(s.row), job) {
		return ExpiredAs(job, fmt.Sprintf("the key belongs to job %d, which has expired: %s; nothing was submitted", job.Id, howItEnded(job)))
	}
	return nil
}
