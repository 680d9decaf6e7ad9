package hostlist

import (
	"strconv"
	"strings"
)

// Compress writes names as a list that expands to the same names in the same
// order. Sorted names give the shortest list.
func Compress(names []string) string {
	var list []byte
	for len(names) > 0 {
		if len(list) > 0 {
			list = append(list, ',')
		}
		head := split(names[0])
		family := 1
		for head.digits != "" && family < len(names) && head.sameFamily(split(names[family])) {
			family++
		}
		if family == 1 {
			list = append(list, names[0]...)
		} else {
			list = append(append(list, head.prefix...), '[')
			list = appendRanges(list, names[:family])
			list = append(append(list, ']'), head.suffix...)
		}
		names = names[family:]
	}
	return string(list)
}

// A numbered name is split around its last number, if it has one.
type numbered struct{ prefix, digits, suffix string }

func split(name string) numbered {
	end := strings.LastIndexFunc(name, isDigit) + 1
	start := end
	for start > 0 && end-start < maxDigits && isDigit(rune(name[start-1])) {
		start--
	}
	return numbered{name[:start], name[start:end], name[end:]}
}

func (n numbered) sameFamily(other numbered) bool {
	return other.digits != "" && n.prefix == other.prefix && n.suffix == other.suffix
}

// appendRanges writes the numbers of one family's names, as "01-03,07".
func appendRanges(list []byte, names []string) []byte {
	var scratch [maxDigits + 2]byte
	for len(names) > 0 {
		first := split(names[0]).digits
		number, _ := strconv.ParseUint(first, 10, 64) // split gives only short runs of digits
		run := 1
		for run < len(names) &&
			split(names[run]).digits == string(appendNumber(scratch[:0], number+uint64(run), len(first))) {
			run++
		}
		list = append(list, first...)
		if run > 1 {
			list = append(append(list, '-'), split(names[run-1]).digits...)
		}
		names = names[run:]
		if len(names) > 0 {
			list = append(list, ',')
		}
	}
	return list
}
