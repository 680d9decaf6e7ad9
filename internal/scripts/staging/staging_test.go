package staging

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tutti/internal/contract/wire"
)

// A rig has the two ends of a transfer, joined by pipes that count what the sender writes.
type rig struct {
	t        *testing.T
	from, to End
	sent     atomic.Int64
	// at, if it is set, is called once the sender has written after bytes more.
	after int64
	at    func(cut func())
	// before, if it is set, is called before each of the sender's writes, one at a time.
	before func()
	mu     sync.Mutex
}

func newRig(t *testing.T, paths ...string) *rig {
	end := func(sends bool) End {
		order := &wire.CopyOrder{Token: "secret", Id: 7, Sends: sends, Home: sends, Paths: paths}
		if !sends {
			order.Partner = 1
		}
		return End{Order: order, Dir: t.TempDir(), Umask: 0o022, Progress: func(*wire.CopyReport) {}}
	}
	r := &rig{t: t, from: end(true), to: end(false)}
	r.to.Dir = filepath.Join(r.to.Dir, "not", "yet")
	return r
}

// comingHome makes it a stage_out.
func (r *rig) comingHome() *rig {
	for _, order := range []*wire.CopyOrder{r.from.Order, r.to.Order} {
		order.Results, order.Home, order.Partner = true, !order.Sends, 1-order.Partner
	}
	must(r.t, os.MkdirAll(r.to.Dir, 0o755))
	return r
}

func TestAFolderOfSubmissionThatCannotBeSeenIsNeverMade(t *testing.T) {
	before, after := newRig(t), newRig(t, "a").comingHome()
	write(t, after.from.Dir, "a", 1, 0o644)
	must(t, os.Remove(before.from.Dir), os.Remove(after.to.Dir))
	before.fail("cannot see the folder of submission")
	after.fail("cannot see the folder of submission")
}

func TestAReceiverThatWasPausedTouchesNoFileThatAnotherHasFinished(t *testing.T) {
	const size = 128 * blockSize
	r := newRig(t, "a")
	write(t, r.from.Dir, "a", size, 0o644)
	// These stand for a receiver that is paused just before a write, and just before it names the file.
	var paused *os.File
	r.after, r.at = size*3/4, func(cut func()) {
		var err error
		paused, err = os.OpenFile(r.partial(), os.O_WRONLY, 0)
		must(t, err)
		cut()
	}
	r.try()
	defer paused.Close()
	must(t, os.Rename(r.partial(), paused.Name()))
	r.at = nil
	if r.succeed(); r.sent.Load() > size*3/2 {
		t.Errorf("%d bytes were sent for %d", r.sent.Load(), size)
	}
	must(t, os.WriteFile(r.to.Dir+"/a", []byte("newer"), 0o644))
	_, _ = paused.WriteAt([]byte("older"), 0)
	_ = os.Rename(paused.Name(), r.to.Dir+"/a")
	if data, err := os.ReadFile(r.to.Dir + "/a"); string(data) != "newer" {
		t.Errorf("the file has %.9q, and gives %v", data, err)
	}
}

// partial returns the receiver's only one.
func (r *rig) partial() string {
	partials, _ := filepath.Glob(r.to.Dir + "/.tutti-*")
	if len(partials) != 1 {
		r.t.Fatalf("the partial files are %v", partials)
	}
	return partials[0]
}

// A receiver whose clock has stood still cannot tell that it has heard nothing for long.
func TestAReceiverNamesNothingOnceItsSenderHasLeftTheTry(t *testing.T) {
	r := newRig(t, "results").comingHome()
	write(t, r.to.Dir, "results/file", 5, 0o644)
	write(t, r.to.Dir, "results/link", 5, 0o644)
	before := describe(t, r.to.Dir)
	report := r.against(func(_ context.Context, raw []net.Conn) {
		conns, err := greetAll(raw, r.from.Order)
		must(t, err, conns[0].send(nowhere), conns[0].send(&wire.CopyFrame{Listed: true, Entries: []*wire.CopyFrame_Entry{
			{Mode: uint32(fs.ModeDir | 0o755)}, {Name: []byte("file"), Mode: 0o644}, {Name: []byte("link"), Mode: uint32(fs.ModeSymlink), Target: []byte("file")},
		}}))
		time.Sleep(3 * silence)
		for _, conn := range raw {
			conn.Close()
		}
	})
	after := describe(t, r.to.Dir)
	if maps.DeleteFunc(after, func(name, _ string) bool { return isPartial(filepath.Base(name)) }); report.Finished || !maps.Equal(before, after) {
		t.Errorf("the copy came to %v, and left %v", report, after)
	}
}

