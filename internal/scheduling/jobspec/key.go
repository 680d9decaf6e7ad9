package jobspec

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// keyTable is the archive of used keys, in the parent and in every child.
const keyTable = 'K'

// Earlier returns the job that the submission's key has made, or zero. It comes before every refusal,
// since a retry must find its job whatever has changed.
func (s *Submission) Earlier(env core.SchedulerEnv) (uint64, error) {
	used := &rows.UsedKey{}
	if s.Spec.Key == "" || !env.Get(s.row, used) {
		return 0, nil
	}
	var why string
	switch what := difference(used, s.usedAt(env.Now()), s.Spec); {
	case used.Job == 0:
		s.refusals, s.Tried = used.Refusals, slices.Compact(slices.Sorted(slices.Values(append(s.Tried, used.Tried...))))
		return 0, nil
	case used.Variables == 0:
		why = "and an older version saved too little to tell whether this is the same job"
	case what == "":
		return used.Job, nil
	default:
		why = "which is a different job: it differs in its " + what
	}
	code := connect.CodeInvalidArgument
	if s.recall {
		code = connect.CodeAlreadyExists
	}
	return 0, connect.Errorf(code, "the key %q belongs to job %d, %s; nothing was submitted", s.Spec.Key, used.Job, why)
}

// Made notes the job that a submission with no earlier one has made.
func (s *Submission) Made(env core.SchedulerEnv, id uint64) {
	if s.digests != nil {
		used := s.usedAt(env.Now())
		used.Job = id
		env.Put(s.row, used)
	}
}

// usedAt returns what the key would remember if it made a job now.
func (s *Submission) usedAt(now core.Time) *rows.UsedKey {
	used := proto.CloneOf(s.digests)
	if s.Spec.Begin != 0 || s.Spec.Deadline != 0 {
		used.Begin, used.Deadline, used.At = s.Spec.Begin, s.Spec.Deadline, now.Seconds()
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

// drawnLength is that of the random part of a drawn key.
const drawnLength = 26

// DrawnKey returns the key that a sender makes of a random text, for a job that is bound for a group. Its first
// try tells no other scheduler, so the key itself says which one every later try must ask.
func DrawnKey(random string, group int) string { return random + "_" + strconv.Itoa(group) }

// LooksDrawn reports whether a key has the form of those that senders draw for themselves. Those of earlier
// versions, and sbatch's, name no group, and give -1.
func LooksDrawn(key string) (group int, drawn bool) {
	random, number, named := strings.Cut(key, "_")
	group, err := strconv.Atoi(number)
	if len(random) != drawnLength || strings.Trim(random, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") != "" {
		return -1, false
	} else if err != nil || group < 0 {
		return -1, !named
	}
	return group, true
}
