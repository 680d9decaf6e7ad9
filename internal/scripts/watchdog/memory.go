package watchdog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A memory is three files of a watchdog that are on no disk, and that its agent opens through /proc.
// So a full or stalled disk holds up no word between them. The folder is for when the watchdog is gone.
type memory struct {
	// wish is the wire.Wish of the latest report, for other goroutines.
	wish atomic.Int32
	// shown is set if latest has that report.
	shown atomic.Bool
	// latest is replaced whole with each report, and the agent adds orders to inbox.
	latest, inbox *os.File
	vitals        vitals

	// The lock guards the orders in so many of the inbox's bytes.
	reading sync.Mutex
	read    int64
	handed  []*wire.ToAgent
	// rostersRead counts the outdated too.
	rostersRead atomic.Int64
}

func inMemory() (*os.File, error) {
	fd, err := unix.MemfdCreate("tutti", unix.MFD_CLOEXEC)
	return os.NewFile(uintptr(fd), "memory"), os.NewSyscallError("memfd_create", err)
}

func (m *memory) open() (err error) {
	if m.latest, err = inMemory(); err == nil {
		m.inbox, err = inMemory()
	}
	if err == nil {
		m.vitals.file, err = inMemory()
	}
	return err
}

// A vitals has a few times, each at a place of its own. One without a file has none.
type vitals struct{ file *os.File }

// The watchdog writes the first, and its agent the others.
const (
	lastAlive = iota * 8
	scriptSeenRunning
	scriptSeenEnded
)

func (v vitals) set(place int64, t core.Time) {
	_, _ = v.file.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(t)), place) // It fails only if there is no file.
}

func (v vitals) get(place int64) core.Time {
	var data [8]byte
	_, _ = v.file.ReadAt(data[:], place) // One that was never set is zero.
	return core.Time(binary.NativeEndian.Uint64(data[:]))
}

// vitals returns the watchdog's, which outlast it once they have been opened.
func (w *handle) vitals() vitals {
	if w.ownVitals.Load() == nil {
		report := w.read()
		if file, err := openMemoryOf(report, report.Vitals, os.O_RDWR); err == nil && !w.ownVitals.CompareAndSwap(nil, file) {
			file.Close()
		}
	}
	return vitals{w.ownVitals.Load()}
}

// show makes a report the latest. If it cannot, there is none, and the agent goes by the folder.
func (m *memory) show(report *rows.WatchdogReport) {
	data, badReport := proto.Marshal(report)
	next, err := inMemory()
	if err == nil {
		defer next.Close()
		_, err = next.Write(data)
	}
	shown := cmp.Or(badReport, err) == nil && unix.Dup3(int(next.Fd()), int(m.latest.Fd()), unix.O_CLOEXEC) == nil
	if m.shown.Store(shown); !shown {
		_ = m.latest.Truncate(0) // That needs no room.
	}
}

// orders returns those that the agent has handed in, but for the outdated. The caller must not change them.
func (m *memory) orders() []*wire.ToAgent {
	m.reading.Lock()
	defer m.reading.Unlock()
	more, _ := io.ReadAll(io.NewSectionReader(m.inbox, m.read, math.MaxInt64-m.read)) // It fails only if there is no inbox.
	for from, in := m.read, bytes.NewReader(more); ; {
		order := &wire.ToAgent{}
		if (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(in, order) != nil {
			return m.handed
		}
		m.handed = append(slices.DeleteFunc(slices.Clone(m.handed), func(old *wire.ToAgent) bool { return outdates(order, old) }), order)
		if m.read = from + int64(len(more)-in.Len()); order.GetRoster() != nil {
			m.rostersRead.Add(1)
		}
		_ = unix.Fallocate(int(m.inbox.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, m.read) // That only frees memory.
	}
}

// outdates reports whether an order says all that an earlier one does.
func outdates(order, old *wire.ToAgent) bool {
	if signals := old.GetSignal().GetSignals(); signals != nil {
		return order.GetSignal().GetSignals().GetCount() >= signals.Count
	}
	roster, was := order.GetRoster(), old.GetRoster()
	return was != nil && was.Places == nil && len(roster.GetEndpoints()) > 0 && roster.Version >= was.Version
}

// rosters returns copies of those among them.
func (m *memory) rosters() (all []*wire.Roster) {
	for _, order := range m.orders() {
		if roster := order.GetRoster(); roster != nil {
			all = append(all, proto.CloneOf(roster))
		}
	}
	return all
}

// openMemoryOf opens one of those files of the watchdog that made a report.
func openMemoryOf(report *rows.WatchdogReport, fd int32, mode int) (*os.File, error) {
	alive := func() bool {
		p, err := statOf(int(report.Pid))
		return err == nil && p.start == report.PidStart
	}
	if fd == 0 || !alive() {
		return nil, os.ErrNotExist
	}
	file, err := os.OpenFile(fmt.Sprint("/proc/", report.Pid, "/fd/", fd), mode, 0)
	if err == nil && !alive() { // Its id may have gone to another process meanwhile.
		return nil, errors.Join(os.ErrNotExist, file.Close())
	}
	return file, err
}

// latestAfter returns the latest report of the watchdog that made one, or nil.
func latestAfter(report *rows.WatchdogReport) *rows.WatchdogReport {
	file, err := openMemoryOf(report, report.Latest, os.O_RDONLY)
	if err != nil {
		return nil
	}
	defer file.Close()
	latest := &rows.WatchdogReport{}
	if data, err := io.ReadAll(file); err != nil || proto.Unmarshal(data, latest) != nil || latest.State == nil {
		return nil
	}
	return latest
}

// handIn adds an order to the inbox of the watchdog that made a report.
func handIn(report *rows.WatchdogReport, order *wire.ToAgent) error {
	file, err := openMemoryOf(report, report.Inbox, os.O_WRONLY|os.O_APPEND)
	if err != nil {
		return err
	}
	// In one write, so that an agent that is killed leaves no half of it.
	var whole bytes.Buffer
	if _, err = protodelim.MarshalTo(&whole, order); err == nil {
		_, err = whole.WriteTo(file)
	}
	return errors.Join(err, file.Close())
}
