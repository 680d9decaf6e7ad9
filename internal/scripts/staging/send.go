package staging

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"tutti/internal/contract/wire"
)

// entriesInFrame keeps a frame below largestFrame.
const entriesInFrame = 256

// A request is for one block.
type request struct {
	entry  uint32
	number int64
	hash   []byte
}

// send lists the files, and serves what the receiver asks for. The receiver has the last word.
func (t *try) send() error {
	list, trees, missing, err := t.list()
	defer closeTrees(trees)
	if err != nil {
		return err
	}
	listed := &wire.CopyReport{LeftOut: list.leftOut}
	if missing != nil {
		listed.Trouble = strings.ToValidUTF8(missing.Error(), "?")
	}
	for entries := range slices.Chunk(list.entries, entriesInFrame) {
		for _, e := range entries {
			t.bytes.Add(e.Size)
		}
		if err := t.control.queue(&wire.CopyFrame{Entries: entries}, nil); err != nil {
			return err
		}
	}
	if err := t.control.send(&wire.CopyFrame{Listed: listed}); err != nil {
		return err
	}
	var servers sync.WaitGroup
	defer servers.Wait()
	requests := make(chan request, 4*len(t.data))
	for _, c := range t.data {
		servers.Go(func() { t.end(t.serve(c, requests, list, trees)) })
	}
	t.end(t.readWants(list, requests))
	return nil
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
func (t *try) serve(c *conn, requests <-chan request, list *listing, trees []*tree) error {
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
			case <-t.over.Done():
				return t.over.Err()
			}
		}
		entry := list.entries[r.entry]
		block, data, err := readBlock(&source, trees[entry.Path], entry, r, buffer)
		if err == nil {
			err = c.queue(&wire.CopyFrame{Block: block}, data)
		}
		if err != nil {
			return err
		}
	}
}

func readBlock(source *reader, from *tree, entry *wire.CopyFrame_Entry, r request, buffer []byte) (*wire.CopyFrame_Block, []byte, error) {
	block, data := &wire.CopyFrame_Block{Entry: r.entry, Number: r.number}, blockOf(buffer, entry.Size, r.number)
	err := source.read(from.root, from.name(entry), r.number, data)
	var info fs.FileInfo
	if err == nil {
		info, err = source.file.Stat()
	}
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, fs.ErrNotExist), err == nil && !isVersion(info, entry):
		block.Changed = true
		return block, nil, nil
	case err != nil:
		return nil, nil, from.blame("read", entry, err)
	}
	sum := hashOf(r.number, data)
	if block.Hash, block.Same = sum[:], bytes.Equal(sum[:], r.hash); block.Same {
		data = nil
	}
	return block, data, nil
}
