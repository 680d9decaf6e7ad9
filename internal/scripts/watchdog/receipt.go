package watchdog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/watch"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/step"
)

// A job whose machine stays silent runs again. So if a script has exited with 0 and no scheduler has saved that, its
// watchdog leaves a receipt in the working folder, where another machine can look. The agent removes it once the end
// is saved. Each of those is done by a clerk: a process with only the owner's rights, which a hung file system may keep.
const (
	// clerkWord makes the watchdog verb a clerk. One of the other words follows, and the receipt is its input.
	clerkWord  = "receipt"
	leaveWord  = "leave"
	findWord   = "find"
	removeWord = "remove"
	// receiptFile is the watchdog's copy.
	receiptFile = "receipt"

	clerkPatience  = 20 * time.Second
	longestReceipt = 16 << 10
)

// leaveReceipt follows the end, and does not wait for the machine's own disk, which may be full, hung or dead. Tidied is
// closed once the end is on that disk. The agent removes that record once a scheduler has saved the end.
func (w *watchdog) leaveReceipt(tidied <-chan struct{}) error {
	receipt := w.rules.Receipt()
	if receipt == nil {
		return nil
	}
	due := core.Time(w.state.Ended).Add(watch.ReceiptAfter)
	select {
	case <-tidied:
		_ = syscall.Close(inherited) // The agent passes the end on as its bell closes, or soon anyway.
	case <-time.After(watch.ReceiptAfter):
	}
	for Now() < due && !w.folder.isForgotten() {
		time.Sleep(killRetry)
	}
	if w.folder.isForgotten() {
		return nil
	}
	w.earlyReceipt.Wait()
	receipt.Exit.Undelivered = debtRecord{w.folder}.marked(farPieces(w.order))
	w.folder.awaitClerk(Now().Add(clerkPatience)) // An earlier receipt says less, and must not replace this one.
	if !w.copyReceipt(receipt) {
		return w.leaveUncopied(receipt)
	}
	return w.leaveCopy()
}

// LeaveReceipt implements watch.Kernel. If it fails, the one that follows the end still may not.
func (w *watchdog) LeaveReceipt(receipt *wire.Receipt) {
	w.earlyReceipt.Go(func() {
		receipt.Exit.Undelivered = debtRecord{w.folder}.marked(farPieces(w.order))
		if w.copyReceipt(receipt) {
			_ = w.leaveCopy()
		} else {
			_ = w.sendUncopied(receipt)
		}
	})
}

// copyReceipt reports whether the watchdog's folder has soon taken a copy.
func (w *watchdog) copyReceipt(receipt *wire.Receipt) bool {
	copied := make(chan bool, 1)
	go func() { copied <- w.folder.write(receiptFile, receipt, false) == nil }()
	select {
	case ok := <-copied:
		return ok
	case <-time.After(longestNap):
		return false
	}
}

// isForgotten is false if the disk cannot say.
func (f folder) isForgotten() bool {
	_, err := os.Lstat(f.path(specFile))
	return errors.Is(err, fs.ErrNotExist)
}

// leaveCopy has a clerk leave the receipt that is in the watchdog's folder.
func (w *watchdog) leaveCopy() error {
	input, err := os.Open(w.folder.path(receiptFile))
	if err != nil {
		return err
	}
	defer input.Close()
	if err := syscall.Flock(int(input.Fd()), syscall.LOCK_EX); err != nil { // The clerk keeps it.
		return err
	}
	return w.sendClerk(input)
}

func (w *watchdog) sendUncopied(receipt *wire.Receipt) error {
	data, dataErr := proto.Marshal(receipt)
	input, inputErr := inMemory()
	_, err := input.WriteAt(data, 0)
	if err = cmp.Or(dataErr, inputErr, err); err != nil {
		return err
	}
	return w.sendClerk(input)
}

// leaveUncopied is for a disk that takes no copy. The agent knows of no receipt until there is one, so the watchdog may have to remove it.
func (w *watchdog) leaveUncopied(receipt *wire.Receipt) error {
	if err := w.sendUncopied(receipt); err != nil {
		return err
	}
	<-w.recorder.done
	if err := w.folder.write(receiptFile, receipt, false); !w.folder.isForgotten() {
		return err
	}
	return askClerk(removeWord, receipt, &wire.ShareState{})
}

// sendClerk has one leave a receipt.
func (w *watchdog) sendClerk(input io.Reader) error {
	record, err := os.Open(w.folder.path(specFile)) // The clerk can do without one that cannot be read.
	if errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if stop := (&wire.ShareState{}); w.folder.read(stoppedFile, stop) == nil && stop.Downed {
		return nil // The site has been stopped, and its agent will tell of the end.
	}
	clerk := newClerk(leaveWord, input)
	clerk.ExtraFiles = []*os.File{record}
	return clerk.Start()
}

