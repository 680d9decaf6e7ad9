// Package hostlist reads and writes lists of host names in Slurm's notation,
// such as "basalt[0001-0512,0600],login1".
package hostlist

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
)

const (
	// MaxHosts is the most names that one list may stand for.
	MaxHosts = 1_000_000
	// MaxName is the length of the longest host name.
	MaxName = 253
	// maxDigits keeps every number within a uint64.
	maxDigits = 18
)

var (
	errTooMany = errors.New("it has too many names")
	errTooLong = fmt.Errorf("a name is longer than %d characters", MaxName)
)

// Expand returns the names in a list, in order. Repeated names are kept.
func Expand(list string) ([]string, error) { return ExpandUpTo(list, MaxHosts) }

// ExpandUpTo is Expand with a lower limit. It never makes more names than that.
func ExpandUpTo(list string, most int) ([]string, error) {
	var names []string
	for rest := list; ; {
		rest = strings.TrimLeft(rest, separators)
		if rest == "" {
			return names, nil
		}
		end := patternEnd(rest)
		more, err := expandPattern(rest[:end], most-len(names))
		if errors.Is(err, errTooMany) {
			err = fmt.Errorf("it has more than %d names, which is over the limit", most)
		}
		if err != nil {
			return nil, fmt.Errorf("bad host list %.80q: %w", list, err)
		}
		names, rest = append(names, more...), rest[end:]
	}
}

const separators = ", \t\r\n"

// patternEnd finds the first separator that is outside brackets.
func patternEnd(list string) int {
	inside := false
	for i, c := range list {
		if c == '[' || c == ']' {
			inside = c == '['
		} else if !inside && strings.ContainsRune(separators, c) {
			return i
		}
	}
	return len(list)
}

// expandPattern expands text such as "r[1-2]n[1-4]" into at most room names.
func expandPattern(pattern string, room int) ([]string, error) {
	if room == 0 {
		return nil, errTooMany
	}
	// Sizes are checked first, so that a refusal costs no memory.
	type part struct {
		text  string
		spans []span
	}
	var parts []part
	count, length := 1, 0
	for pattern != "" {
		text, rest, bracket := strings.Cut(pattern, "[")
		if i := strings.IndexFunc(text, forbidden); i >= 0 {
			return nil, fmt.Errorf("a name cannot contain %.1q", text[i:])
		}
		spans := []span{{}}
		if bracket {
			inside, after, closed := strings.Cut(rest, "]")
			if !closed {
				return nil, errors.New(`a "[" is never closed`)
			}
			var err error
			if spans, err = parseSpans(inside); err != nil {
				return nil, err
			}
			rest = after
		}
		numbers, digits := measure(spans)
		count *= numbers
		if count > room {
			return nil, errTooMany
		}
		length += len(text) + digits
		if length > MaxName {
			return nil, errTooLong
		}
		parts, pattern = append(parts, part{text, spans}), rest
	}
	names := []string{""}
	for _, p := range parts {
		names = extend(names, p.text, p.spans)
	}
	return names, nil
}

func forbidden(c rune) bool {
	letter := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z'
	return !letter && !isDigit(c) && c != '-' && c != '_' && c != '.'
}

func isDigit(c rune) bool { return '0' <= c && c <= '9' }

// A span is a range of numbers, padded with zeros to a width. The zero span
// stands for no number at all.
type span struct {
	first, last uint64
	width       int
}

func parseSpans(text string) ([]span, error) {
	var spans []span
	for item := range strings.SplitSeq(text, ",") {
		low, high, ranged := strings.Cut(item, "-")
		if !ranged {
			high = low
		}
		low, high = strings.TrimSpace(low), strings.TrimSpace(high)
		first, errFirst := strconv.ParseUint(low, 10, 64)
		last, errLast := strconv.ParseUint(high, 10, 64)
		switch {
		case errFirst != nil || errLast != nil || max(len(low), len(high)) > maxDigits:
			return nil, fmt.Errorf("%.40q is not a number or a range such as 001-100", item)
		case last < first:
			return nil, fmt.Errorf("the range %s-%s runs backwards", low, high)
		case high[0] == '0' && len(high) != len(low):
			return nil, fmt.Errorf("the ends of %s-%s are padded differently", low, high)
		case last-first >= MaxHosts:
			return nil, errTooMany
		}
		spans = append(spans, span{first, last, len(low)})
	}
	return spans, nil
}

// measure returns how many numbers the spans hold, and the longest one's digits.
func measure(spans []span) (numbers, digits int) {
	var scratch [maxDigits]byte
	for _, s := range spans {
		numbers += int(s.last-s.first) + 1
		digits = max(digits, len(appendNumber(scratch[:0], s.last, s.width)))
	}
	return numbers, digits
}

// extend returns every prefix followed by text and each number.
func extend(prefixes []string, text string, spans []span) []string {
	numbers, _ := measure(spans)
	names := make([]string, 0, len(prefixes)*numbers)
	var stem []byte
	for _, prefix := range prefixes {
		stem = append(append(stem[:0], prefix...), text...)
		for _, s := range spans {
			for n := s.first; n <= s.last; n++ {
				name := appendNumber(stem, n, s.width)
				names, stem = append(names, string(name)), name[:len(stem)]
			}
		}
	}
	return names
}

func appendNumber(to []byte, n uint64, width int) []byte {
	if width == 0 {
		return to
	}
	var scratch [maxDigits + 2]byte
	digits := strconv.AppendUint(scratch[:0], n, 10)
	for range width - len(digits) {
		to = append(to, '0')
	}
	return append(to, digits...)
}
