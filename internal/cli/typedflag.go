package cli

import (
	"time"

	"tutti/internal/text/units"
)

// A typedFlag is a flag with its own syntax. Format may be nil if the default is zero.
type typedFlag[T comparable] struct {
	value  *T
	parse  func(string) (T, error)
	format func(T) string
}

const typedKind = "value"

func (f typedFlag[T]) Type() string { return typedKind }

func (f typedFlag[T]) Set(text string) (err error) {
	*f.value, err = f.parse(text)
	return err
}

func (f typedFlag[T]) String() string {
	var zero T
	if f.format == nil || *f.value == zero {
		return ""
	}
	return f.format(*f.value)
}

func durationFlag(d *time.Duration) typedFlag[time.Duration] {
	return typedFlag[time.Duration]{d, units.ParseDuration, units.FormatDuration}
}
