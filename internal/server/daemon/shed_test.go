package daemon

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyPagesThatCanBeReadAgainAreShed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "program")
	if err := os.WriteFile(path, bytes.Repeat([]byte{1}, os.Getpagesize()), 0o600); err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for _, want := range []byte{1, 2} {
		page, err := unix.Mmap(int(file.Fd()), 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
		if err != nil {
			t.Fatal(err)
		}
		changed := page[0] != want
		if changed {
			page[0] = want
		}
		if err := unix.Mprotect(page, unix.PROT_READ); err != nil {
			t.Fatal(err)
		}
		listed := slices.ContainsFunc(unchangedPages(), func(m mapping) bool { return m.start == uintptr(unsafe.Pointer(&page[0])) })
		if ShedCode(); listed == changed || page[0] != want {
			t.Errorf("a page that held %d was listed: %v, and now holds %d", want, listed, page[0])
		}
	}
}
