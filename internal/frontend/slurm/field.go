package slurm

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tutti/internal/text/suggest"
)

// A field is one thing that can be shown about a T.
type field[T any] struct {
	// keys are the letter and the names that a format may use for it, with spaces between.
	keys   string
	header string
	// width is the usual one in a ruled table. A negative width aligns left.
	width  int
	traits trait
	text   func(*T) string
	// order ranks values that do not sort as text.
	order func(*T) float64
}

type trait uint16

const (
	// whole values overflow their column, since a part would be another value.
	whole trait = 1 << iota
	// identifying values are jobs' ids.
	identifying
	// free values are a user's own text.
	free
	// summed values describe a group of nodes, and do not split one.
	summed
	// single values differ from node to node.
	single
	// These two decide whether a listing can have a job whose state is not known.
	showsState
	showsReason
	// The rest say what must be fetched besides a listing.
	needsEstimate
	needsCPUs
	needsPiece
	needsPaths
	needsAfter
	needsJob
	needsRuns
)

func word[T any](keys, header string, traits trait, text func(*T) string) field[T] {
	return field[T]{keys: keys, header: header, traits: traits, text: text}
}

// fixed is a field for something that Tutti does not have, with Slurm's word for that.
func fixed[T any](keys, header, text string) field[T] {
	return word(keys, header, 0, func(*T) string { return text })
}

// measure is a field that sorts by a number, and shows it in some form.
func measure[T any](keys, header string, traits trait, value func(*T) float64, show func(float64) string) field[T] {
	return word(keys, header, traits, func(r *T) string { return show(value(r)) }).by(value)
}

func count[T any](keys, header string, traits trait, value func(*T) int) field[T] {
	// An id may have more digits than a float holds.
	text := func(r *T) string { return strconv.Itoa(value(r)) }
	return word(keys, header, traits|whole, text).by(func(r *T) float64 { return float64(value(r)) })
}

func integer(n float64) string { return strconv.FormatInt(int64(n), 10) }

func (f field[T]) by(order func(*T) float64) field[T] {
	f.order = order
	return f
}

func (f field[T]) wide(width int) field[T] {
	f.width = width
	return f
}

type fields[T any] []field[T]

// find looks up a letter, whose case matters, or a name, whose case does not.
func (all fields[T]) find(key string) (*field[T], error) {
	var names []string
	for i := range all {
		for known := range strings.FieldsSeq(all[i].keys) {
			if known == key || len(known) > 1 && strings.EqualFold(known, key) {
				return &all[i], nil
			}
			names = append(names, known)
		}
	}
	if len(key) <= 1 {
		names = nil
	}
	return nil, fmt.Errorf("Invalid format specification: Tutti has no field %.40q%s", key, suggest.Hint(key, names)) //nolint:staticcheck // Slurm's words
}

type sortKey[T any] struct {
	*field[T]
	descending bool
}

// An ordering is what --sort says.
type ordering[T any] []sortKey[T]

func (all fields[T]) ordering(text string) (keys ordering[T], err error) {
	for _, key := range splitList(text) {
		f, err := all.find(strings.TrimLeft(key, "+-#"))
		if err != nil {
			return nil, err
		}
		keys = append(keys, sortKey[T]{f, key[0] == '-'})
	}
	return keys, nil
}

func (keys ordering[T]) traits() (all trait) {
	for _, key := range keys {
		all |= key.traits
	}
	return all
}

// sorted keeps rows that tie in the order that they had. Working each value out
// once is several times faster than doing so in each comparison.
func (keys ordering[T]) sorted(rows []*T) []*T {
	values := make([][]float64, len(keys))
	for k, key := range keys {
		values[k] = key.values(rows)
	}
	places := make([]int, len(rows))
	for i := range places {
		places[i] = i
	}
	slices.SortFunc(places, func(a, b int) int {
		for _, v := range values {
			if v[a] != v[b] {
				return cmp.Compare(v[a], v[b])
			}
		}
		return a - b
	})
	sorted := make([]*T, len(rows))
	for i, place := range places {
		sorted[i] = rows[place]
	}
	return sorted
}

func (key sortKey[T]) values(rows []*T) []float64 {
	order := key.order
	if order == nil {
		texts := make([]string, len(rows))
		for i, r := range rows {
			texts[i] = key.text(r)
		}
		texts = slices.Compact(texts)
		slices.Sort(texts)
		texts = slices.Compact(texts)
		order = func(r *T) float64 {
			rank, _ := slices.BinarySearch(texts, key.text(r))
			return float64(rank)
		}
	}
	values := make([]float64, len(rows))
	for i, r := range rows {
		values[i] = order(r)
		if key.descending {
			values[i] = -values[i]
		}
	}
	return values
}
