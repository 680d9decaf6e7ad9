package step

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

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
	file fs.FileInfo // nil if it is no file
	// open is the rank whose line is unfinished, or -1.
	open int32
}

func newSink(to io.Writer) *sink {
	s := &sink{Writer: to, open: -1}
	if file, ok := to.(*os.File); ok {
		s.file, _ = file.Stat() // One that is closed fails its first write.
	}
	return s
}

// atomicWrite is the most that a pipe takes without letting in another process's bytes.
const atomicWrite = 4096

// pass writes to a pipe in runs of whole lines that it takes at once, since other steps may share it.
func (to *sink) pass(data []byte) error {
	for len(data) > 0 {
		n := len(data)
		if n > atomicWrite && to.file != nil && to.file.Mode()&fs.ModeNamedPipe != 0 {
			n = cmp.Or(bytes.LastIndexByte(data[:atomicWrite], '\n')+1, bytes.IndexByte(data, '\n')+1, n)
		}
		if _, err := to.Write(data[:n]); err != nil {
			return err
		}
		data = data[n:]
	}
	return nil
}

func (j *Job) openStreams(parts []*Part, tasks []*task) (*streams, error) {
	s := &streams{readers: map[io.Reader][]*taskSet{}}
	if slices.ContainsFunc(parts, func(p *Part) bool { return p.Label }) {
		s.width = len(strconv.Itoa(len(tasks) - 1))
	}
	// A step whose input is missing must empty no file.
	for _, p := range parts {
		if err := j.openInput(s, p, tasks); err != nil {
			return nil, err
		}
	}
	stdout, stderr := newSink(j.Stdout), newSink(j.Stderr)
	if os.SameFile(stdout.file, stderr.file) {
		stderr = stdout
	}
	sinks, none := map[string]*sink{}, newSink(io.Discard)
	open := func(pattern string, t *task, usual *sink) (*sink, error) {
		switch {
		case isCallers(pattern):
			return usual, nil
		case strings.EqualFold(pattern, "none"):
			return none, nil
		}
		name := j.path(t.part, pattern, t)
		if sinks[name] != nil {
			return sinks[name], nil
		}
		// Under a name such as /dev/stdout, the caller's own output must not be emptied.
		existing, _ := os.Stat(name) // A file that is yet to be made is neither.
		for _, own := range []*sink{stdout, stderr} {
			if os.SameFile(existing, own.file) {
				sinks[name] = own
				return own, nil
			}
		}
		if isTasks(pattern) {
			defer syscall.Umask(syscall.Umask(int(t.part.umask())))
		}
		file, err := jobenv.OpenOutput(name, j.adds(t.part.OpenMode, pattern), true)
		if err == nil {
			sinks[name] = newSink(file)
		}
		return sinks[name], err
	}
	for _, t := range tasks {
		output, outErr := open(t.part.Output, t, stdout)
		errors, errErr := open(cmp.Or(t.part.Error, t.part.Output), t, stderr)
		if err := cmp.Or(outErr, errErr); err != nil {
			return nil, err
		}
		s.outputs, s.errors = append(s.outputs, output), append(s.errors, errors)
	}
	return s, nil
}

// An OpenMode says what becomes of that which a step's files already hold. It may be left empty.
type OpenMode string

// These are the values of --open-mode.
const (
	Append   OpenMode = "append"
	Truncate OpenMode = "truncate"
)

// adds reports whether a file keeps what it holds. The scripts of a workflow have one id, so
// a name that is meant to be the script's alone may be a partner's too.
func (j *Job) adds(mode OpenMode, pattern string) bool {
	return mode == Append || mode != Truncate && jobenv.HasPartnerScripts(j.own.layout.Order) && jobenv.NamesTheJob(pattern)
}

// isCallers reports whether a name stands for the caller's own stream.
func isCallers(name string) bool { return name == "" || name == "-" || strings.EqualFold(name, "all") }

// isTasks reports whether Slurm would open a file as the task does: in its folder, and under its umask.
func isTasks(pattern string) bool {
	return !strings.Contains(pattern, `\`) && tasksField.MatchString(pattern)
}

var tasksField = regexp.MustCompile(`%\d*[tnNu]`)

func (j *Job) path(r *Part, pattern string, t *task) string {
	dir := r.Dir
	if !isTasks(pattern) {
		dir = cmp.Or(r.SharedDir, dir)
	}
	return jobenv.Within(dir, jobenv.FileName(pattern, j.own.layout.Order, t.Place))
}

func (j *Job) openInput(s *streams, r *Part, tasks []*task) (err error) {
	input := j.Stdin
	only, notRank := strconv.Atoi(r.Input)
	switch {
	case strings.EqualFold(r.Input, "none"):
		return nil
	case notRank == nil && (only < 0 || only >= len(tasks)):
		return fmt.Errorf("there is no task %d to take the input", only)
	case notRank != nil && !isCallers(r.Input):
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
	return to.pass(data)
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
