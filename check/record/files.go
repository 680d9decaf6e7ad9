package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
)

// A Log is a file of JSON lines, to which any goroutine may add.
type Log struct {
	mu   sync.Mutex
	file *os.File
	err  error
}

// Create makes a new log.
func Create(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	return &Log{file: file}, err
}

// Append opens a log that other processes add to as well.
func Append(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	return &Log{file: file}, err
}

// Add writes one line at once, so that it outlives the process.
func (l *Log) Add(value any) {
	line, err := json.Marshal(value)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		_, err = l.file.Write(append(line, '\n'))
	}
	if l.err == nil {
		l.err = err
	}
}

// Close also reports the first failure of Add.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return errors.Join(l.err, l.file.Close())
}

// Lines decodes a log. A last line that is cut short is left out.
func Lines[T any](path string) (values []T, err error) {
	err = eachLine(path, func() any {
		values = append(values, *new(T))
		return &values[len(values)-1]
	})
	return values, err
}

func eachLine(path string, target func() any) error {
	data, err := os.ReadFile(path)
	for line := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) {
		if err := json.Unmarshal(line, target()); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	return err
}

// Read loads a run's folder, and puts every time on the clients' clock.
func Read(dir string) (*Record, error) {
	var head Head
	if err := eachLine(filepath.Join(dir, HeadFile), func() any { return &head }); err != nil {
		return nil, err
	}
	known := offsets{"": 0, head.Clock: 0}
	data, err := os.ReadFile(filepath.Join(dir, OffsetsFile))
	if err == nil {
		err = json.Unmarshal(data, &known)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", OffsetsFile, err)
	}
	calls, callsErr := Lines[Call](filepath.Join(dir, CallsFile))
	notes, notesErr := readNotes(filepath.Join(dir, NotesFolder), known, head.Epoch)
	faults, faultsErr := readFaults(dir, known)
	r := &Record{Layout: head.Layout, Calls: calls, Faults: faults}
	for _, note := range notes {
		if note.Native {
			r.Natives = append(r.Natives, note)
		} else {
			r.Notes = append(r.Notes, note)
		}
	}
	return r, errors.Join(callsErr, notesErr, faultsErr, r.readRestored(filepath.Join(dir, RestoredFile)), r.readSlurmLog(dir), r.readChores(dir))
}

var duplicateID = regexp.MustCompile(`Duplicate jobid on nodes (\S+), set to state DRAIN`)

// readSlurmLog reads what only a mixed site has.
func (r *Record) readSlurmLog(dir string) error {
	log, err := os.ReadFile(filepath.Join(dir, "slurmd", "slurmctld.log"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, match := range duplicateID.FindAllSubmatch(log, -1) {
		r.DrainedBySlurm = append(r.DrainedBySlurm, Expand(string(match[1]))...)
	}
	return err
}

// readRestored reads the calls that followed a restore, and moves the notes from then on to them.
func (r *Record) readRestored(path string) error {
	calls, err := Lines[Call](path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if len(calls) > 0 {
		later := func(note Note) bool { return note.Start > calls[0].Sent }
		r.Restored = &Record{Calls: calls, Notes: slices.DeleteFunc(slices.Clone(r.Notes), func(note Note) bool { return !later(note) })}
		r.Notes = slices.DeleteFunc(r.Notes, later)
	}
	return err
}

// offsets holds what to add to each clock to get the clients'.
type offsets map[string]float64

// shift converts the times that are set.
func (o offsets) shift(clock string, times ...*float64) error {
	offset, ok := o[clock]
	if !ok {
		return fmt.Errorf("%s lacks the clock %q", OffsetsFile, clock)
	}
	for _, at := range times {
		if *at != 0 {
			*at += offset
		}
	}
	return nil
}

func readNotes(dir string, known offsets, epoch float64) (notes []Note, err error) {
	read := map[string]int{} // A note may have been fetched more than once.
	err = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".note" {
			return err
		}
		var note Note
		if err := eachLine(path, func() any { return &note }); err != nil || note.Job == 0 {
			return err
		}
		note.Launch -= epoch
		err = known.shift(note.Clock, &note.Start, &note.Last, &note.Term)
		if i, again := read[entry.Name()]; !again {
			read[entry.Name()] = len(notes)
			notes = append(notes, note)
		} else if note.Last > notes[i].Last {
			notes[i] = note
		}
		return err
	})
	return notes, err
}

func readFaults(dir string, known offsets) (all []Fault, err error) {
	paths, err := filepath.Glob(filepath.Join(dir, "faults*.jsonl"))
	for _, path := range paths {
		faults, err := Lines[Fault](path)
		if err != nil {
			return nil, err
		}
		for _, fault := range faults {
			if !slices.Contains(kinds, fault.Kind) || fault.To < fault.From {
				return nil, fmt.Errorf("%s: bad fault %+v", path, fault)
			}
			if err := known.shift(fault.Clock, &fault.From, &fault.To); err != nil {
				return nil, err
			}
			all = append(all, fault)
		}
	}
	return all, err
}
