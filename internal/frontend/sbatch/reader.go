package sbatch

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxWarnings keeps a generated script from flooding a terminal.
const maxWarnings = 100

// A reader keeps the first error, so that reading can go on without a check at
// each step. After an error, values may be zero.
type reader struct {
	Request
	err       error
	warnings  []string
	described map[string]Cluster
	// settings counts those read so far.
	settings int
	// mailTypes has every --mail-type that has been read. Slurm adds them up, wherever they are given.
	mailTypes []setting
	// parents is set if the job is the parent's wherever it runs.
	parents bool
}

// located puts a place, if there is one, before a message.
func located(at string, err error) error {
	if at == "" {
		return err
	}
	return fmt.Errorf("%s: %w", at, err)
}

func (r *reader) warn(at, format string, args ...any) {
	switch text := located(at, fmt.Errorf(format, args...)).Error(); {
	case len(r.warnings) == maxWarnings:
		r.warnings = append(r.warnings, "further warnings are left out")
	case len(r.warnings) < maxWarnings && !slices.Contains(r.warnings, text):
		r.warnings = append(r.warnings, text)
	}
}

func (r *reader) fail(at, format string, args ...any) {
	if r.err == nil {
		r.err = located(at, fmt.Errorf(format, args...))
	}
}

// reject fails because of one setting, which may be a zero one.
func (r *reader) reject(s setting, format string, args ...any) {
	if s.option == nil {
		r.fail("", format, args...)
	} else {
		r.fail(s.at, "%s: %w", s, fmt.Errorf(format, args...))
	}
}

func (s setting) String() string {
	if s.takes == nothing {
		return "--" + s.name
	}
	return fmt.Sprintf("--%s=%.60s", s.name, s.value)
}

func (p part) has(name string) bool { return p[name].option != nil }

// first returns the first of these settings that the part has, or a zero one.
func (p part) first(names ...string) setting {
	if i := slices.IndexFunc(names, p.has); i >= 0 {
		return p[names[i]]
	}
	return setting{}
}

func (p part) inOrder() []setting {
	return slices.SortedFunc(maps.Values(p), func(a, b setting) int {
		return cmp.Or(cmp.Compare(a.source, b.source), cmp.Compare(a.order, b.order))
	})
}

// value parses a setting. It returns zero if there is none.
func value[T any](r *reader, p part, name string, parse func(string) (T, error)) (v T) {
	if s, ok := p[name]; ok {
		parsed, err := parse(s.value)
		if err == nil {
			return parsed
		}
		hint := ""
		if s.source == fromScript && strings.Contains(s.value, "$") {
			hint = "; a directive expands no variables"
		}
		r.reject(s, "%w%s", err, hint)
	}
	return v
}

// keepOne drops those of some rival options that a later source overrides. If
// they are exclusive, two from one source are an error.
func (r *reader) keepOne(p part, exclusive bool, names ...string) {
	var top setting
	for _, name := range names {
		if p[name].source > top.source {
			top = p[name]
		}
	}
	for _, name := range names {
		if s := p[name]; s.source < top.source {
			delete(p, name)
		} else if exclusive && s.option != top.option {
			r.reject(s, "it does not go with --%s", top.name)
		}
	}
}
