package jobspec

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/coretest"
)

const keyedAt = 1_800_000_000

func keyedJob() *spec {
	s := job(&piece{Cluster: "basalt", Nodes: 1, Features: []string{"ib", "ssd"}, Script: &tuttiv1.Script{
		Text: "run", Dir: "/work", Env: []string{"CASE=1", "PATH=/bin", "OLDPWD=/", "SSH_TTY=/dev/pts/1", "TUTTI_ATTEMPT=1"},
	}})
	s.User, s.Key, s.Begin = "ann", "k", keyedAt+3600
	return s
}

// once does as the lobby does.
func once(env core.SchedulerEnv, s *Submission, create func(*spec) uint64) (uint64, error) {
	id, err := s.Earlier(env)
	if id == 0 && err == nil {
		id = create(s.Spec)
		s.Made(env, id)
	}
	return id, err
}

// again submits keyedJob, and then some time later a changed copy. It returns the refusal.
func again(t *testing.T, later time.Duration, change func(*spec)) error {
	t.Helper()
	env, made := coretest.NewEnv(core.TimeOf(keyedAt)), uint64(0)
	create := func(*spec) uint64 { made++; return made }
	if _, err := once(env, newSubmission(keyedJob()), create); err != nil {
		t.Fatal(err)
	}
	env.Time = env.Time.Add(later)
	second := keyedJob()
	change(second)
	id, err := once(env, newSubmission(second), create)
	if made != 1 || err == nil && id != 1 {
		t.Errorf("the key made %d jobs, and then named job %d", made, id)
	}
	return err
}

// alter gives a field a value that keyedJob does not have.
func alter(m protoreflect.Message, field protoreflect.FieldDescriptor) {
	other := func(was protoreflect.Value) protoreflect.Value {
		switch was := was.Interface().(type) {
		case string:
			return protoreflect.ValueOf(was + "x=y")
		case bool:
			return protoreflect.ValueOf(!was)
		case int32:
			return protoreflect.ValueOf(was + 1)
		case int64:
			return protoreflect.ValueOf(was + 1)
		case uint32:
			return protoreflect.ValueOf(was + 1)
		case float64:
			return protoreflect.ValueOf(was + 600)
		case protoreflect.EnumNumber:
			return protoreflect.ValueOf(was + 1)
		}
		return was
	}
	switch {
	case field.IsList():
		list := m.Mutable(field).List()
		list.Append(other(list.NewElement()))
	case field.Message() != nil:
		m.Set(field, m.NewField(field))
	default:
		m.Set(field, other(m.Get(field)))
	}
}

func TestAKeyIsRefusedIfAnyFieldDiffers(t *testing.T) {
	for _, find := range []func(*spec) proto.Message{
		func(s *spec) proto.Message { return s },
		func(s *spec) proto.Message { return s.Pieces[0] },
		func(s *spec) proto.Message { return s.Pieces[0].Script },
	} {
		fields := find(keyedJob()).ProtoReflect().Descriptor().Fields()
		for i := range fields.Len() {
			field := fields.Get(i)
			if name := field.Name(); name == "key" || name == "user" || name == "comment" || name == "submitted_by" || name == "stage_home" || name == "file" {
				continue
			}
			if again(t, time.Second, func(s *spec) { alter(find(s).ProtoReflect(), field) }) == nil {
				t.Errorf("a job with another %s was taken for the same", field.FullName())
			}
		}
	}
}

func TestARefusedKeyNamesWhatDiffers(t *testing.T) {
	for want, change := range map[string]func(*spec){
		"environment": func(s *spec) { s.Pieces[0].Script.Env = append(s.Pieces[0].Script.Env, "CASE=2") },
		"begin time":  func(s *spec) { s.Begin = 0 },
		"settings":    func(s *spec) { s.Pieces[0].Script.Dir = "/scratch" },
	} {
		if err := again(t, time.Hour, change); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want the %s named", err, want)
		}
	}
}

func TestATrueRetryGetsItsJobBack(t *testing.T) {
	for name, change := range map[string]func(*spec){
		"nothing changed":         func(*spec) {},
		"an offset was its begin": func(s *spec) { s.Begin += 600 },
		"another comment":         func(s *spec) { s.Comment = "second try" },
		"features in other order": func(s *spec) { s.Pieces[0].Features = []string{"ssd", "ib"} },
		"another login": func(s *spec) {
			s.Pieces[0].Script.Env = []string{"CASE=0", "_=/bin/tutti", "PATH=/bin", "OLDPWD=/tmp", "TUTTI_ATTEMPT=2", "CASE=1"}
		},
	} {
		if err := again(t, 10*time.Minute, change); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The digests are stored, so no release may change them.
func TestStoredKeysKeepTheirMeaning(t *testing.T) {
	if got := digested(keyedJob()); got.Settings != 0xc19f005a5b74cc0d || got.Variables != 0x8bb2e589dea502b6 {
		t.Errorf("the digests are %#x and %#x", got.Settings, got.Variables)
	}
}