// nowhere is the first word of a sender that has one named path, and shares no folder.
var nowhere = &wire.CopyFrame{Places: &wire.CopyFrame_Places{Inodes: make([]uint64, 2)}}

type countedConn struct {
	net.Conn
	before func()
	count  func(int)
}

func (c countedConn) Write(data []byte) (int, error) {
	c.before()
	n, err := c.Conn.Write(data)
	c.count(n)
	return n, err
}

// bufferedPipe is a pipe whose writes do not wait for a reader at once, as those of a handshake must not.
func bufferedPipe() (a, b net.Conn) {
	a, nearA := net.Pipe()
	b, nearB := net.Pipe()
	relay := func(to, from net.Conn) {
		defer to.Close()
		chunks := make(chan []byte, 4)
		go func() {
			defer close(chunks)
			for {
				chunk := make([]byte, 16<<10)
				n, err := from.Read(chunk)
				if err != nil {
					return
				}
				chunks <- chunk[:n]
			}
		}()
		for chunk := range chunks {
			if _, err := to.Write(chunk); err != nil {
				from.Close()
			}
		}
	}
	go relay(nearA, nearB)
	go relay(nearB, nearA)
	return a, b
}

// against makes one try between the receiver and some sender, in virtual time. It returns the receiver's report.
func (r *rig) against(sender func(context.Context, []net.Conn)) (report *wire.CopyReport) {
	synctest.Test(r.t, func(t *testing.T) {
		ctx, cut := context.WithCancel(t.Context())
		defer cut()
		var near, far []net.Conn
		mark, reached := r.sent.Load()+r.after, sync.OnceFunc(func() { r.at(cut) })
		for range Connections {
			a, b := bufferedPipe()
			near, far = append(near, countedConn{a, r.beforeWrite, func(n int) {
				if r.sent.Add(int64(n)) >= mark && r.at != nil {
					reached()
				}
			}}), append(far, b)
		}
		var ends sync.WaitGroup
		ends.Go(func() { sender(ctx, near) })
		report = r.to.Run(t.Context(), far)
		ends.Wait()
	})
	return report
}

func (r *rig) beforeWrite() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.before != nil {
		r.before()
	}
}

// try also checks that an end which has a verdict has the other's.
func (r *rig) try() *wire.CopyReport {
	var senders *wire.CopyReport
	report := r.against(func(ctx context.Context, conns []net.Conn) { senders = r.from.Run(ctx, conns) })
	if r.at == nil && (senders.Finished != report.Finished || senders.Trouble != report.Trouble) {
		r.t.Errorf("the sender says %v, and the receiver %v", senders, report)
	}
	return report
}

func (r *rig) succeed() {
	r.t.Helper()
	if report := r.try(); !report.Finished || report.Trouble+report.Changed != "" || report.Done != report.Bytes {
		r.t.Fatalf("the copy came to %v", report)
	}
	if want, got := describe(r.t, r.from.Dir), describe(r.t, r.to.Dir); !maps.Equal(want, got) {
		r.t.Fatalf("the sender has %v, and the receiver %v", want, got)
	}
}

func (r *rig) fail(words string) {
	r.t.Helper()
	if report := r.try(); !report.Finished || !strings.Contains(report.Trouble, words) {
		r.t.Fatalf("the copy came to %v, which lacks %q", report, words)
	}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}

func write(t *testing.T, dir, name string, size int, mode fs.FileMode) {
	t.Helper()
	data, path := make([]byte, size), filepath.Join(dir, name)
	_, err := rand.NewChaCha8(sha256.Sum256([]byte(name))).Read(data)
	must(t, err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, data, mode), os.Chmod(path, mode))
}

