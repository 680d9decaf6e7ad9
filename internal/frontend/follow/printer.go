package follow

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
	"tutti/internal/text/hostlist"
	"tutti/internal/text/term"
)

// ErrNoSuchPiece is wrapped by the error for a piece that a job does not have.
var ErrNoSuchPiece = errors.New("there is no such piece")

const tailBytes = 1024

// A printer copies what is new in some files.
type printer struct {
	Request
	me      string
	several bool
	files   []*file
	byPath  map[location]*file
	labels  map[string]bool
	// restarts holds each job's count as of when it last had a file open.
	restarts map[uint64]uint32
	// latest is the job that was last heard of.
	latest *tuttiv1.Summary
	// requeued is the last job whose files had to be worked out, if there is one.
	requeued uint64
	// leftOut names a file of such a job that only its host could find, or that may be another's.
	leftOut error
	// lacking names one of this site's that is not on this machine.
	lacking error
	read    func(f *file, buffer []byte, offset int64) (data []byte, size int64, err error)
	buffer  [step.LargestRead]byte
}

type file struct {
	source
	// label is the file's name, or its path if an earlier file has that name.
	label string
	to    io.Writer
	// foreign marks another user's or site's file, whose text must not command our terminal.
	foreign bool
	// writers are the unfinished jobs that have the file. It is read once more after the last.
	writers map[uint64]bool
	settled bool
	offset  int64
	// tail has the last bytes before offset.
	tail []byte
	err  error
}

// learn takes in a job's files.
func (p *printer) learn(job *tuttiv1.Job) error {
	summary, pieces := job.Summary, job.Spec.GetPieces()
	p.latest = summary
	if p.Piece >= len(pieces) {
		return fmt.Errorf("%w: those of job %d are numbered from 0 to %d", ErrNoSuchPiece, summary.Id, len(pieces)-1)
	}
	p.several = p.several || p.Piece < 0 && len(pieces) > 1 && !pieces[0].Script.GetHetjob()
	restarts := jobspec.Restarts(job.Attempt, job.FalseStarts)
	if last, seen := p.restarts[summary.Id]; seen && restarts > last {
		p.Note(fmt.Sprintf("job %d was requeued, and runs again from the top", summary.Id))
		delete(p.restarts, summary.Id)
	}
	// One who follows waits for the next run.
	earlier := restarts > 0 && (!p.Follow || jobspec.Finished(summary.State))
	_, seen := p.restarts[summary.Id]
	for i, piece := range pieces {
		switch run, cluster := jobspec.Writer(job, i); {
		case p.Piece >= 0 && p.Piece != i:
		case run.GetOutput() != "" && (run.Cluster == "" || earlier && !seen):
			var partner string
			if jobspec.Remote(&tuttiv1.Piece{Cluster: cluster}) || cluster == piece.Cluster && jobspec.Tunnelled(piece) {
				partner, _, _ = strings.Cut(cluster, "/")
			}
			p.restarts[summary.Id] = restarts
			p.add(location{partner, run.Output}, p.Stdout, job).writtenBy(summary.Id, i, run)
			p.add(location{partner, cmp.Or(run.Error, run.Output)}, p.Stderr, job).writtenBy(summary.Id, i, run)
		}
	}
	switch _, named := p.restarts[summary.Id]; {
	case named:
	case summary.State == tuttiv1.State_STATE_FAILED && strings.Contains(summary.Reason, jobspec.StageFailed):
		p.addUnnamed(job, restarts, false) // A bridge does not name them.
	case earlier:
		p.addUnnamed(job, restarts-1, true)
		p.requeued = summary.Id
	}
	return nil
}

// addUnnamed works out the files of a run or a stage-in that never told its scheduler of them. It takes one that is here if its
// name has the job's id. It says so of any other that is here, and of a run's that is not.
func (p *printer) addUnnamed(job *tuttiv1.Job, restarts uint32, ran bool) {
	id, pieces := job.Summary.Id, job.Spec.GetPieces()
	for i, piece := range pieces {
		if !writes(i, piece) || p.Piece >= 0 && p.Piece != i {
			continue
		} else if jobspec.Tunnelled(piece) {
			p.leftOut = fmt.Errorf("what job %d last wrote on %s can be read only at that site", id, piece.Cluster)
			continue
		}
		add := func(name string, to io.Writer) {
			if piece.Script.Patterns {
				name = jobenv.ExpectedNameOn(lastHost(job.History, i), name, job.Summary, restarts)
			}
			path := jobenv.Within(piece.Script.Dir, name)
			switch _, err := os.Stat(path); {
			case err == nil && (path == os.DevNull || strings.Contains(name, fmt.Sprint(cmp.Or(job.Summary.ArrayId, id))) || strings.Contains(name, fmt.Sprint(id))):
				p.add(location{path: path}, to, job)
			case err == nil:
				p.leftOut = fmt.Errorf("job %d never said which files it opened, so read %s yourself if its node shares that folder", id, path)
			case ran:
				p.lacking = cmp.Or(p.lacking, fmt.Errorf("%s is not on this machine, so what job %d last wrote there, if anything, is only on its node", path, id))
			}
		}
		output := cmp.Or(piece.Script.Output, jobenv.UsualOutput(id, jobspec.PieceWord(pieces, i), len(pieces)))
		add(output, p.Stdout)
		add(cmp.Or(piece.Script.Error, output), p.Stderr)
	}
}

