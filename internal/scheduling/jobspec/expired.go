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
	return expiredError(job, "job %d has expired: %s")
}

func expiredError(job *tuttiv1.Expired, format string) *connect.Error {
	value, _ := proto.Marshal(job) // Numbers always encode.
	text := fmt.Sprintf(format, job.Id, "it ended as "+Word(job.State)+", and is no longer kept")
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
		return expiredError(job, "the key belongs to job %d, which has expired: %s; nothing was submitted")
	}
	return nil
}