// describe gives the mode and the contents of all that is in a folder.
func describe(t *testing.T, dir string) map[string]string {
	all := map[string]string{}
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && strings.HasPrefix(info.Name(), ledgerPrefix) {
			return filepath.SkipDir
		} else if err == nil && path != dir {
			target, _ := os.Readlink(path)
			var data []byte
			if info.Mode().IsRegular() {
				data, err = os.ReadFile(path)
				target = fmt.Sprintf("%v %.8x", info.Mode(), sha256.Sum256(data))
			}
			all[path[len(dir)+1:]] = fmt.Sprint(info.Mode().Type(), target)
		}
		return err
	}))
	return all
}

func TestATreeArrivesAsItIs(t *testing.T) {
	r := newRig(t, "data", "deep/down/model.bin")
	for i, size := range []int{0, 1, blockSize - 1, blockSize, blockSize + 1, 9*blockSize + 5} {
		write(t, r.from.Dir, fmt.Sprint("data/sizes/", i), size, 0o644)
	}
	for i := range 600 {
		write(t, r.from.Dir, fmt.Sprintf("data/many/%d/%d", i%7, i), i, 0o600)
	}
	write(t, r.from.Dir, "data/run me\n\xff.sh", 10, 0o755)
	write(t, r.from.Dir, "deep/down/model.bin", 3*blockSize, 0o444)
	must(t, os.Mkdir(r.from.Dir+"/data/empty", 0o755), os.Symlink("../sizes/1", r.from.Dir+"/data/many/link"))
	r.succeed()
}

func TestAFileThatIsThereAlreadyGetsItsTimeAndMode(t *testing.T) {
	r, then := newRig(t, "data"), time.Unix(1e9, 0)
	write(t, r.from.Dir, "data/a", 9, 0o755)
	write(t, r.to.Dir, "data/a", 9, 0o644)
	must(t, os.Chtimes(r.from.Dir+"/data/a", then, then), os.Symlink("./later", r.from.Dir+"/data/link"))
	report := r.try()
	info, err := os.Stat(r.to.Dir + "/data/a")
	target, _ := os.Readlink(r.to.Dir + "/data/link")
	if must(t, err); report.Trouble != "" || !info.ModTime().Equal(then) || info.Mode() != 0o755 || target != "later" {
		t.Error(report, info.ModTime(), info.Mode(), target)
	}
}

func TestAFileThatIsLargerThanTheWindowArrives(t *testing.T) {
	r := newRig(t, "a")
	write(t, r.from.Dir, "a", usualWindow+blocksInWant*blockSize+5, 0o644)
	r.succeed()
}

func TestOnlyTheBlocksThatDifferCrossAgain(t *testing.T) {
	r := newRig(t, "a")
	write(t, r.from.Dir, "a", 40*blockSize, 0o644)
	r.succeed()
	// The size and the time stay, so only a hash can tell.
	before, err := os.Stat(r.from.Dir + "/a")
	file, failure := os.OpenFile(r.from.Dir+"/a", os.O_WRONLY, 0)
	must(t, err, failure)
	_, err = file.WriteAt([]byte("changed"), 17*blockSize)
	must(t, err, file.Close(), os.Chtimes(file.Name(), before.ModTime(), before.ModTime()))
	r.to.Order.Id++
	for _, place := range []string{"the same folder", "another"} {
		r.sent.Store(0)
		if r.succeed(); r.sent.Load() > 2*blockSize {
			t.Errorf("%d bytes were sent to %s", r.sent.Load(), place)
		}
		r.to.Order.Earlier, r.to.Dir = []string{"/no/such", r.to.Dir}, t.TempDir()
	}
}

func TestACopyThatIsCutAgainAndAgainShowsOnlyWholeFilesAndSendsLittleMore(t *testing.T) {
	const size = 256 * blockSize
	r := newRig(t, "data")
	write(t, r.from.Dir, "data/large", size/2, 0o444)
	for i := range 128 {
		write(t, r.from.Dir, fmt.Sprint("data/small", i), size/256, 0o644)
	}
	want := describe(t, r.from.Dir)
	r.after, r.at = size/4, func(cut func()) { cut() }
	for range 3 {
		if report := r.try(); report.Finished {
			t.Fatalf("a try that was cut came to %v", report)
		}
		for name, got := range describe(t, r.to.Dir) {
			if !isPartial(filepath.Base(name)) && got != want[name] {
				t.Errorf("%s is there, and is not whole", name)
			}
		}
	}
	r.at = nil
	if r.succeed(); r.sent.Load() > size*5/4 {
		t.Errorf("%d bytes were sent for %d", r.sent.Load(), size)
	}
}

