package staging

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"syscall"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tutti/internal/contract/wire"
)

// errTaken says that a name no longer has what was judged.
var errTaken = errors.New("its name has been taken")

// nameAll takes the last steps of files and links, which others can see. One roll call serves all that are ready by then.
func (r *receiver) nameAll() error {
	for {
		var ready []*incoming
		select {
		case first := <-r.ready:
			ready = append(ready, first)
		case <-r.over.Done():
			return r.over.Err()
		}
		for len(r.ready) > 0 && len(ready) < callsInFrame {
			ready = append(ready, <-r.ready)
		}
		changed, err := r.callRoll(ready)
		if err := cmp.Or(err, r.checkAwake()); err != nil {
			return err
		} else if r.ledger.isDelivered() { // This follows their judgement, which so cannot be of a script's files.
			return errDelivered
		}
		var naming errgroup.Group
		naming.SetLimit(finishers)
		for _, f := range ready {
			naming.Go(func() error {
				if changed[f.index] {
					r.conclude(f, nil)
				} else if err := r.name(f); errors.Is(err, errTaken) {
					r.prepare(f)
				} else {
					r.conclude(f, err)
				}
				return nil
			})
		}
		_ = naming.Wait() // They return none.
	}
}

// name does what judge has decided.
func (r *receiver) name(f *incoming) (err error) {
	if f.action == shelve && r.extends(f) {
		f.action = put
	}
	switch name := f.to.name(f.entry); f.action {
	case refuse:
		return f.refusal
	case keep:
		f.modified, err = f.found.Modified, f.to.check(name, f.found)
	case beside:
		// The name has the bytes' sum, so one that is taken is from an earlier try.
		if err = f.rename(otherName(name, f.sum[:]), nil); err == nil || errors.Is(err, errTaken) {
			err = nil
			r.troubles.add(fmt.Sprintf("%.200q has changed at home since the job's inputs were copied, so the job's own is beside it as %.200q",
				f.to.path(f.entry), path.Base(otherName(name, f.sum[:]))), false)
		}
	case aside, displace, shelve:
		if err = r.moveAside(f); err == nil {
			err = f.rename(name, nil)
		}
	default:
		if err = f.rename(name, f.found); f.same && errors.Is(err, fs.ErrPermission) {
			f.modified, err = f.found.Modified, nil // It is another account's, and its bytes are right.
		}
	}
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.arrivals = append(r.arrivals, f.arrival())
	}
	return err
}

// otherName adds a mark to a name, and keeps that short enough.
func otherName(name string, mark []byte) string {
	base := path.Base(name)
	return path.Join(path.Dir(name), fmt.Sprintf("%s.tutti-%.4x", base[:min(len(base), 240)], mark))
}

// check fails unless a name still has some version, or nothing if that is nil.
func (t *tree) check(name string, judged *wire.CopyFrame_Entry) error {
	info, err := t.root.Lstat(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if (err != nil) != (judged == nil) || err == nil && !looksUnwritten(info, judged) {
		return errTaken
	}
	return nil
}

// rename gives the partial file a name, in place of the judged version or of nothing.
func (f *incoming) rename(name string, judged *wire.CopyFrame_Entry) error {
	if err := f.to.check(name, judged); err != nil {
		return err
	}
	return f.swap(name, judged)
}

// swap looks again at what it has displaced, since it may have been paused after the first look. A file system that
// cannot swap two names, such as NFS, has only that first.
func (f *incoming) swap(name string, judged *wire.CopyFrame_Entry) error {
	folder, err := f.to.root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	defer folder.Close()
	move := func(how uint) error {
		return unix.Renameat2(int(folder.Fd()), path.Base(f.partial), int(folder.Fd()), path.Base(name), how)
	}
	how := uint(unix.RENAME_NOREPLACE)
	if judged != nil {
		how = unix.RENAME_EXCHANGE
	}
	switch err := move(how); {
	case errors.Is(err, syscall.EINVAL), errors.Is(err, syscall.ENOSYS):
		return f.to.root.Rename(f.partial, name)
	case errors.Is(err, fs.ErrExist):
		return errTaken
	case err != nil:
		return err
	case judged == nil:
		f.begun = false
	case f.to.check(f.partial, judged) != nil:
		return cmp.Or(move(how), errTaken)
	}
	return nil
}

// moveAside gives another name to the file that is in the way. At home that is beside it, or on its folder's shelf. In the piece's folder it is
// in the ledger's, where no script takes it for an input.
func (r *receiver) moveAside(f *incoming) error {
	name, mark := f.to.name(f.entry), hashOf(f.found.Changed, fmt.Append(nil, f.found.Inode))
	var err error
	var note string
	switch f.action {
	case shelve: // Only what stays there is worth a note.
		err = f.to.move(name, f.found, f.to.root, otherName(path.Join(shelfIn(path.Dir(name)), path.Base(name)), mark[:]))
	case displace:
		kept := otherName(name, mark[:])
		err = f.to.move(name, f.found, f.to.root, kept)
		note = fmt.Sprintf("the run may not have written %.200q, so the one that was at home is beside it as %.200q", f.to.path(f.entry), path.Base(kept))
	default:
		kept := otherName(r.ledger.name("kept", f.to.path(f.entry)), mark[:])
		err = r.ledger.inFolder(func(root *os.Root) error { return f.to.move(name, f.found, root, kept) })
		note = fmt.Sprintf("%.200q had changed in the piece's working folder, and has been moved to %.300q there", f.to.path(f.entry), kept)
	}
	if errors.Is(err, errTaken) || isGone(err) {
		return errTaken
	} else if err != nil {
		return fmt.Errorf("the file of that name must be kept, and cannot be moved aside (%s)", bare(err).Error())
	}
	if note != "" {
		r.troubles.note(note)
	}
	return nil
}

// move takes a judged version out of the tree.
func (t *tree) move(name string, judged *wire.CopyFrame_Entry, root *os.Root, kept string) error {
	if err := root.MkdirAll(path.Dir(kept), 0o777); err != nil {
		return err
	}
	from, err := t.root.Open(path.Dir(name))
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := root.Open(path.Dir(kept))
	if err != nil {
		return err
	}
	defer to.Close()
	if err := t.check(name, judged); err != nil {
		return err
	} else if err := unix.Renameat(int(from.Fd()), path.Base(name), int(to.Fd()), path.Base(kept)); err != nil {
		return err
	}
	return synced(to)
}
