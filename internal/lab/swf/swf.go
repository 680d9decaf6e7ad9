// Package swf reads job logs in the Standard Workload Format, and turns them into traces.
package swf

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"

	"tutti/internal/lab/trace"
	"tutti/internal/text/jsonl"
)

// The columns that a trace needs, of the format's 18.
const (
	colJob       = 0
	colSubmit    = 1
	colRuntime   = 3
	colAllocated = 4
	colRequested = 7
	colLimit     = 8
	colStatus    = 10
	colUser      = 11
	columns      = 18
)

type entry struct {
	line   int
	fields [colUser + 1]float64
}

type log struct {
	entries []entry
	// header holds the numbers among the header's values, such as MaxProcs.
	header map[string]float64
}

// IsLog reports whether a file's name says that it holds a log.
func IsLog(path string) bool {
	return strings.HasSuffix(strings.TrimSuffix(strings.ToLower(path), ".gz"), ".swf")
}

// parse counts a malformed line as skipped: one bad line in a year's log is usual.
func parse(path string, notes *Notes) (*log, error) {
	l := &log{header: map[string]float64{}}
	err := jsonl.Scan(path, func(number int, text []byte) error {
		if comment, ok := bytes.CutPrefix(text, []byte(";")); ok {
			key, value, _ := strings.Cut(string(comment), ":")
			if words := strings.Fields(value); len(words) > 0 {
				l.header[strings.ToLower(strings.TrimSpace(key))], _ = strconv.ParseFloat(words[0], 64)
			}
			return nil
		}
		data, _, _ := strings.Cut(string(text), ";")
		e, fault := parseEntry(strings.Fields(data))
		e.line = number
		if fault != "" {
			notes.Skipped.add(fault, number)
		} else {
			l.entries = append(l.entries, e)
		}
		return nil
	})
	return l, err
}

func parseEntry(words []string) (e entry, fault string) {
	if len(words) != columns {
		return e, fmt.Sprintf("not %d fields with spaces between them", columns)
	}
	for i := range e.fields {
		value, err := strconv.ParseFloat(words[i], 64)
		if err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
			return e, "a field is not a number"
		}
		e.fields[i] = value
	}
	return e, ""
}

// procs prefers what the user asked for, which is what a scheduler saw.
func (e *entry) procs() float64 {
	if e.fields[colRequested] > 0 {
		return e.fields[colRequested]
	}
	return e.fields[colAllocated]
}

// unplayable returns why the entry gives no job, or "".
func (e *entry) unplayable() string {
	switch status := e.fields[colStatus]; {
	case e.fields[colSubmit] < 0:
		return "no submit time"
	case e.procs() <= 0:
		return "no processors"
	case e.fields[colRuntime] <= 0:
		return "never ran"
	case e.fields[colRuntime] > trace.MaxSeconds:
		return "an impossible runtime"
	case status >= 2 && status <= 4:
		return "one part of a checkpointed job"
	}
	return ""
}