func TestADamagedPartialFileIsMended(t *testing.T) {
	r := newRig(t, "a")
	write(t, r.from.Dir, "a", 64*blockSize, 0o644)
	r.after, r.at = 48*blockSize, func(cut func()) { cut() }
	r.try()
	must(t, os.WriteFile(r.partial(), bytes.Repeat([]byte("x"), 9*blockSize+3), 0o600))
	r.at = nil
	r.succeed()
}

func TestTidyRemovesOnlyItsOwnPartialFiles(t *testing.T) {
	r := newRig(t, "a")
	write(t, r.from.Dir, "a", 64*blockSize, 0o644)
	write(t, r.to.Dir, ".tutti-0000000000000008-ab.part", 1, 0o644)
	r.after, r.at = 48*blockSize, func(cut func()) { cut() }
	r.try()
	before := len(describe(t, r.to.Dir))
	if r.to.Tidy(); before != 2 || len(describe(t, r.to.Dir)) != 1 || describe(t, r.to.Dir)[".tutti-0000000000000008-ab.part"] == "" {
		t.Errorf("of %d files, these are left: %v", before, describe(t, r.to.Dir))
	}
}

func TestAFileThatChangesAsItIsReadDoesNotAppear(t *testing.T) {
	r := newRig(t, "a")
	write(t, r.from.Dir, "a", 128*blockSize, 0o644)
	r.after, r.at = blockSize, func(func()) { must(t, os.Truncate(r.from.Dir+"/a", 129*blockSize)) }
	if report := r.try(); report.Changed != "a" || len(describe(t, r.to.Dir)) != 0 {
		t.Fatalf("the copy came to %v, and left %v", report, describe(t, r.to.Dir))
	}
	r.at = nil
	r.succeed()
}

func TestNothingCrossesWithinOneFolder(t *testing.T) {
	r := newRig(t, ".")
	write(t, r.from.Dir, "a", 8*blockSize, 0o666)
	must(t, os.Symlink(r.from.Dir+"/a", r.from.Dir+"/absolute"))
	r.to.Dir = r.from.Dir
	before := describe(t, r.from.Dir)
	if r.succeed(); r.sent.Load() > blockSize/4 || !maps.Equal(before, describe(t, r.from.Dir)) {
		t.Errorf("%d bytes were sent, and the folder has %v", r.sent.Load(), describe(t, r.from.Dir))
	}
}

func TestInputsThatCannotBeCopiedAreNamed(t *testing.T) {
	for words, arrange := range map[string]func(r *rig) error{
		`cannot read "data" in the folder of submission: no such file`: func(r *rig) error { return os.RemoveAll(r.from.Dir + "/data") },
		`"data/out" in the folder of submission: it is a link that`:    func(r *rig) error { return os.Symlink("../..", r.from.Dir+"/data/out") },
		`"data/pipe" in the folder of submission: it is not a file`:    func(r *rig) error { return syscall.Mkfifo(r.from.Dir+"/data/pipe", 0o600) },
		"its 2K are more than the 1K":                                  func(r *rig) error { r.to.Order.Limit = 1024; return nil },
		"cannot make the piece's working folder: not a directory":      func(r *rig) error { r.to.Dir = r.from.Dir + "/data/a/b"; return nil },
		"no such account": func(r *rig) error { r.to.Trouble = fmt.Errorf("no such account"); return nil },
		`cannot write "data/huge" in the piece's working folder: no space left`: func(r *rig) error {
			var disk syscall.Statfs_t
			write(t, r.from.Dir, "data/huge", 0, 0o644)
			must(t, syscall.Statfs(r.from.Dir, &disk))
			return os.Truncate(r.from.Dir+"/data/huge", int64(disk.Blocks)*disk.Frsize+1<<30)
		},
		"it is a link that leads out of the working folder": func(r *rig) error {
			r.to.Dir = t.TempDir()
			return os.Symlink(t.TempDir(), r.to.Dir+"/data")
		},
	} {
		r := newRig(t, "data")
		write(t, r.from.Dir, "data/a", 2048, 0o644)
		must(t, arrange(r))
		r.fail(words)
	}
}

