package crossing

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// visit shows each field of the messages that can cross, and of a JobSpec, with its kind.
func visit(t *testing.T, see func(field protoreflect.FieldDescriptor, how kind, listed bool)) {
	var r Rules
	seen := map[protoreflect.FullName]bool{}
	var walk func(protoreflect.MessageDescriptor)
	walk = func(m protoreflect.MessageDescriptor) {
		if seen[m.FullName()] {
			return
		}
		seen[m.FullName()] = true
		kinds := r.of(m).kinds
		for name := range kinds {
			if m.Fields().ByName(name) == nil {
				t.Fatalf("%s has no field %s", m.FullName(), name)
			}
		}
		for i := range m.Fields().Len() {
			field := m.Fields().Get(i)
			how, listed := kinds[field.Name()]
			see(field, how, listed)
			if listed && how != stays && how != barred && field.Message() != nil {
				walk(field.Message())
			}
		}
	}
	for _, root := range []proto.Message{&wire.ToChild{}, &wire.ToParent{}, &tuttiv1.JobSpec{}, &tuttiv1.Signal{}} {
		walk(root.ProtoReflect().Descriptor())
	}
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if !seen[name] {
			t.Errorf("%s is listed, and cannot cross", name)
		}
	}
}

func TestEachFieldIsListed(t *testing.T) {
	visit(t, func(field protoreflect.FieldDescriptor, how kind, listed bool) {
		number := field.Kind() == protoreflect.Int64Kind
		switch {
		case !listed:
			t.Errorf("say in fields.go whether %s crosses between sites, stays, or is barred", field.FullName())
		case !slices.Contains([]kind{"", instant, span, job, stays, barred}, how), (how == instant && field.Kind() != protoreflect.DoubleKind || how == span) && !number:
			t.Errorf("%s cannot be of the kind %q", field.FullName(), how)
		case how == "" && number && !slices.Contains([]protoreflect.Name{"memory", "storage", "tier", "priority", "most_priority", "all_cpus", "all_gpus"}, field.Name()):
			t.Errorf("%s is neither a time nor a span", field.FullName())
		}
	})
}

func TestTheLinkChangesOnlyWithItsVersion(t *testing.T) {
	var lines []string
	visit(t, func(field protoreflect.FieldDescriptor, how kind, listed bool) {
		if listed && how != stays && how != barred {
			lines = append(lines, fmt.Sprint(field.Parent().Name(), field.Number(), field.Kind(), field.IsList(), how))
		}
	})
	slices.Sort(lines)
	const version4 = "d04df64c1e215fb2"
	if digest := fmt.Sprintf("%.8x", sha256.Sum256([]byte(strings.Join(lines, "\n")))); digest != version4 {
		t.Errorf("what crosses has changed, to %s. If the last version has been released, raise endpoint.PartnerProtocol", digest)
	}
}

func TestACopyHasOnlyWhatCrosses(t *testing.T) {
	const at = int64(1_800_000_000 * time.Second)
	sent := &wire.Hold{
		Part:  &wire.Part{Job: 7000, User: "ana", Account: "rich", Submitted: 99, Booked: true, Limit: -1, Pieces: []*tuttiv1.Piece{{Cluster: "other", Nodes: 2, Limit: math.NaN()}}},
		Start: at, Tasks: []*wire.Task{{User: "root", Gid: new(uint32(0)), Script: &tuttiv1.Script{Text: "true", Login: true}}},
	}
	sent.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	want := &wire.Hold{
		Part:  &wire.Part{Job: 8000, User: "ana", Pieces: []*tuttiv1.Piece{{Nodes: 2}}},
		Start: at + int64(time.Minute), Tasks: []*wire.Task{{Script: &tuttiv1.Script{Text: "true"}}},
	}
	if got := Copy(&Rules{}, sent, Conversion{Shift: time.Minute, Job: func(id uint64) uint64 { return id + 1000 }}); !proto.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

func TestNoneAndNeverAreNotShifted(t *testing.T) {
	got := Copy(&Rules{}, &wire.Quote{Latest: int64(core.Never), From: []int64{0, math.MinInt64}}, Conversion{Shift: time.Hour})
	if got.Latest != int64(core.Never) || !slices.Equal(got.From, []int64{0, 0}) {
		t.Errorf("got %v", got)
	}
}
