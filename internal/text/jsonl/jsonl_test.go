package jsonl

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func number(text []byte) (int, error) { return strconv.Atoi(string(text)) }

func TestDecodeKeepsOrderAcrossBatches(t *testing.T) {
	const lines = 2*batchLines + 7
	path := filepath.Join(t.TempDir(), "n.gz")
	err := Create(path, func(w io.Writer) error {
		for i := range lines {
			fmt.Fprintf(w, " %d\r\n\r\n", i)
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	next := 0
	err = Decode(path, number, func(line, item int) error {
		if item != next || line != 2*next+1 {
			return fmt.Errorf("got %d, want %d", item, next)
		}
		next++
		return nil
	})
	if err != nil || next != lines {
		t.Fatalf("read %d of %d lines: %v", next, lines, err)
	}

	whole, _ := os.ReadFile(path)
	if err := os.WriteFile(path, whole[:len(whole)/2], 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Decode(path, number, func(int, int) error { return nil }); err == nil || !strings.Contains(err.Error(), "unexpected EOF") {
		t.Errorf("a torn file gave %v", err)
	}
}

func TestDecodeNamesTheFirstBadLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "n")
	if err := os.WriteFile(path, []byte("\ufeff1\n\nx\ny\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := Decode(path, number, func(int, int) error { return nil }); err == nil || !strings.HasPrefix(err.Error(), path+":3: ") {
		t.Errorf("got %v", err)
	}
}

func TestScanKeepsLongLinesWhole(t *testing.T) {
	want := []string{strings.Repeat("a", 3<<20), "b", strings.Repeat("c", 5000), strings.Repeat("d", 9000)}
	path := filepath.Join(t.TempDir(), "long")
	if err := os.WriteFile(path, []byte(strings.Join(want, "\r\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	var got []string
	err := Scan(path, func(_ int, text []byte) error { got = append(got, string(text)); return nil })
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %d lines that differ from the %d written: %v", len(got), len(want), err)
	}
}

func TestScanRefusesAnEndlessLine(t *testing.T) {
	if err := Scan("/dev/zero", nil); err == nil || !strings.Contains(err.Error(), ":1: the line is longer than") {
		t.Errorf("got %v", err)
	}
}