func TestTheResultsThatThereAreComeHome(t *testing.T) {
	r := newRig(t, "missing", "results", "secret").comingHome()
	outside := t.TempDir()
	write(t, outside, "key", 9, 0o644)
	write(t, r.from.Dir, "results/a", 9, 0o755)
	must(t, os.Symlink(outside, r.from.Dir+"/results/out"), os.Symlink(outside+"/key", r.from.Dir+"/secret"), os.Symlink(r.from.Dir+"/results/a", r.from.Dir+"/results/latest"))
	report, got := r.try(), describe(t, r.to.Dir)
	if !strings.Contains(report.Trouble, `"results/out"`) || !strings.HasSuffix(report.Trouble, "(and 2 more)") || report.Missing {
		t.Errorf("the copy came to %v", report)
	}
	if len(got) != 3 || got["results/a"] != describe(t, r.from.Dir)["results/a"] || !strings.HasSuffix(got["results/latest"], "-a") {
		t.Errorf("home has %v", got)
	}
}

func TestAFaultySenderWritesNothingOutsideTheNamedPath(t *testing.T) {
	entry := func(name string, mode fs.FileMode, target string) *wire.CopyFrame_Entry {
		return &wire.CopyFrame_Entry{Name: []byte(name), Mode: uint32(mode | 0o755), Target: []byte(target)}
	}
	top := entry("", fs.ModeDir, "")
	for i, entries := range [][]*wire.CopyFrame_Entry{
		{top, entry("../x", 0, "")},
		{top, entry("..", fs.ModeDir, ""), entry("../x", 0, "")},
		{top, entry("/x", 0, "")},
		{top, entry("a", fs.ModeSymlink, ".."), entry("a/x", 0, "")},
		{top, entry("a", fs.ModeSymlink, "/etc")},
		{top, entry("a", fs.ModeSymlink, "."), entry("a/b", fs.ModeSymlink, "..")},
		{top, entry("a", fs.ModeSymlink, "."), entry("b", fs.ModeSymlink, "a/..")},
		{top, entry("a", fs.ModeSymlink, "."), entry("a", fs.ModeDir, ""), entry("a/b", fs.ModeSymlink, "..")},
		{top, entry("a", fs.ModeDevice, "")},
		{entry("", fs.ModeSymlink, "x")},
		{entry("", 0, ""), entry("x", 0, "")},
		{{Path: 1}},
	} {
		r := newRig(t, "results").comingHome()
		r.to.Dir = t.TempDir()
		report := r.against(func(_ context.Context, raw []net.Conn) {
			conns, err := greetAll(raw, r.from.Order)
			if err == nil {
				err = errors.Join(conns[0].send(nowhere), conns[0].send(&wire.CopyFrame{Entries: entries, Listed: true}))
			}
			for frame := (&wire.CopyFrame{}); err == nil && !frame.Report.GetFinished(); {
				if frame, err = conns[0].receive(); frame.GetRoll() != nil {
					err = conns[0].send(&wire.CopyFrame{Roll: &wire.CopyFrame_Roll{}})
				}
			}
			for _, conn := range raw {
				conn.Close()
			}
		})
		for name := range describe(t, r.to.Dir) {
			resolved, _ := filepath.EvalSymlinks(filepath.Join(r.to.Dir, name))
			if !strings.HasPrefix(resolved, r.to.Dir+"/results") {
				t.Errorf("list %d made %s, which is %s", i, name, resolved)
			}
		}
		if report.Trouble == "" {
			t.Errorf("list %d came to %v", i, report)
		}
	}
}

func TestAnEndWithAnotherTokenIsToldNothing(t *testing.T) {
	r := newRig(t, "a")
	write(t, r.from.Dir, "a", 1, 0o644)
	r.to.Order.Token = "guess"
	if report := r.try(); report.Finished || report.Bytes != 0 {
		t.Errorf("the copy came to %v", report)
	}
}
