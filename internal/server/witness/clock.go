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
	_, err = fmt.Fprintln(draft, int64(measureBootTime(mono, wall)))
	if err := errors.Join(err, draft.Close()); err != nil {
		return 0, err
	}
	path := filepath.Join(dir, fmt.Sprintf("%016x.boot", boot))
	if err := os.Link(draft.Name(), path); err != nil && !errors.Is(err, fs.ErrExist) {
		return 0, err
	}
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

// measureBootTime takes the latest of many readings, since a pause between the
// two clocks can only make one too early.
func measureBootTime(mono, wall func() core.Time) core.Time {
	latest := wall() - mono()
	for range 16 {
		latest = max(latest, wall()-mono())
	}
	return latest
}
