package watchdog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A folder is all that an agent and one watchdog share, so either can be
// replaced without the other. Only the agent's user can enter it.
type folder string

const (
	// specFile is written once, before the watchdog starts.
	specFile = "charge"
	// reportFile is replaced by the watchdog at each change.
	reportFile = "account"
	// rosterFile is written by the agent, once the script's other shares have started.
	rosterFile = "roster"
	// placesFile is written by the agent, with where the job's pieces are.
	placesFile = "places"
	// swapFile is written by the agent if some of the script's other nodes have been replaced.
	swapFile = "swap"
	// stoppedFile says that the script was stopped on purpose, while its agent was down.
	stoppedFile = "stopped"
	// requestsPipe is a FIFO that carries requests to the watchdog.
	requestsPipe = "wishes"
	// bellPipe is a FIFO that only the watchdog writes. A byte says that the
	// report has changed, and the end of the file that the watchdog is gone.
	bellPipe = "bell"

	formatVersion = 2
)

var errDamaged = errors.New("damaged")

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) create(spec *rows.WatchdogSpec) error {
	if err := os.Mkdir(string(f), 0o700); err != nil {
		return err
	}
	for _, name := range []string{requestsPipe, bellPipe} {
		if err := unix.Mkfifo(f.path(name), 0o600); err != nil {
			return &os.PathError{Op: "mkfifo", Path: f.path(name), Err: err}
		}
	}
	if err := (debtRecord{f}).create(farPieces(spec.Order)); err != nil {
		return err
	}
	// The launch waits for each flush, and only the spec's own need an order.
	listed := make(chan error, 1)
	go func() { listed <- syncPath(filepath.Dir(string(f))) }()
	return cmp.Or(f.write(specFile, spec, true), <-listed)
}

// remove outlasts a watchdog that is still writing there.
func (f folder) remove() error {
	const tries = 10_000
	err := os.RemoveAll(string(f))
	for i := 1; i < tries && errors.Is(err, unix.ENOTEMPTY); i++ {
		err = os.RemoveAll(string(f))
	}
	return err
}

var errNewer = errors.New("a later version has run a script here")

func (f folder) spec() (*rows.WatchdogSpec, error) {
	spec := &rows.WatchdogSpec{}
	switch err := f.read(specFile, spec); {
	case err != nil:
		return nil, err
	case spec.Version > formatVersion:
		return nil, fmt.Errorf("%w: %s has format %d, and this program reads format %d", errNewer, f.path(specFile), spec.Version, formatVersion)
	case spec.Order == nil || spec.Scratch == "": // A file that is cut between two fields still parses.
		return nil, fmt.Errorf("%s is %w", f.path(specFile), errDamaged)
	}
	return spec, nil
}

// report returns what the watchdog last said. Only a word with an outcome is synced, so
// a report that cannot be read is one of a script that was not seen to end.
func (f folder) report(share uint64) *rows.WatchdogReport {
	report := &rows.WatchdogReport{}
	if err := f.read(reportFile, report); err != nil || report.State == nil {
		return &rows.WatchdogReport{State: &wire.ShareState{Share: share, Phase: wire.ShareState_PHASE_WAITING}}
	}
	return report
}

func (f folder) read(name string, m proto.Message) error {
	data, err := os.ReadFile(f.path(name))
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(data, m); err != nil {
		return fmt.Errorf("%s is %w: %w", f.path(name), errDamaged, err)
	}
	return nil
}

// write replaces a file in one step.
func (f folder) write(name string, m proto.Message, durable bool) error {
	data, err := proto.Marshal(m)
	if err != nil {
		return err
	}
	draft := f.path(name + ".new")
	if err := os.WriteFile(draft, data, 0o600); err != nil {
		return err
	}
	if !durable {
		return os.Rename(draft, f.path(name))
	}
	if err := syncPath(draft); err != nil {
		return err
	}
	return cmp.Or(os.Rename(draft, f.path(name)), syncPath(string(f)))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(file.Sync(), file.Close())
}
