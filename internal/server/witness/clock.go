package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"tutti/internal/contract/core"
)

// BootTime returns the true time at which the monotonic clock of this boot read
// zero. The first process to ask takes it from the wall clock and leaves it in
// dir, so the wall clock may then be set wrong, even across a restart of the
// process, without moving any witness.
func BootTime(dir string, boot uint64, mono, wall func() core.Time) (core.Time, error) {
	draft, err := os.CreateTemp(dir, ".boot")
	if err != nil {
		return 0, err
	}
	defer os.Remove(draft.Name())
	_, err = fmt.Fprintln(draft, int64(MeasureBootTime(mono, wall)))
	if err := errors.Join(err, draft.Close()); err != nil {
		return 0, err
	}
	path := filepath.Join(dir, fmt.Sprintf("%016x.boot", boot))
	if err := os.Link(draft.Name(), path); err != nil && !errors.Is(err, fs.ErrExist) {
		return 0, err
	}
	return readBootTime(path)
}

// OnlyBootTime returns what BootTime left in a folder that only one boot has used.
func OnlyBootTime(dir string) (core.Time, error) {
	names, err := fs.Glob(os.DirFS(dir), "*.boot")
	if err != nil || len(names) != 1 {
		return 0, errors.Join(err, fmt.Errorf("%s has the times of %d boots, not one", dir, len(names)))
	}
	return readBootTime(filepath.Join(dir, names[0]))
}

func readBootTime(path string) (core.Time, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	at, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return core.Time(at), nil
}

// MeasureBootTime takes the latest of many readings, since a pause between the
// two clocks can only make one too early.
func MeasureBootTime(mono, wall func() core.Time) core.Time {
	latest := wall() - mono()
	for range 16 {
		latest = max(latest, wall()-mono())
	}
	return latest
}
