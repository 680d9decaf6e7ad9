package trace

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"

	"github.com/agnivade/levenshtein"

	"tutti/internal/contract/site"
	"tutti/internal/text/jsonl"
	"tutti/internal/text/suggest"
)

// errStopped ends the reading at the stop line.
var errStopped = errors.New("stopped")

// Load reads a trace, plain or .gz, and checks it against the site. An error
// names the file and the line.
func Load(path string, s *site.Site) (*Trace, error) {
	t := &Trace{}
	check := newChecker(s)
	jobs, numberOf := map[string]*Line{}, map[string]int{}
	var mentions []int
	var numbers []int
	add := func(number int, l *Line) error {
		if err := check.line(l); err != nil {
			return err
		}
		if n := len(t.Lines); n > 0 && l.At < t.Lines[n-1].At {
			return fmt.Errorf("lines must be sorted by time, but at = %v follows at = %v", l.At, t.Lines[n-1].At)
		}
		switch l.Kind() {
		case KindStop:
			t.Stop = l.At
			return errStopped
		case KindJob:
			if first, taken := numberOf[l.ID]; taken {
				return fmt.Errorf("the id %q is already used on line %d", l.ID, first)
			}
			if err := checkGates(l, jobs); err != nil {
				return err
			}
			jobs[l.ID], numberOf[l.ID] = l, number
		case KindCancel, KindStatus, KindUpdate:
			mentions, numbers = append(mentions, len(t.Lines)), append(numbers, number)
		}
		t.Lines = append(t.Lines, l)
		return nil
	}
	err := jsonl.Decode(path, decode, func(number int, written *Line) error {
		for _, l := range written.aimed(s) {
			if err := add(number, l); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		return nil, fmt.Errorf(`%s: the trace has no stop line: end it with one like {"at":90,"stop":true}`, path)
	} else if !errors.Is(err, errStopped) {
		return nil, err
	}
	for i, index := range mentions {
		if err := checkSubject(t.Lines[index], jobs[t.Lines[index].Subject()]); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, numbers[i], err)
		}
	}
	return t, nil
}

// decode lets a line carry other tools' keys, unless they look like slips of ours.
func decode(text []byte) (*Line, error) {
	l := &Line{At: math.NaN()}
	strict := json.NewDecoder(bytes.NewReader(text))
	strict.DisallowUnknownFields()
	if strict.Decode(l) == nil && strict.InputOffset() == int64(len(text)) {
		return l, nil
	}
	if err := json.Unmarshal(text, l); err != nil {
		return nil, explain(err)
	}
	var keys map[string]json.RawMessage
	var pieces []map[string]json.RawMessage
	if err := json.Unmarshal(text, &keys); err != nil {
		return nil, explain(err)
	}
	err := misspelt(keys, lineKeys)
	if json.Unmarshal(keys["pieces"], &pieces) == nil {
		for _, piece := range pieces {
			err = errors.Join(err, misspelt(piece, pieceKeys))
		}
	}
	return l, err
}

func explain(err error) error {
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if wrong.Field == "" {
			return errors.New("each line must be one JSON object")
		}
		wanted := map[reflect.Kind]string{
			reflect.Float64: "a number", reflect.Int32: "a whole number", reflect.Int: "a whole number", reflect.String: "a string",
			reflect.Bool: "true or false", reflect.Slice: "a list", reflect.Struct: "an object",
		}
		return fmt.Errorf("%q must be %s, not %.40s", wrong.Field, wanted[wrong.Type.Kind()], wrong.Value)
	}
	if _, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("each line must be one JSON object: %w", err)
	}
	return err
}

var lineKeys, pieceKeys = slices.Concat(keysOf[Line](), keysOf[Gates](), keysOf[Upkeep](), keysOf[Reserving](), keysOf[Prologs]()), keysOf[Piece]()

func keysOf[T any]() (keys []string) {
	for field := range reflect.TypeFor[T]().Fields() {
		if key, _, _ := strings.Cut(field.Tag.Get("json"), ","); key != "-" && key != "" {
			keys = append(keys, key)
		}
	}
	return keys
}

func misspelt(object map[string]json.RawMessage, known []string) error {
	for _, key := range slices.Sorted(maps.Keys(object)) {
		if slices.Contains(known, strings.ToLower(key)) {
			continue
		}
		// A key beside its near match is not a slip for it, and short words are
		// near each other by chance.
		if near := suggest.Near(key, known); len(near) > 3 && object[near] == nil &&
			levenshtein.ComputeDistance(strings.ToLower(key), near) <= 1+len(near)/7 {
			return fmt.Errorf("unknown key %q%s", key, suggest.Hint(key, known))
		}
	}
	return nil
}
