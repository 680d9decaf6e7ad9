package backup

import (
	"bufio"
	"errors"
	"io"
	"math"

	"google.golang.org/protobuf/encoding/protodelim"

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
)

// Send writes every row, but not the end. It holds the archive for only a batch at
// a time, so a slow reader cannot keep a replica from stopping.
func Send(w io.Writer, archive core.Archive) error {
	for from := core.Key(""); ; {
		batch, size := &rows.ReplicaBatch{}, 0
		// Every table is a letter.
		err := archive.Scan(from, core.Key([]byte{math.MaxUint8}), func(key, value []byte) bool {
			batch.Changes = append(batch.Changes, &wire.RowChange{Key: append([]byte{}, key...), Value: append([]byte{}, value...)})
			size += len(key) + len(value)
			return size < batchBytes
		})
		if err != nil || size == 0 {
			return err
		}
		if _, err := protodelim.MarshalTo(w, batch); err != nil {
			return err
		}
		from = core.Key(batch.Changes[len(batch.Changes)-1].Key) + "\x00"
	}
}

// End follows the last row.
func End(w io.Writer) error {
	_, err := protodelim.MarshalTo(w, &rows.ReplicaBatch{})
	return err
}

// receive reads a whole stream, to the end of r, where a zip file checks its sum.
func receive(r io.Reader, take func([]*wire.RowChange) error) error {
	in := bufio.NewReader(r)
	for {
		batch := &rows.ReplicaBatch{}
		if err := (protodelim.UnmarshalOptions{MaxSize: maxBatch}).UnmarshalFrom(in, batch); errors.Is(err, io.EOF) {
			return errors.New("its rows are cut short")
		} else if err != nil {
			return err
		}
		if len(batch.Changes) == 0 {
			_, err := io.Copy(io.Discard, in)
			return err
		}
		if err := take(batch.Changes); err != nil {
			return err
		}
	}
}
