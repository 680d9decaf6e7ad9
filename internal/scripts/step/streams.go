package step

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
)

// streams are the standard files of a step's tasks. The caller opens them all, so
// they need exist only on the script's node.
type streams struct {
	// readers has the task sets that each input goes to.
	readers map[io.Reader][]*taskSet
	// outputs and errors are by rank.
	outputs, errors []*sink
	// width is that of a label, or zero for none.
	width int
}

// A sink is a file that several tasks may share.
type sink struct {
	mu sync.Mutex
	io.Writer
	// open is the rank whose line is unfinished, or -1.
	open int32
}

func (j *Job) openStreams(parts []*Part, tasks []*task) (*streams, error) {
	s := &streams{readers: map[io.Reader][]*taskSet{}}
	if slices.ContainsFunc(parts, func(p *Part) bool { return p.Label }) {
		s.width = len(strconv.Itoa(len(tasks) - 1))
	}
	sinks := map[string]*sink{"none": {Writer: io.Discard}}
	open := func(pattern string, t *task, usual *sink) (*sink, error) {
		if pattern == "" || pattern == "all" {
			return usual, nil
		}
		name := pattern
		if pattern != "none" {
			name = j.path(t.part, pattern, t)
		}
		if sinks[name] == nil {
			file, err := jobenv.OpenOutput(name, t.part.Append, true)
			if err != nil {
				return nil, err
			}
			sinks[name] = &sink{Writer: file, open: -1}
		}
		return sinks[name], nil
	}
	stdout, stderr := &sink{Writer: j.Stdout, open: -1}, &sink{Writer: j.Stderr, open: -1}
	for _, t := range tasks {
		output, outErr := open(t.part.Output, t, stdout)
		errors, errErr := open(cmp.Or(t.part.Error, t.part.Output), t, stderr)
		if err := cmp.Or(outErr, errErr); err != nil {
			return nil, err
		}
		s.outputs, s.errors = append(s.outputs, output), append(s.errors, errors)
	}
	for _, p := range parts {
		if err := j.openInput(s, p, tasks); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (j *Job) path(r *Part, pattern string, t *task) string {
	name := jobenv.FileName(pattern, j.own.layout.Order, t.Place)
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(r.Dir, name)
}

func (j *Job) openInput(s *streams, r *Part, tasks []*task) (err error) {
	input := j.Stdin
	only, notRank := strconv.Atoi(r.Input)
	switch {
	case r.Input == "none":
		return nil
	case notRank == nil && (only < 0 || only >= len(tasks)):
		return fmt.Errorf("there is no task %d to take the input", only)
	case notRank != nil && r.Input != "" && r.Input != "all":
		name := j.path(r, r.Input, tasks[0])
		if name != j.path(r, r.Input, tasks[len(tasks)-1]) {
			return fmt.Errorf("the input %.80q names a file for each task, which is not supported: redirect it in the command", r.Input)
		}
		input, err = os.Open(name)
	}
	for _, f := range r.taskSets {
		reads := false
		for _, member := range f.launch.Tasks {
			member.ReadsInput = notRank != nil || int(member.Rank) == only
			reads = reads || member.ReadsInput
		}
		if reads {
			s.readers[input] = append(s.readers[input], f)
		}
	}
	return err
}

// write passes on any output in a supervisor's news.
func (s *streams) write(news *wire.FromTasks) error {
	to, data := s.outputs[news.Rank], news.GetOutput()
	if len(data) == 0 {
		to, data = s.errors[news.Rank], news.GetError()
	}
	if len(data) == 0 {
		return nil
	}
	to.mu.Lock()
	defer to.mu.Unlock()
	if s.width > 0 {
		data = to.label(data, news.Rank, s.width)
	}
	_, err := to.Write(data)
	return err
}

// label puts the rank before each line, and ends another task's unfinished one.
func (to *sink) label(data []byte, rank int32, width int) (labelled []byte) {
	for line := range bytes.Lines(data) {
		if to.open != rank {
			if to.open >= 0 {
				labelled = append(labelled, '\n')
			}
			labelled = fmt.Appendf(labelled, "%*d: ", width, rank)
		}
		labelled, to.open = append(labelled, line...), rank
		if line[len(line)-1] == '\n' {
			to.open = -1
		}
	}
	return labelled
}