// awaitClerk waits for one who is leaving a receipt.
func (f folder) awaitClerk(until core.Time) {
	input, err := os.Open(f.path(receiptFile))
	if err != nil {
		return
	}
	defer input.Close()
	for syscall.Flock(int(input.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil && Now() < until {
		time.Sleep(killRetry)
	}
}

// FindReceipt implements agent.Scripts.
func (s *Scripts) FindReceipt(blank *wire.Receipt, done func(wire.Finding, *wire.ShareState)) {
	var answer *wire.Receipt
	s.background(func() { answer = lookForReceipt(blank) }, func() { done(answer.Finding, answer.Exit) })
}

// lookForReceipt returns an answer with a finding, unless it could not tell.
func lookForReceipt(blank *wire.Receipt) *wire.Receipt {
	answer := &wire.Receipt{}
	if askClerk(findWord, blank, answer) != nil {
		return &wire.Receipt{}
	}
	return answer
}

// LeaveReceipt is for a pilot, which alone knows whether its script's end has been told. It returns what takes the receipt back.
func LeaveReceipt(receipt *wire.Receipt) (remove func()) {
	_ = askClerk(leaveWord, receipt, &wire.ShareState{})                    // The folder may have gone, or be full.
	return func() { _ = askClerk(removeWord, receipt, &wire.ShareState{}) } // One that stays does no harm.
}

// forget removes a folder, and its receipt. The spec goes first, so that a clerk who has yet to leave that takes it back.
func (f folder) forget() error {
	specErr, receipt := os.Remove(f.path(specFile)), &wire.Receipt{}
	if f.read(receiptFile, receipt) == nil {
		go askClerk(removeWord, receipt, &wire.ShareState{}) //nolint:errcheck // A receipt that stays is never looked for again.
	}
	return cmp.Or(f.remove(), specErr)
}

func newClerk(word string, receipt io.Reader) *exec.Cmd {
	clerk := step.Self("watchdog", clerkWord, word)
	clerk.Stdin, clerk.Env, clerk.SysProcAttr = receipt, []string{oneThread}, &syscall.SysProcAttr{Setsid: true}
	return clerk
}

func askClerk(word string, receipt *wire.Receipt, answer proto.Message) error {
	input, err := proto.Marshal(receipt)
	if err != nil {
		return err
	}
	var said bytes.Buffer
	clerk := newClerk(word, bytes.NewReader(input))
	clerk.Stdout = &said
	if err := clerk.Start(); err != nil {
		return err
	}
	defer time.AfterFunc(clerkPatience, func() { _ = clerk.Process.Kill() }).Stop() // It may have just ended.
	if err := clerk.Wait(); err != nil {
		return err
	}
	return proto.Unmarshal(said.Bytes(), answer)
}

// serveAsClerk is the clerk's side.
func serveAsClerk(word string) error {
	input, err := io.ReadAll(os.Stdin)
	receipt := &wire.Receipt{}
	if err = cmp.Or(err, proto.Unmarshal(input, receipt)); err != nil {
		return err
	}
	if receipt.Task.GetScript() == nil {
		return errors.New("the receipt names no folder")
	}
	owner, err := becomeOwner(receipt.Task)
	if err != nil {
		return err
	}
	if err := placeGuest(&rows.WatchdogSpec{Order: &wire.StartShare{Task: receipt.Task}}, owner, false); err != nil {
		return err
	}
	path := filepath.Join(cmp.Or(receipt.Task.Script.Dir, owner.HomeDir), fmt.Sprintf(".tutti-%d-completed-%016x", receipt.Job, receipt.Share))
	switch word {
	case leaveWord:
		return writeReceipt(path, receipt.Exit)
	case findWord:
		return printFinding(path, receipt)
	}
	return os.Remove(path)
}

func writeReceipt(path string, exit *wire.ShareState) error {
	data, err := proto.Marshal(exit)
	if err != nil {
		return err
	}
	draft, err := os.CreateTemp(filepath.Split(path))
	if err != nil {
		return err
	}
	_, err = draft.Write(data)
	if err = cmp.Or(err, draft.Sync(), draft.Close()); err == nil {
		err = os.Rename(draft.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(draft.Name()))
	}
	if record := new(syscall.Stat_t); syscall.Fstat(inherited, record) == nil && record.Nlink == 0 {
		return os.Remove(path) // The end has been saved meanwhile.
	}
	return nil
}

// printFinding fails if it cannot tell whether there is a receipt.
func printFinding(path string, blank *wire.Receipt) error {
	answer := &wire.Receipt{Finding: wire.Finding_FINDING_NO_FOLDER}
	// A network file system may remember that the name was missing, until its folder is opened again.
	dir, err := os.OpenRoot(filepath.Dir(path))
	if err == nil {
		answer.Exit, err = readReceipt(dir, filepath.Base(path))
	} else if _, missing := os.Lstat(path); errors.Is(err, fs.ErrPermission) && errors.Is(missing, fs.ErrNotExist) {
		err = nil // Its owner may enter the folder, and not list it.
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	switch same, there := jobenv.IsAmong(filepath.Dir(path), []*tuttiv1.FileIdentity{cmp.Or(blank.Folder, &tuttiv1.FileIdentity{})}); {
	case answer.Exit != nil:
		answer.Finding = wire.Finding_FINDING_FOUND
	case same || there && blank.Folder == nil:
		answer.Finding = wire.Finding_FINDING_NONE
	}
	data, err := proto.Marshal(answer)
	if err == nil {
		_, err = os.Stdout.Write(data)
	}
	return err
}

// readReceipt returns nil for a file that is no receipt. Others may be able to write in the folder, so it must be the owner's.
func readReceipt(dir *os.Root, name string) (*wire.ShareState, error) {
	named, err := dir.Lstat(name)
	if err != nil || !named.Mode().IsRegular() || int(named.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return nil, err
	}
	file, err := dir.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if opened, err := file.Stat(); err != nil || !os.SameFile(named, opened) {
		return nil, cmp.Or(err, errors.New("the receipt was replaced"))
	}
	data, err := io.ReadAll(io.LimitReader(file, longestReceipt))
	exit := &wire.ShareState{}
	return exit, cmp.Or(err, proto.Unmarshal(data, exit))
}
