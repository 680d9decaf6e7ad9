package watchdog

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
	"tutti/internal/scripts/step"
	"tutti/internal/text/term"
)

const (
	// longestWords bounds what a node's reason has of a program's output.
	longestWords = 300
	// briefPrefix begins the name of a run that nothing takes up after a restart.
	briefPrefix = "brief-"
)

var (
	errStopped = errors.New("stopped before its end")
	colours    = regexp.MustCompile("\x1b\\[[0-9;]*[A-Za-z]")
)

// A programRun is one run of an admin's program, with a folder of its own. Its keeper has a lock on that
// for as long as it lives, so any later agent can take the run up.
type programRun struct {
	folder folder
	spec   *rows.ProgramSpec
}

func newProgramRun(dir string, program site.Program, env []string, args ...string) programRun {
	return programRun{folder(dir), &rows.ProgramSpec{Path: program.Path, Args: args, Env: env, Limit: int64(program.Limit)}}
}

// RunProgram runs an admin's program, with a new folder in dir for its record. It returns
// the program's last words, which are empty if it has succeeded.
func RunProgram(dir string, program site.Program, log *slog.Logger, env []string, args ...string) string {
	return RunProgramBy(0, dir, program, log, env, args...)
}

// RunProgramBy is RunProgram for one that must not start once [Now] has passed a time, unless that is zero.
func RunProgramBy(startBy core.Time, dir string, program site.Program, log *slog.Logger, env []string, args ...string) string {
	_ = os.MkdirAll(dir, 0o700) // What follows fails too.
	own, err := os.MkdirTemp(dir, briefPrefix)
	if err != nil {
		return lastWords(nil, fmt.Errorf("cannot write in %s: %w", dir, rootCause(err)))
	}
	defer os.RemoveAll(own) //nolint:errcheck // What is left is small.
	run := newProgramRun(own, program, env, args...)
	run.spec.StartBy = int64(startBy)
	return run.finish(log)
}

// finish runs the program, or waits for it if it has begun, and returns its last words. One
// that was cut off with its keeper or its machine begins again.
func (r programRun) finish(log *slog.Logger) string {
	report, err := r.report()
	return r.conclude(log, report, err)
}

// insist is finish for a program that must not be skipped. It waits for room on the disk, and outlasts a few lost keepers.
func (r programRun) insist(log *slog.Logger) string {
	const tries = 5
	report, err := r.report()
	for try := 1; err != nil && try < tries; try++ {
		log.Warn("a program could not be run to its end, and will be run again", "program", r.spec.Path, "cause", err)
		time.Sleep(time.Duration(try) * time.Second)
		for node := filepath.Dir(string(r.folder)); cmp.Or(os.MkdirAll(node, 0o700), checkFolder(node)) != nil; {
			time.Sleep(time.Second)
		}
		report, err = r.report()
	}
	return r.conclude(log, report, err)
}

// await returns the report of a run that an earlier agent began. That of one which was cut off is empty.
func (r programRun) await() *rows.ProgramReport {
	lock, err := r.lock()
	if err != nil {
		return &rows.ProgramReport{}
	}
	defer lock.Close()
	return r.lastReport()
}

func (r programRun) conclude(log *slog.Logger, report *rows.ProgramReport, err error) string {
	if err != nil {
		report = &rows.ProgramReport{Words: lastWords(nil, err)}
	}
	if report.Words != "" {
		log.Warn("a program has failed", "program", r.spec.Path, "words", report.Words, "output", string(report.Output))
	}
	return report.Words
}

func (r programRun) report() (*rows.ProgramReport, error) {
	lock, err := r.lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if report := r.lastReport(); report.Ended {
		return report, nil
	}
	if err := r.folder.write(specFile, r.spec, false); err != nil {
		return nil, fmt.Errorf("cannot write in %s: %w", r.folder, rootCause(err))
	}
	cmd := step.Self("watchdog", keepWord, string(r.folder))
	cmd.ExtraFiles, cmd.SysProcAttr = []*os.File{lock}, &syscall.SysProcAttr{Setsid: true}
	err = cmd.Run()
	if report := r.lastReport(); report.Ended {
		return report, nil
	}
	return nil, fmt.Errorf("the process that ran it ended without a word: %w", cmp.Or(err, errStopped))
}

// lock waits for any keeper to end.
func (r programRun) lock() (*os.File, error) {
	if err := os.Mkdir(string(r.folder), 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("cannot make %s: %w", r.folder, rootCause(err))
	}
	dir, err := os.Open(string(r.folder))
	if err != nil {
		return nil, err
	}
	for errors.Is(syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		time.Sleep(killRetry)
	}
	return dir, nil
}

// lastReport is for when no keeper lives. If the last one was killed, so is all that is left in its session.
func (r programRun) lastReport() *rows.ProgramReport {
	report := &rows.ProgramReport{}
	if r.folder.read(reportFile, report) != nil {
		return &rows.ProgramReport{}
	}
	boot, _ := bootID() // The agent could not have started without it.
	if _, err := statOf(int(report.Pid)); err != nil && !report.Ended && report.Boot == boot {
		left := sweep{member: func(p stat) bool { return p.session == int(report.Pid) && p.start >= report.PidStart }}
		for deadline := Now().Add(orphanPatience); !left.kill() && Now() < deadline; {
			time.Sleep(killRetry)
		}
	}
	return report
}

// discard waits for the run to end, if there is one, and removes its record.
func (r programRun) discard() {
	if !r.folder.has(".") {
		return
	}
	if lock, err := r.lock(); err == nil {
		r.lastReport()
		_ = r.folder.remove() // Then the next run cannot write there either.
		lock.Close()
	}
}

// abandon is discard, but has the program killed first. The record of one that has ended stays.
func (r programRun) abandon() {
	report := &rows.ProgramReport{}
	if r.folder.read(reportFile, report) != nil || !report.Ended {
		_ = os.Remove(r.folder.path(specFile)) // There may be no such run.
		r.discard()
	}
}

func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}

// lastWords is one line of plain text, with the last of a program's lines that fit and how it ended.
func lastWords(output []byte, end error) string {
	plain := strings.Map(func(r rune) rune {
		if r != '\n' && term.IsControl(r) {
			return ' '
		}
		return r
	}, strings.ToValidUTF8(colours.ReplaceAllString(string(output), ""), "?"))
	var words string
	for lines := strings.Split(plain, "\n"); len(lines) > 0; lines = lines[:len(lines)-1] {
		switch line := strings.Join(strings.Fields(lines[len(lines)-1]), " "); {
		case line == "":
		case words == "":
			words = strings.ToValidUTF8(line[max(0, len(line)-longestWords):], "")
		case len(line)+len(words) < longestWords:
			words = line + " | " + words
		default:
			lines = lines[:1]
		}
	}
	cause := strings.ToValidUTF8(end.Error(), "?")
	if words == "" {
		return cause
	}
	return words + " (" + cause + ")"
}
