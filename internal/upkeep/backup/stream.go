package backup

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// A scheduler's rows travel, and are kept, as length-prefixed batches. An empty batch
// ends them, so that a stream which was cut between two is not taken for whole.

const (
	batchBytes = 1 << 20
	// maxBatch leaves room for the largest row after a full batch.
	maxBatch = 64 << 20
	// batchesAhead are decoded side by side.
	batchesAhead = 4
)

// Send writes every row, but not the end. It holds the archive for only a batch at
// a time, so a slow reader cannot keep a replica from stopping.
func Send(w io.Writer, archive core.Archive) error {
	// One batch is written while the next is read.
	var writing errgroup.Group
	var batch, spare, last []byte
	for from := core.Key(""); ; from = core.Key(last) + "\x00" {
		batch, spare = spare[:0], batch
		// Every table is a letter.
		err := archive.Scan(from, core.Key([]byte{math.MaxUint8}), func(key, value []byte) bool {
			batch, last = appendRow(batch, key, value), append(last[:0], key...)
			return len(batch) < batchBytes
		})
		if err := errors.Join(err, writing.Wait()); err != nil || len(batch) == 0 {
			return err
		}
		framed := net.Buffers{protowire.AppendVarint(nil, uint64(len(batch))), batch}
		writing.Go(func() error {
			_, err := framed.WriteTo(w)
			return err
		})
	}
}

// appendRow adds a change to an encoded ReplicaBatch. Making a message of each would take longer than reading it.
func appendRow(batch, key, value []byte) []byte {
	const changesField, keyField, valueField = 1, 1, 2
	size := protowire.SizeTag(keyField) + protowire.SizeBytes(len(key)) + protowire.SizeTag(valueField) + protowire.SizeBytes(len(value))
	batch = protowire.AppendVarint(protowire.AppendTag(batch, changesField, protowire.BytesType), uint64(size))
	batch = protowire.AppendBytes(protowire.AppendTag(batch, keyField, protowire.BytesType), key)
	return protowire.AppendBytes(protowire.AppendTag(batch, valueField, protowire.BytesType), value)
}

// End follows the last row.
func End(w io.Writer) error {
	_, err := protodelim.MarshalTo(w, &rows.ReplicaBatch{})
	return err
}

// receive reads a whole stream, to the end of r, where a zip file checks its sum.
func receive(r io.Reader, take func([]*wire.RowChange) error) error {
	decoded := make(chan func() ([]*wire.RowChange, error), batchesAhead)
	all, ctx := errgroup.WithContext(context.Background())
	all.Go(func() error {
		defer close(decoded)
		return split(bufio.NewReader(r), func(encoded []byte) bool {
			decode := sync.OnceValues(func() ([]*wire.RowChange, error) {
				batch := &rows.ReplicaBatch{}
				err := proto.Unmarshal(encoded, batch)
				return batch.Changes, err
			})
			go decode() //nolint:errcheck // Its result is taken below, in order.
			select {
			case decoded <- decode:
				return true
			case <-ctx.Done():
				return false
			}
		})
	})
	all.Go(func() error {
		for decode := range decoded {
			batch, err := decode()
			if err == nil {
				err = take(batch)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return all.Wait()
}

// split yields each batch of a stream, for as long as they are wanted.
func split(in *bufio.Reader, yield func([]byte) bool) error {
	for wanted := true; wanted; {
		size, err := binary.ReadUvarint(in)
		switch {
		case errors.Is(err, io.EOF):
			return errors.New("its rows are cut short")
		case err != nil:
			return err
		case size > maxBatch:
			return errors.New("its rows are damaged")
		case size == 0:
			_, err := io.Copy(io.Discard, in)
			return err
		}
		encoded := make([]byte, size)
		if _, err := io.ReadFull(in, encoded); err != nil {
			return err
		}
		wanted = yield(encoded)
	}
	return nil
}
