package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"tutti/internal/text/jsonl"
)

// Save writes the record to a file.
func (r *Record) Save(path string) error { return jsonl.Create(path, r.Write) }

// Write writes the record as JSON Lines. Equal records give equal bytes.
func (r *Record) Write(w io.Writer) error {
	out := bufio.NewWriterSize(w, 1<<16)
	return errors.Join(
		writeLines(out, "site", listOf(r.Site)),
		writeLines(out, "submit", r.Submits),
		writeLines(out, "cancel", r.Cancels),
		writeLines(out, "update", r.Updates),
		writeLines(out, "upkeep", r.Upkeep),
		writeLines(out, "reserve", r.Reserves),
		writeLines(out, "query", r.Queries),
		writeLines(out, "promise", r.Promises),
		writeLines(out, "hold", r.Holds),
		writeLines(out, "run", r.Runs),
		writeLines(out, "run", r.Misfires),
		writeLines(out, "prolog", r.PrologSettings),
		writeLines(out, "prepare", r.Prepares),
		writeLines(out, "stage", r.Stages),
		writeLines(out, "epilog", r.Epilogs),
		writeLines(out, "process", r.Processes),
		writeLines(out, "restart", r.Restarts),
		writeLines(out, "halt", r.Halts),
		writeLines(out, "expiry", r.Expiries),
		writeLines(out, "pass", r.Passes),
		writeLines(out, "fault", r.Faults),
		writeLines(out, "final", r.Finals),
		writeLines(out, "stop", listOf(r.Stop)),
		out.Flush())
}

func listOf[T any](line *T) []T {
	if line == nil {
		return nil
	}
	return []T{*line}
}

// writeLines leaves write errors to out's Flush.
func writeLines[T any](out *bufio.Writer, kind string, lines []T) error {
	for i := range lines {
		object, err := json.Marshal(&lines[i])
		if err != nil {
			return err
		}
		fmt.Fprintf(out, "{\"type\":%q,%s\n", kind, object[1:])
	}
	return nil
}

// Load reads a record, plain or .gz. It skips types of line that it does not know.
func Load(path string) (*Record, error) {
	r := &Record{}
	decode := func(text []byte) (keep func(), err error) {
		var head struct{ Type string }
		if err := json.Unmarshal(text, &head); err != nil {
			return nil, fmt.Errorf("each line must be one JSON object: %w", err)
		}
		return r.decoder(head.Type)(text)
	}
	if err := jsonl.Decode(path, decode, func(_ int, keep func()) error { keep(); return nil }); err != nil {
		return nil, err
	}
	return r, nil
}

// A decoder parses a line on any goroutine, and returns the step that keeps it.
type decoder func(text []byte) (keep func(), err error)

func (r *Record) decoder(kind string) decoder {
	switch kind {
	case "site":
		return into(func(s Site) { r.Site = &s })
	case "submit":
		return appendTo(&r.Submits)
	case "cancel":
		return appendTo(&r.Cancels)
	case "update":
		return appendTo(&r.Updates)
	case "upkeep":
		return appendTo(&r.Upkeep)
	case "reserve":
		return appendTo(&r.Reserves)
	case "query":
		return appendTo(&r.Queries)
	case "promise":
		return appendTo(&r.Promises)
	case "hold":
		return appendTo(&r.Holds)
	case "run":
		return into(r.addRun)
	case "prolog":
		return appendTo(&r.PrologSettings)
	case "prepare":
		return appendTo(&r.Prepares)
	case "stage":
		return appendTo(&r.Stages)
	case "epilog":
		return appendTo(&r.Epilogs)
	case "process":
		return appendTo(&r.Processes)
	case "restart":
		return appendTo(&r.Restarts)
	case "halt":
		return appendTo(&r.Halts)
	case "expiry":
		return appendTo(&r.Expiries)
	case "pass":
		return appendTo(&r.Passes)
	case "fault":
		return appendTo(&r.Faults)
	case "final":
		return appendTo(&r.Finals)
	case "stop":
		return into(func(s Stop) { r.Stop = &s })
	case "":
		return func([]byte) (func(), error) { return nil, errors.New(`the line has no "type"`) }
	}
	return into(func(struct{}) {})
}

func (r *Record) addRun(line Run) {
	if line.Outcome == NotLaunched {
		r.Misfires = append(r.Misfires, line)
	} else {
		r.Runs = append(r.Runs, line)
	}
}

func appendTo[T any](lines *[]T) decoder {
	return into(func(line T) { *lines = append(*lines, line) })
}

func into[T any](keep func(T)) decoder {
	return func(text []byte) (func(), error) {
		var line T
		err := json.Unmarshal(text, &line)
		return func() { keep(line) }, err
	}
}
