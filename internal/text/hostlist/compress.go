package hostlist

import (
	"strconv"
	"strings"
)

// Compress writes names as a list that expands to the same names in the same
// order. Sorted names give the shortest list.
func Compress(names []string) string {
	all := make([]int32, len(names))
	for i := range all {
		all[i] = int32(i)
	}
	return NewTable(names).Compress(all)
}

// A Table has names that are already split, for writing many lists of them.
type Table []numbered

// A numbered name is split around its last number, if it has one.
type numbered struct {
	name       string
	number     uint64
	start, end int32
	// family is the same for names that differ only in their numbers, and zero without one.
	family int32
}

func (n *numbered) prefix() string { return n.name[:n.start] }
func (n *numbered) digits() string { return n.name[n.start:n.end] }
func (n *numbered) suffix() string { return n.name[n.end:] }

// NewTable splits names.
func NewTable(names []string) Table {
	t, families := make(Table, len(names)), map[[2]string]int32{}
	for i, name := range names {
		end := strings.LastIndexFunc(name, isDigit) + 1
		start := end
		for start > 0 && end-start < maxDigits && isDigit(rune(name[start-1])) {
			start--
		}
		n := &t[i]
		*n = numbered{name: name, start: int32(start), end: int32(end)}
		if start == end {
			continue
		}
		n.number, _ = strconv.ParseUint(n.digits(), 10, 64) // the run of digits is short
		around := [2]string{n.prefix(), n.suffix()}
		if families[around] == 0 {
			families[around] = int32(len(families)) + 1
		}
		n.family = families[around]
	}
	return t
}

// Compress is the package's Compress for the names at some indices.
func (t Table) Compress(picks []int32) string {
	var list []byte
	for len(picks) > 0 {
		if len(list) > 0 {
			list = append(list, ',')
		}
		head, alike := &t[picks[0]], 1
		for head.family != 0 && alike < len(picks) && t[picks[alike]].family == head.family {
			alike++
		}
		if alike == 1 {
			list = append(list, head.name...)
		} else {
			list = append(append(list, head.prefix()...), '[')
			list = t.appendRanges(list, picks[:alike])
			list = append(append(list, ']'), head.suffix()...)
		}
		picks = picks[alike:]
	}
	return string(list)
}

// appendRanges writes the numbers of one family's names, as "01-03,07".
func (t Table) appendRanges(list []byte, picks []int32) []byte {
	for len(picks) > 0 {
		run := 1
		for run < len(picks) && t[picks[run]].follows(&t[picks[run-1]]) {
			run++
		}
		list = append(list, t[picks[0]].digits()...)
		if run > 1 {
			list = append(append(list, '-'), t[picks[run-1]].digits()...)
		}
		picks = picks[run:]
		if len(picks) > 0 {
			list = append(list, ',')
		}
	}
	return list
}

// follows reports whether a range that has last would have n next, with the same zeros in front.
func (n *numbered) follows(last *numbered) bool {
	wider := n.end - last.end
	return n.number == last.number+1 && (wider == 0 || wider == 1 && n.name[n.start] != '0')
}
