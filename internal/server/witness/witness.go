// Package witness keeps what real processes saw and did, for benchmarks and tests.
package witness

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"

	"tutti/internal/contract/wire"
)

const extension = ".witness"

// A Writer appends length-delimited witnesses to a file.
type Writer struct {
	file   *os.File
	buffer *bufio.Writer
}

// Create starts a file in dir for one life of the named process. A process that
// is killed may tear its last record, so no later life appends to its file.
func Create(dir, process string) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, fmt.Sprintf("%s.%d.*%s", process, time.Now().UnixNano(), extension))
	if err != nil {
		return nil, err
	}
	return &Writer{file: file, buffer: bufio.NewWriter(file)}, nil
}

// Write hands w to the kernel, so that it outlives the process and precedes
// whatever the process does next.
func (f *Writer) Write(w *wire.Witness) error {
	if _, err := protodelim.MarshalTo(f.buffer, w); err != nil {
		return err
	}
	return f.buffer.Flush()
}

// Close closes the file.
func (f *Writer) Close() error { return f.file.Close() }

// ReadAll returns the witnesses of every file in or below dir, each file's in
// order. The files may still be growing.
func ReadAll(dir string) ([]*wire.Witness, error) {
	var all []*wire.Witness
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, extension) {
			return err
		}
		all, err = appendFile(all, path)
		return err
	})
	return all, err
}

func appendFile(all []*wire.Witness, path string) ([]*wire.Witness, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	in := bufio.NewReader(file)
	for {
		w := new(wire.Witness)
		err := protodelim.UnmarshalOptions{MaxSize: 1 << 30}.UnmarshalFrom(in, w)
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return all, nil
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		all = append(all, w)
	}
}
