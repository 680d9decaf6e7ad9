package tomlfile

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"tutti/internal/text/units"
)

// Is reports whether a key holds a T, in the types of toml.Unmarshal.
func Is[T any](t Table, key string) bool {
	_, ok := t.values[key].(T)
	return ok
}

func get[T any](t Table, key, want string) T {
	value, ok := t.values[key].(T)
	if !ok && t.Has(key) {
		t.Fail(key, "%.80s must be %s", key, want)
	}
	return value
}

// Text returns a string exactly as it is written.
func (t Table) Text(key string) string { return get[string](t, key, "text in quotes") }

// Word returns a string without the spaces around it.
func (t Table) Word(key string) string { return strings.TrimSpace(t.Text(key)) }

// Words returns a list of strings, each without the spaces around it.
func (t Table) Words(key string) []string {
	const want = `a list of text, such as ["a", "b"]`
	var words []string
	for _, item := range get[[]any](t, key, want) {
		word, ok := item.(string)
		if !ok {
			t.Fail(key, "%s must be %s", key, want)
		}
		words = append(words, strings.TrimSpace(word))
	}
	return words
}

// Bool returns true or false.
func (t Table) Bool(key string) bool { return get[bool](t, key, "true or false, without quotes") }

// Int returns a whole number, which must be from least to most.
func (t Table) Int(key string, least, most int) int {
	n := get[int64](t, key, "a whole number, without quotes")
	if t.Has(key) && (n < int64(least) || n > int64(most)) {
		t.Fail(key, "%s must be from %d to %d, not %d", key, least, most, n)
		return 0
	}
	return int(n)
}

// Spelling returns a whole number as it is written, or "" for any other value.
func (t Table) Spelling(key string) string {
	if !Is[int64](t, key) {
		return ""
	}
	return find(t.file.text, t.at(key)).number
}

// Float returns a number, whole or not.
func (t Table) Float(key string) float64 {
	if n, ok := t.values[key].(int64); ok {
		return float64(n)
	}
	return get[float64](t, key, "a number, without quotes")
}

// Size returns a number of bytes that is written as "512G".
func (t Table) Size(key string) int64 { return Parsed(t, key, units.ParseSize) }

// Duration returns a duration that is written as "2h30m".
func (t Table) Duration(key string) time.Duration { return Parsed(t, key, units.ParseDuration) }

// Parsed returns what parse makes of a value, with or without quotes.
func Parsed[T any](t Table, key string, parse func(string) (T, error)) (value T) {
	if !t.Has(key) {
		return value
	}
	text := fmt.Sprint(t.values[key])
	if instant, ok := t.values[key].(time.Time); ok {
		text = instant.Format(time.RFC3339Nano)
	}
	value, err := parse(text)
	if err != nil {
		t.Fail(key, "%s: %v", key, err)
	}
	return value
}

// Table returns the table under a key, which is empty if the key is absent.
func (t Table) Table(key string) Table {
	return Table{t.file, t.at(key), get[map[string]any](t, key, "a table, with single brackets: ["+t.header(key)+"]")}
}

// Tables returns an array of tables.
func (t Table) Tables(key string) []Table {
	want := "an array of tables, with double brackets: [[" + t.header(key) + "]]"
	var tables []Table
	for i, item := range get[[]any](t, key, want) {
		values, ok := item.(map[string]any)
		if !ok {
			t.Fail(key, "%s must be %s", key, want)
		}
		tables = append(tables, Table{t.file, t.at(key, strconv.Itoa(i)), values})
	}
	return tables
}

// header returns the dotted name of a table inside t.
func (t Table) header(key string) string {
	name := ""
	for _, step := range t.path {
		if _, err := strconv.Atoi(step); err != nil {
			name += step + "."
		}
	}
	return name + key
}
