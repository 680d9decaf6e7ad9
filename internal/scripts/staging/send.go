package staging

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"tutti/internal/contract/wire"
)

// These keep a frame below largestFrame.
const entriesInFrame, digestsInFrame, callsInFrame = 256, 1 << 16, 1 << 14

// A request is for one block.
type request struct {
	entry  uint32
	number int64
	hash   []byte
}

// A sender is the sending end of one try.
type sender struct {
	*try
	list  *listing
	trees []*tree
	// incomplete is set once it has left out something that the job's folder has.
	incomplete atomic.Bool
	// dropped has the entries of which it could not send a block.
	dropped sync.Map
}

// send lists the files, and serves what the receiver asks for. The receiver has the last word.
func (t *try) send() (err error) {
	s := &sender{try: t}
	var seen []uint64
	if !t.Order.Results && !t.oneFolder {
		seen, _ = t.survey(t.Order.Outputs) // This comes first, so that it has nothing newer than the inputs.
	}
	s.list, s.trees, err = t.list(t.Order.Paths, t.shared, s.leaveOut)
	defer closeTrees(s.trees)
	if err != nil {
		return err
	} else if t.ledger != nil {
		seen = s.sortResults()
	}
	if err := t.over.Err(); err != nil {
		return err
	}
	for some := range slices.Chunk(seen, digestsInFrame) {
		if err := t.control.queue(&wire.CopyFrame{Seen: some}, nil); err != nil {
			return err
		}
	}
	for entries := range slices.Chunk(s.list.entries, entriesInFrame) {
		for _, e := range entries {
			t.bytes.Add(e.Size)
		}
		if err := t.control.queue(&wire.CopyFrame{Entries: entries}, nil); err != nil {
			return err
		}
	}
	if err := t.control.send(&wire.CopyFrame{Listed: true}); err != nil {
		return err
	}
	var servers sync.WaitGroup
	defer servers.Wait()
	requests := make(chan request, 4*len(t.data))
	for _, c := range t.data {
		servers.Go(func() { t.end(s.serve(c, requests)) })
	}
	servers.Go(func() { t.end(s.answerRolls()) })
	t.end(t.readWants(s.list, requests))
	return nil
}

// leaveOut takes the reason why something cannot be sent.
func (s *sender) leaveOut(err error) {
	if !errors.Is(err, fs.ErrNotExist) {
		s.incomplete.Store(true)
	}
	s.fail(err)
}

// leaveChanged follows the change of an entry since it was listed.
func (s *sender) leaveChanged(e *wire.CopyFrame_Entry) {
	from := s.trees[e.Path]
	_, err := from.root.Lstat(from.name(e))
	gone := isGone(err) && len(e.Name) > 0
	switch {
	case !s.Order.Results:
		s.troubles.change(from, e, !gone) // If it has gone, it may be under another name.
	case !gone && !s.leavesToAnother(from.path(e)):
		s.incomplete.Store(true)
		s.troubles.change(from, e, true)
	}
}

// readWants reads the first of the connections for blocks, on which nothing else comes back.
func (t *try) readWants(list *listing, requests chan<- request) error {
	t.data[0].socket.patient = true
	for {
		frame, err := t.data[0].receive()
		if err != nil {
			return err
		}
		for _, want := range frame.Wants {
			if int(want.Entry) >= len(list.entries) || want.Block < 0 || want.Count > blocksIn(list.entries[want.Entry].Size)-want.Block {
				return errGarbled
			}
			for i := range want.Count {
				select {
				case requests <- request{want.Entry, want.Block + i, want.Hash}:
				case <-t.over.Done():
					return t.over.Err()
				}
			}
		}
	}
}

// serve takes a request whenever its connection has room, so that a slow one gets fewer.
func (s *sender) serve(c *conn, requests <-chan request) error {
	var source reader
	defer source.close()
	for buffer := make([]byte, blockSize); ; {
		var r request
		select {
		case r = <-requests:
		default:
			if err := c.flush(); err != nil {
				return err
			}
			select {
			case r = <-requests:
			case <-s.over.Done():
				return s.over.Err()
			}
		}
		block, data := s.readBlock(&source, r, buffer)
		if err := c.queue(&wire.CopyFrame{Block: block}, data); err != nil {
			return err
		}
	}
}

// mayBeAsListed allows for a result that has grown, as a table does to which other jobs add their rows.
func (s *sender) mayBeAsListed(info fs.FileInfo, e *wire.CopyFrame_Entry) bool {
	now := entryOf(info)
	return looksUnwritten(info, e) ||
		s.Order.Results && e.Size > 0 && now.Inode == e.Inode && now.Size > e.Size && s.awaitedBy(s.trees[e.Path].path(e)) != nil
}

// readBlock gives up early on a file that is being written. It is the roll that shows that one was not.
func (s *sender) readBlock(source *reader, r request, buffer []byte) (*wire.CopyFrame_Block, []byte) {
	entry := s.list.entries[r.entry]
	from, block, data := s.trees[entry.Path], &wire.CopyFrame_Block{Entry: r.entry, Number: r.number}, blockOf(buffer, entry.Size, r.number)
	err := source.read(from.root, from.name(entry), r.number, data)
	var info fs.FileInfo
	if err == nil {
		info, err = source.file.Stat()
	}
	if block.Changed = err != nil || !s.mayBeAsListed(info, entry); block.Changed {
		if _, told := s.dropped.LoadOrStore(r.entry, true); told {
			return block, nil
		} else if err == nil || errors.Is(err, io.EOF) || isGone(err) {
			s.leaveChanged(entry)
		} else {
			s.leaveOut(from.blame("read", entry, err))
		}
		return block, nil
	}
	sum := hashOf(r.number, data)
	if block.Hash, block.Same = sum[:], bytes.Equal(sum[:], r.hash); block.Same {
		data = nil
	}
	return block, data
}
