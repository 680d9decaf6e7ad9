// Package tomlfile reads TOML files that people write by hand, so that every
// complaint about one names its file and line.
//
// Reading a value never fails by itself. The first mistake is kept for Err, and
// a missing or bad value reads as zero.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"tutti/internal/text/suggest"
	"tutti/internal/text/textfile"
)

// MaxSize is the size of the largest file that is read.
const MaxSize = 16 << 20

type file struct {
	name string
	text []byte
	err  error
}

// A Table is a set of keys in a file.
type Table struct {
	file *file
	// path leads from the top, with an index after each array of tables.
	path   []string
	values map[string]any
}

// Parse returns a file's top table. Filename is only for messages.
func Parse(filename string, data []byte) (Table, error) {
	text, err := textfile.Clean(data)
	if err != nil {
		return Table{}, fmt.Errorf("%s: %w", filename, err)
	}
	top := Table{file: &file{name: filename, text: text}}
	if err := toml.Unmarshal(text, &top.values); err != nil {
		return Table{}, top.file.explain(err)
	}
	return top, nil
}

func (f *file) explain(err error) error {
	where, what := f.name, strings.TrimPrefix(err.Error(), "toml: ")
	if syntax, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, column := syntax.Position()
		where = fmt.Sprintf("%s:%d", f.name, line)
		// Text pasted from a web page brings these, and the decoder names only their first byte.
		if lines := bytes.SplitN(f.text, []byte("\n"), line+1); line <= len(lines) && column <= len(lines[line-1]) {
			if c, size := utf8.DecodeRune(lines[line-1][column-1:]); size > 1 {
				what = fmt.Sprintf("unexpected %q (%[1]U); retype it as a plain space, quote or letter", c)
			}
		}
	}
	return fmt.Errorf("%s: not valid TOML: %s", where, what)
}

// Err returns the first mistake that was found anywhere in the file.
func (t Table) Err() error { return t.file.err }

// Fail records a mistake at a key's line, or at the table's if the key is absent.
func (t Table) Fail(key, format string, args ...any) {
	if t.file.err == nil {
		line := lineOf(t.file.text, t.at(key))
		t.file.err = fmt.Errorf("%s:%d: %s", t.file.name, line, fmt.Sprintf(format, args...))
	}
}

func (t Table) at(steps ...string) []string { return slices.Concat(t.path, steps) }

// Keys returns the table's keys, sorted.
func (t Table) Keys() []string { return slices.Sorted(maps.Keys(t.values)) }

// Has reports whether a key is present.
func (t Table) Has(key string) bool { return t.values[key] != nil }

// Allow refuses every key but the given ones.
func (t Table) Allow(known ...string) {
	for _, key := range t.Keys() {
		if !slices.Contains(known, key) {
			t.Fail(key, "unknown key %.80q%s", key, suggest.Hint(key, known))
			return
		}
	}
}

// Require refuses a table that lacks any of the keys.
func (t Table) Require(keys ...string) {
	for _, key := range keys {
		if !t.Has(key) {
			t.Fail(key, "the key %q is missing", key)
		}
	}
}
