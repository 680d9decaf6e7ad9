package jobspec

import (
	"crypto/sha256"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// keyTable is the archive of used keys, in the parent and in every child.
const keyTable = 'K'

// Once returns the job that the submission's key has made, and calls create if
// there is none, unless a new job would meet a refusal.
func (s *Submission) Once(env core.SchedulerEnv, refusal error, create func(*tuttiv1.JobSpec) uint64) (uint64, error) {
	spec, used := s.Spec, &rows.UsedKey{}
	switch {
	case spec.Key != "" && env.Get(s.row, used):
	case refusal != nil:
		return 0, refusal
	case spec.Key == "":
		return create(spec), nil
	default:
		used = s.usedAt(env.Now())
		used.Job = create(spec)
		env.Put(s.row, used)
		return used.Job, nil
	}
	if what := difference(used, s.usedAt(env.Now()), spec); what != "" {
		return 0, connect.Errorf(connect.CodeInvalidArgument,
			"the key %q belongs to job %d, which is a different job: it differs in its %s; nothing was submitted", spec.Key, used.Job, what)
	}
	return used.Job, nil
}

// usedAt returns what the key would remember if it made a job now.
func (s *Submission) usedAt(now core.Time) *rows.UsedKey {
	used := &rows.UsedKey{Settings: s.digests.Settings, Environment: s.digests.Environment}
	if s.Spec.Begin != 0 {
		used.Begin, used.At = s.Spec.Begin, now.Seconds()
	}
	return used
}

// ChangeOnce calls change, unless the caller has sent an equal request with this key
// and it has succeeded. A retry could otherwise undo what someone did in between.
func ChangeOnce(env core.SchedulerEnv, call *core.Call, key string, change func() error) error {
	if key == "" {
		return change()
	}
	request, err := proto.MarshalOptions{Deterministic: true}.Marshal(call.Request)
	if err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	// The request has the key. With three words, the row is no submission's.
	sum := sha256.Sum256(request)
	row := core.TextKey(keyTable, call.User, string(proto.MessageName(call.Request).Name()), string(sum[:]))
	if env.Get(row, &rows.UsedKey{}) {
		return nil
	}
	if err = change(); err == nil {
		env.Put(row, &rows.UsedKey{})
	}
	return err
}
