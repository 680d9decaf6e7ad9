package jobenv

import (
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
)

// ReadOutput reads from an output file into buffer, and returns what it read and the file's size.
// It opens the file afresh, which is when NFS looks for changes.
func ReadOutput(path string, buffer []byte, offset int64) (data []byte, size int64, err error) {
	info, err := os.Stat(path)
	switch {
	case err != nil || path == os.DevNull:
		return nil, 0, err
	case !info.Mode().IsRegular():
		return nil, 0, fmt.Errorf("%s is not a plain file", path)
	}
	in, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	defer in.Close()
	if size, err = in.Seek(0, io.SeekEnd); err != nil {
		return nil, 0, err
	}
	n, err := in.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:n], size, err
}