// lastHost returns the node on which a piece's script last started, if the history says.
func lastHost(history []*tuttiv1.Event, piece int) (host string) {
	var nodes string
	running := false
	for _, event := range history {
		switch {
		case jobspec.IsStart(event):
			nodes, running = strings.TrimPrefix(event.Text, "started on "), true
		case running && jobspec.IsRequeue(event):
			if running = false; piece < len(event.Nodes) {
				nodes = event.Nodes[piece]
			}
			sliced := hostlist.Naming(piece < len(event.Portions) && event.Portions[piece] != 0)
			host = append(jobenv.NodeNames(sliced.ForScript(nodes)), "")[0]
		}
	}
	return host
}

func (p *printer) add(at location, to io.Writer, whole *tuttiv1.Job) *file {
	job, f := whole.Summary, p.byPath[at]
	if f == nil {
		label := filepath.Base(at.path)
		if p.labels[label] {
			label = at.path
		}
		p.labels[label] = true
		f = &file{source: source{location: at}, label: label, to: to, foreign: job.User != p.me || at.partner != "", writers: map[uint64]bool{}}
		p.byPath[at], p.files = f, append(p.files, f)
	}
	f.settled, f.writers[job.Id] = false, true
	if jobspec.Finished(job.State) && !dying(whole) {
		delete(f.writers, job.Id)
	}
	return f
}

func (p *printer) close() {
	for _, f := range p.files {
		f.close()
	}
}

// copyAll returns only an error of writing. One of reading stays with its file.
func (p *printer) copyAll(last bool) error {
	for _, f := range p.files {
		if f.settled && f.err == nil {
			continue
		}
		f.settled = last || len(f.writers) == 0
		had := f.err
		if err := p.copy(f); err != nil {
			return err
		}
		if f.settled {
			f.close()
		}
		if f.err != nil && had == nil && !f.settled {
			p.Note(f.err.Error())
		}
	}
	return nil
}

// copy reads the tail again with what follows it, since a job that empties the file may write as much again before the next look.
func (p *printer) copy(f *file) error {
	for end := int64(math.MaxInt64); f.offset < end; {
		read, size, err := p.read(f, p.buffer[:], f.offset-int64(len(f.tail)))
		if f.err = err; err != nil {
			return nil //nolint:nilerr // It stays with the file.
		}
		data, same := bytes.CutPrefix(read, f.tail)
		if !same {
			f.offset, f.tail = 0, nil
			continue
		}
		if whole := bytes.LastIndexByte(data, '\n') + 1; p.several && (whole > 0 || len(read) < len(p.buffer) && !f.settled) {
			data = data[:whole]
		}
		if len(data) == 0 {
			return nil
		}
		end, f.offset = min(end, size), f.offset+int64(len(data))
		f.tail = append(f.tail, data[max(0, len(data)-tailBytes):]...)
		f.tail = f.tail[max(0, len(f.tail)-tailBytes):]
		if _, err := f.to.Write(p.show(f, data)); err != nil {
			return err
		}
	}
	return nil
}

// show puts the file's name before each line, if there is a choice of files.
func (p *printer) show(f *file, data []byte) (shown []byte) {
	if f.foreign && isTerminal(f.to) {
		lines := strings.Split(strings.ReplaceAll(string(data), "\t", "  "), "\n")
		for i, line := range lines {
			lines[i] = term.Escape(line)
		}
		data = []byte(strings.Join(lines, "\n"))
	}
	if !p.several {
		return data
	}
	label := term.Escape(f.label)
	for line := range bytes.Lines(data) {
		shown = fmt.Appendf(shown, "%s: %s\n", label, bytes.TrimSuffix(line, []byte("\n")))
	}
	return shown
}

func isTerminal(w io.Writer) bool {
	file, ok := w.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&fs.ModeCharDevice != 0
}

// trouble says what could not be printed.
func (p *printer) trouble() error {
	switch unread := slices.DeleteFunc(slices.Clone(p.files), func(f *file) bool { return f.err == nil }); {
	case len(unread) > 1:
		return fmt.Errorf("%w; nor could %d more files be read", unread[0].err, len(unread)-1)
	case len(unread) == 1:
		return unread[0].err
	case len(p.byPath) > 0, p.leftOut != nil:
		return errors.Join(p.leftOut, p.lacking)
	case p.requeued != 0:
		return fmt.Errorf("job %d has not run since it was requeued, and the files of its earlier run were not found", p.requeued)
	case p.latest == nil || queued(p.latest):
		return errors.New("there is no output yet, as nothing is running; --follow waits for it")
	default:
		return fmt.Errorf("job %d has opened no output file; `tutti show %[1]d` says whether it has a script, and how it went", p.latest.Id)
	}
}
