package planner

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strconv"

	"tutti/internal/scheduling/plan"
)

// An index sums up the queue, so that a pass can tell which entries could matter without
// going through them. A contender is an entry that would start, or nudge, if it fitted now.
// Contenders are filed by family, shape and length, and all other entries by a time.
type index struct {
	// anyBorrows is set once a family does, even that of a job which is only planned.
	anyBorrows bool
	families   map[string]*family
	// active has every family with an entry, and perhaps some that have just lost their last.
	active []*family
	others []other
	// priorities counts the entries of each priority that have no hold, and could displace one.
	priorities map[int64]int
	key        []byte
}

// A family is the entries whose needs name the same classes.
type family struct {
	number  int
	classes []int32
	// byNeed has each need's classes. The entries all share these lists.
	byNeed [][]int32
	// lots are those of the classes, in order of number.
	lots []int32
	// single is set if its entries have one need each.
	single  bool
	borrows bool
	entries int
	active  bool
	// shapes are in order of size.
	shapes []*shape
}

// A shape is a family's contenders that have the same needs.
type shape struct {
	needs []plan.Need
	nodes int32
	// bands are in order of length.
	bands []*band
}

// A band is a shape's contenders whose lengths are within a sixteenth of each other.
type band struct {
	shape *shape
	key   uint16
	// shortest is no more than any of their lengths.
	shortest int64
	entries  []*Entry
}

// An other is an entry that is not a contender, and the earliest that it could take nodes.
type other struct {
	from  int64
	entry *Entry
}

// familyOf returns the family of some needs, and makes it if it is new.
func (x *index) familyOf(needs []plan.Need, borrows bool, lots plan.Lots) *family {
	x.anyBorrows = x.anyBorrows || borrows
	x.key = strconv.AppendBool(x.key[:0], borrows)
	for _, need := range needs {
		for _, class := range need.Classes {
			x.key = binary.AppendUvarint(x.key, uint64(class)+1)
		}
		x.key = append(x.key, 0)
	}
	f := x.families[string(x.key)]
	if f == nil {
		f = &family{number: len(x.families), single: len(needs) == 1, borrows: borrows}
		for _, need := range needs {
			f.classes, f.byNeed = append(f.classes, need.Classes...), append(f.byNeed, need.Classes)
		}
		f.divide(lots)
		x.families[string(x.key)] = f
	}
	return f
}

func (f *family) divide(lots plan.Lots) {
	f.lots = slices.Compact(slices.Sorted(slices.Values(lots.Needs([]plan.Need{{Classes: f.classes}})[0].Classes)))
}

// breadth is a measure of the work of one look at an entry.
func (f *family) breadth() int { return len(f.lots) * len(f.byNeed) }

func (f *family) uses(lot int32) bool {
	_, found := slices.BinarySearch(f.lots, lot)
	return found
}

// shapeFrom returns the position of the first shape with at least so many nodes.
func (f *family) shapeFrom(nodes int32) int {
	return sort.Search(len(f.shapes), func(i int) bool { return f.shapes[i].nodes >= nodes })
}

func (x *index) count(e *Entry) {
	f := e.family
	if !f.active {
		f.active, x.active = true, append(x.active, f)
	}
	f.entries++
	e.filed = true
	e.counted = !e.Held && e.clout() == e.Priority
	if e.counted {
		x.priorities[e.Priority]++
	}
}

// topPriority returns the highest of the priorities.
func (x *index) topPriority() int64 {
	top := int64(math.MinInt32)
	for priority := range x.priorities { //nolint:gocritic // a maximum
		top = max(top, priority)
	}
	return top
}

// fileContender and fileOther take an entry that is not filed.
func (x *index) fileContender(e *Entry) {
	x.count(e)
	f := e.family
	i := f.shapeFrom(e.Nodes)
	differs := func(s *shape) bool {
		return !slices.EqualFunc(s.needs, e.Needs, func(a, b plan.Need) bool { return a.Nodes == b.Nodes })
	}
	for i < len(f.shapes) && f.shapes[i].nodes == e.Nodes && differs(f.shapes[i]) {
		i++
	}
	if i == len(f.shapes) || f.shapes[i].nodes != e.Nodes {
		f.shapes = slices.Insert(f.shapes, i, &shape{needs: e.Needs, nodes: e.Nodes})
	}
	// A float's leading bits are its exponent and then its mantissa.
	s, key := f.shapes[i], uint16(math.Float64bits(float64(e.Length))>>48)
	k := sort.Search(len(s.bands), func(k int) bool { return s.bands[k].key >= key })
	if k == len(s.bands) || s.bands[k].key != key {
		s.bands = slices.Insert(s.bands, k, &band{shape: s, key: key, shortest: e.Length})
	}
	b := s.bands[k]
	e.band, e.slot = b, int32(len(b.entries))
	b.shortest, b.entries = min(b.shortest, e.Length), append(b.entries, e)
}

func (x *index) fileOther(e *Entry, from int64) {
	if x.count(e); e.Fenced {
		from = math.MinInt64
	}
	e.slot, x.others = int32(len(x.others)), append(x.others, other{from, e})
}

func (x *index) unfile(e *Entry) {
	if !e.filed {
		return
	}
	f, b := e.family, e.band
	f.entries--
	e.filed, e.band = false, nil
	if e.counted {
		x.priorities[e.Priority]--
		if x.priorities[e.Priority] == 0 {
			delete(x.priorities, e.Priority)
		}
	}
	if b == nil {
		last := len(x.others) - 1
		x.others[e.slot] = x.others[last]
		x.others[e.slot].entry.slot = e.slot
		x.others = slices.Delete(x.others, last, last+1)
		return
	}
	last := len(b.entries) - 1
	b.entries[e.slot] = b.entries[last]
	b.entries[e.slot].slot = e.slot
	b.entries = slices.Delete(b.entries, last, last+1)
	if s := b.shape; last == 0 {
		s.bands = slices.DeleteFunc(s.bands, func(other *band) bool { return other == b })
		f.shapes = slices.DeleteFunc(f.shapes, func(s *shape) bool { return len(s.bands) == 0 })
	}
}

// prune drops the families that have no entry from active.
func (x *index) prune() {
	x.active = slices.DeleteFunc(x.active, func(f *family) bool {
		f.active = f.entries > 0
		return !f.active
	})
}
