package folder

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// WritePrivate durably replaces a file with one that only its owner can read.
func WritePrivate(path string, data []byte) error {
	return FillPrivate(path, func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// FillPrivate is WritePrivate for what fill writes.
func FillPrivate(path string, fill func(io.Writer) error) error {
	dir := filepath.Dir(path)
	file, err := os.CreateTemp(dir, "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(fill(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDir(dir)
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
