package once

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"
)

// A Note is a file in the user's cache that stands for a try with no answer yet. It is written
// before the try is sent, so it outlives a command that is killed.
//
// Its name is SUBJECT.KEY.HOST while a command on that host has it locked, or has died. One that ended
// with no answer leaves SUBJECT.KEY., which any host may take. Locks are not trusted between hosts.
type Note struct {
	// Key is a random one, or that of the earlier try if Earlier is set.
	Key     string
	Earlier bool
	// Old is set if that try was so long ago that an equal command may be meant as a new job.
	Old bool
	// Stage is kept as the file's length.
	Stage Stage
	// stem is the path less the host, and is empty if the user has no cache.
	stem, host string
	file       *os.File
}

// A Stage is how much a note's commands have told their user.
type Stage int64

const (
	// Silent commands have said nothing of a job.
	Silent Stage = iota
	// Warned ones have named it, but only as they failed.
	Warned
	// Announced ones may have given it as their own.
	Announced
)

// Reach puts the note at a stage, and starts its hour anew.
func (n *Note) Reach(stage Stage) {
	if n.Stage = stage; n.file != nil {
		// It needs no room on the disk. If it fails all the same, the command has nothing better to do than go on.
		_ = n.file.Truncate(int64(n.Stage))
		_ = os.Chtimes(n.stem+n.host, time.Time{}, time.Now())
	}
}

// Take returns a note of an earlier try on some subject, if no other command has it, or else a new one.
func Take(subject ...string) *Note {
	if n := Earlier(subject...); n != nil {
		return n
	}
	return New(subject...)
}

// Earlier is Take, but returns nil in place of a new note.
func Earlier(subject ...string) *Note {
	n := &Note{host: hostMark()}
	dir, prefix, err := placeOf(subject)
	if err != nil || n.host == "" {
		return nil
	}
	entries, _ := os.ReadDir(dir) // There may be no such folder yet.
	for _, entry := range entries {
		rest, concerned := strings.CutPrefix(entry.Name(), prefix)
		key, on, _ := strings.Cut(rest, ".")
		n.stem = filepath.Join(dir, prefix+key+".")
		if !concerned || on != "" && on != n.host {
			continue
		}
		if info, err := entry.Info(); err == nil && n.claim(filepath.Join(dir, entry.Name()), 0) {
			n.Key, n.Earlier, n.Old, n.Stage = key, true, time.Since(info.ModTime()) > time.Hour, Stage(info.Size())
			return n
		}
	}
	return nil
}

// New returns a note with a key of its own.
func New(subject ...string) *Note {
	n := &Note{Key: rand.Text(), host: hostMark()}
	dir, prefix, err := placeOf(subject)
	if err != nil || n.host == "" {
		return n
	}
	// It is locked under a name that nobody looks for, or an equal command could take it for an earlier try's.
	n.stem = filepath.Join(dir, prefix+n.Key+".")
	if draft := filepath.Join(dir, n.Key); os.MkdirAll(dir, 0o700) == nil && !n.claim(draft, os.O_CREATE) {
		_ = os.Remove(draft) // Leave tries again, and says if it fails.
	}
	return n
}

// Outwait is for commands that have a note for less than some lifetime. It waits for those that
// other hosts have on a subject to go. One that stays is of a command that was killed, and is left for any host.
// It calls waiting at each pause.
func Outwait(lifetime time.Duration, waiting func(), subject ...string) {
	dir, prefix, err := placeOf(subject)
	if err != nil {
		return
	}
	entries, _ := os.ReadDir(dir) // There may be no such folder yet.
	until := time.Now().Add(lifetime)
	for _, entry := range entries {
		rest, concerned := strings.CutPrefix(entry.Name(), prefix)
		key, on, _ := strings.Cut(rest, ".")
		if !concerned || on == "" || on == hostMark() {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		for _, err := os.Stat(path); err == nil && time.Now().Before(until); _, err = os.Stat(path) {
			waiting()
			time.Sleep(20 * time.Millisecond)
		}
		_ = os.Rename(path, filepath.Join(dir, prefix+key+".")) // It fails if the note has gone.
	}
}

// hostMark stands for this host in a note's name, and is empty if it has no name.
func hostMark() string {
	host, err := os.Hostname()
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte(host)))
}

// placeOf returns the folder of notes, and how the names of those on a subject begin.
func placeOf(subject []string) (dir, prefix string, _ error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "tutti", "unanswered"), fmt.Sprintf("%.16x.", sha256.Sum256(fmt.Appendf(nil, "%q", subject))), err
}

// claim locks a file and makes it the note's. The renaming fails if its last holder has removed it meanwhile.
func (n *Note) claim(path string, flag int) bool {
	file, err := os.OpenFile(path, os.O_RDWR|flag, 0o600)
	if err != nil {
		return false
	}
	// Where there are no locks, a note that was left for any host goes to whoever renames it first.
	left := strings.HasSuffix(path, ".")
	switch locked := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
	case locked == nil && os.Rename(path, n.stem+n.host) == nil:
		n.file = file
		return true
	case locked != nil && left && !errors.Is(locked, syscall.EWOULDBLOCK):
		file.Close()
		return os.Remove(path) == nil
	}
	file.Close()
	return false
}

// Lost reports whether another host has taken this command for dead, so that a command there may have its key.
func (n *Note) Lost() bool {
	_, err := os.Stat(n.stem + n.host)
	return n.file != nil && errors.Is(err, os.ErrNotExist)
}

// Drop ends the note, once the outcome is known.
func (n *Note) Drop() {
	if n.file != nil {
		// Another host may have taken this command for dead. Nothing else can be done about a failure.
		_, _ = os.Remove(n.stem+n.host), os.Remove(n.stem)
		n.file.Close()
	}
}

// Leave keeps the note for a later command.
func (n *Note) Leave() error {
	switch {
	case n.stem == "":
		return errors.ErrUnsupported
	case n.file == nil:
		return os.WriteFile(n.stem, make([]byte, n.Stage), 0o600)
	}
	defer n.file.Close()
	return os.Rename(n.stem+n.host, n.stem)
}

// CanKeep returns an error if the user's cache takes no notes, so that an earlier try may have left none.
func CanKeep() error {
	const writable = 2
	dir, _, err := placeOf(nil)
	if err != nil {
		return err
	}
	return os.NewSyscallError(dir, syscall.Access(dir, writable))
}
