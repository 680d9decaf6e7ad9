// Package crossing says which fields of the link between a parent and a child also pass between two sites.
//
// Both sites build each message anew from that list, on its way out and on its way in. So nothing else leaves a site or
// enters one, whatever release the other runs.
package crossing

import (
	"math"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tutti/internal/contract/core"
	"tutti/internal/text/units"
)

// A kind is what becomes of a field.
type kind string

const (
	// An instant is converted between the sites' clocks, a span is a length of time, and a job is an id.
	instant kind = "time"
	span    kind = "span"
	job     kind = "job"
	// A field that stays is left out. A workflow that needs one which is barred, or is not listed, is refused.
	stays  kind = "stays"
	barred kind = "barred"
)

// lastInstant is the start of 2100. Any later time is as good as never.
const lastInstant = core.Time(4_102_444_800 * time.Second)

// Rules has the list, ready for use. The zero value will do.
type Rules struct {
	byMessage map[protoreflect.FullName]*rules
}

type rules struct {
	kinds map[protoreflect.Name]kind
	// crossing has those that do.
	crossing []rule
}

type rule struct {
	field protoreflect.FieldDescriptor
	kind  kind
}

func (r *Rules) of(message protoreflect.MessageDescriptor) *rules {
	found := r.byMessage[message.FullName()]
	if found != nil {
		return found
	}
	found = &rules{kinds: map[protoreflect.Name]kind{}}
	for word := range strings.FieldsSeq(fields[message.FullName()]) {
		name, how, _ := strings.Cut(word, ":")
		found.kinds[protoreflect.Name(name)] = kind(how)
		if kind(how) != stays && kind(how) != barred {
			found.crossing = append(found.crossing, rule{message.Fields().ByName(protoreflect.Name(name)), kind(how)})
		}
	}
	if r.byMessage == nil {
		r.byMessage = map[protoreflect.FullName]*rules{}
	}
	r.byMessage[message.FullName()] = found
	return found
}

// A Conversion is what a copy changes.
type Conversion struct {
	// Shift is added to each time.
	Shift time.Duration
	// Job, if it is set, replaces each id.
	Job func(uint64) uint64
}

// Copy returns a new message with the fields of m that cross. Its numbers are finite, its times and spans are safe
// to add, and its enums have known values.
func Copy[M proto.Message](r *Rules, m M, c Conversion) M {
	to := m.ProtoReflect().New()
	r.fill(to, m.ProtoReflect(), &c)
	return to.Interface().(M)
}

func (r *Rules) fill(to, from protoreflect.Message, c *Conversion) {
	for _, rule := range r.of(from.Descriptor()).crossing {
		switch field := rule.field; {
		case !from.Has(field):
		case field.IsList():
			items, list := from.Get(field).List(), to.Mutable(field).List()
			for i := range items.Len() {
				if field.Message() != nil {
					r.fill(list.AppendMutable().Message(), items.Get(i).Message(), c)
				} else {
					list.Append(rule.convert(items.Get(i), c))
				}
			}
		case field.Message() != nil:
			r.fill(to.Mutable(field).Message(), from.Get(field).Message(), c)
		default:
			to.Set(field, rule.convert(from.Get(field), c))
		}
	}
}

func (r rule) convert(v protoreflect.Value, c *Conversion) protoreflect.Value {
	switch {
	case r.field.Kind() == protoreflect.DoubleKind && (math.IsNaN(v.Float()) || math.IsInf(v.Float(), 0)):
		return protoreflect.ValueOfFloat64(0)
	case r.field.Kind() == protoreflect.DoubleKind && r.kind == instant:
		return protoreflect.ValueOfFloat64(shift(core.TimeOf(min(max(v.Float(), 0), lastInstant.Seconds())), c.Shift).Seconds())
	case r.kind == instant:
		return protoreflect.ValueOfInt64(int64(shift(core.Time(v.Int()), c.Shift)))
	case r.kind == span:
		return protoreflect.ValueOfInt64(min(max(v.Int(), 0), int64(units.MaxDuration)))
	case r.kind == job && c.Job != nil:
		return protoreflect.ValueOfUint64(c.Job(v.Uint()))
	case r.field.Enum() != nil && r.field.Enum().Values().ByNumber(v.Enum()) == nil:
		return protoreflect.ValueOfEnum(0)
	}
	return v
}

// shift leaves "none" and "never" as they are.
func shift(t core.Time, by time.Duration) core.Time {
	switch {
	case t <= 0:
		return 0
	case t > lastInstant:
		return core.Never
	}
	return max(t.Add(by), 1)
}

// Body returns the message that a ToChild or a ToParent has, or nil.
func Body(m proto.Message) proto.Message {
	outer := m.ProtoReflect()
	if field := outer.WhichOneof(outer.Descriptor().Oneofs().ByName("body")); field != nil {
		return outer.Get(field).Message().Interface()
	}
	return nil
}

// Barred names a field of m, or of a message within it, that is set and cannot be left out or cross. It is empty if there is none.
func (r *Rules) Barred(m proto.Message) string { return r.barredIn(m.ProtoReflect()) }

func (r *Rules) barredIn(m protoreflect.Message) string {
	kinds, all := r.of(m.Descriptor()).kinds, m.Descriptor().Fields()
	for i := range all.Len() {
		field := all.Get(i)
		switch how, listed := kinds[field.Name()]; {
		case !m.Has(field), how == stays:
		case !listed, how == barred:
			return string(field.Name())
		case field.Message() != nil && !field.IsList():
			if name := r.barredIn(m.Get(field).Message()); name != "" {
				return name
			}
		}
	}
	return ""
}
