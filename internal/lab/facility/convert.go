package facility

import (
	"regexp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A number in this range of seconds since 1970 is taken for a time. The product's own list of times is not used, so that
// one which it lacks shows as a fault.
const earliest, latest = 1.5e9, 4e9

// idFields names the fields that hold jobs' ids.
var idFields = []protoreflect.Name{"id", "ids", "job", "array_id", "overlapping"}

// sitePrefix matches the first half of SITE/CLUSTER.
var sitePrefix = regexp.MustCompile(`[\w.-]+/`)

// A conversion is what becomes of the ids, times and clusters' names in a message.
type conversion struct {
	id      func(uint64) uint64
	shift   time.Duration
	cluster func(string) string
}

// Request returns a request to the facility in local terms.
func (f *Facility) Request(request proto.Message) proto.Message {
	if len(f.partners) == 0 {
		return request
	}
	request = proto.Clone(request)
	conversion{f.LocalID, f.Ahead, f.localName}.apply(request.ProtoReflect())
	return request
}

// Response returns one of its responses in global terms, and without its guests.
func (f *Facility) Response(response proto.Message) proto.Message {
	if len(f.partners) == 0 || response == nil {
		return response
	}
	response = proto.Clone(response)
	isGuest := func(s *tuttiv1.Summary) bool { return f.guests[s.GetId()] != 0 }
	switch r := response.(type) {
	case *tuttiv1.ListResponse:
		r.Jobs = slices.DeleteFunc(r.Jobs, isGuest)
	case *tuttiv1.HistoryResponse:
		r.Jobs = slices.DeleteFunc(r.Jobs, isGuest)
	case *tuttiv1.GetResponse:
		if isGuest(r.Job.GetSummary()) {
			r.Job = nil
		}
	}
	f.toGlobal().apply(response.ProtoReflect())
	return response
}

// NoteOwn takes the local id of one of its own workflows, which a guest that was never saved may have had.
func (f *Facility) NoteOwn(id uint64) { delete(f.guests, id) }

// Witness returns one of its witnesses in global terms.
func (f *Facility) Witness(w *wire.Witness) *wire.Witness {
	if len(f.partners) == 0 {
		return w
	}
	global := proto.CloneOf(w)
	f.toGlobal().apply(global.ProtoReflect())
	global.At, global.Group = w.At, int32(f.Global(int(w.Group)))
	return global
}

func (f *Facility) toGlobal() conversion {
	return conversion{f.globalID, -f.Ahead, func(names string) string { return sitePrefix.ReplaceAllString(names, "") }}
}

func (f *Facility) globalID(id uint64) uint64 {
	if home := f.guests[id]; home != 0 {
		return home
	} else if group := core.GroupOf(id); group < len(f.groups) {
		return core.JobID(f.groups[group], id/core.MaxGroups)
	}
	return id // It is a candidate's, which the record does not name.
}

// LocalID converts a global id. It gives another facility's job an id that no scheduler here knows.
func (f *Facility) LocalID(id uint64) uint64 {
	group := slices.Index(f.groups, core.GroupOf(id))
	if group < 0 {
		group = len(f.groups)
	}
	return core.JobID(group, id/core.MaxGroups)
}

func (f *Facility) localName(cluster string) string {
	for _, p := range f.partners {
		if p.Site.Cluster(cluster) != nil {
			return p.Site.Name + "/" + cluster
		}
	}
	return cluster
}

func (c conversion) apply(m protoreflect.Message) {
	m.Range(func(field protoreflect.FieldDescriptor, v protoreflect.Value) bool {
		switch {
		case field.IsMap():
		case field.IsList():
			for i := range v.List().Len() {
				v.List().Set(i, c.value(field, v.List().Get(i)))
			}
		default:
			m.Set(field, c.value(field, v))
		}
		return true
	})
}

func (c conversion) value(field protoreflect.FieldDescriptor, v protoreflect.Value) protoreflect.Value {
	isTime := func(seconds float64) bool { return earliest < seconds && seconds < latest }
	switch kind, name := field.Kind(), field.Name(); {
	case kind == protoreflect.MessageKind:
		c.apply(v.Message())
	case kind == protoreflect.Uint64Kind && slices.Contains(idFields, name):
		return protoreflect.ValueOfUint64(c.id(v.Uint()))
	case kind == protoreflect.Int64Kind && isTime(core.Time(v.Int()).Seconds()):
		return protoreflect.ValueOfInt64(v.Int() + int64(c.shift))
	case kind == protoreflect.DoubleKind && isTime(v.Float()):
		return protoreflect.ValueOfFloat64(v.Float() + c.shift.Seconds())
	case kind == protoreflect.StringKind && (name == "cluster" || name == "where"):
		return protoreflect.ValueOfString(c.cluster(v.String()))
	}
	return v
}
