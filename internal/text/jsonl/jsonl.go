// Package jsonl reads and writes files that hold one item on each line, plain or
// compressed with gzip.
package jsonl

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	// MaxLine is the longest line, in bytes. A sampled pass over a long queue
	// takes many megabytes.
	MaxLine = 256 << 20
	// batchLines is how many lines are decoded side by side.
	batchLines = 1 << 14
)

// Scan calls each with the number and text of every line that is not blank. The
// text is trimmed, and is valid only during the call. A name that ends in .gz
// is decompressed.
func Scan(path string, each func(number int, text []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var source io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if source, err = gzip.NewReader(file); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	lines := bufio.NewScanner(transform.NewReader(source, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, 1<<20), MaxLine)
	lines.Split(scanLines())
	number := 0
	for lines.Scan() {
		// Some spreadsheets end lines with a bare CR.
		for line := range bytes.SplitSeq(bytes.TrimRight(lines.Bytes(), "\r"), []byte("\r")) {
			number++
			if text := bytes.TrimSpace(line); len(text) > 0 {
				if err := each(number, text); err != nil {
					return err
				}
			}
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("%s:%d: the line is longer than %d MiB", path, number+1, MaxLine>>20)
	} else if lines.Err() != nil {
		return fmt.Errorf("%s: %w", path, lines.Err())
	}
	return nil
}

// scanLines is [bufio.ScanLines], but does not search a long line from its start
// again each time that a little more of it has been read.
func scanLines() bufio.SplitFunc {
	searched := 0
	return func(data []byte, atEOF bool) (int, []byte, error) {
		if !atEOF && bytes.IndexByte(data[searched:], '\n') < 0 {
			searched = len(data)
			return 0, nil, nil
		}
		searched = 0
		return bufio.ScanLines(data, atEOF)
	}
}

type pending[T any] struct {
	number int
	text   []byte
	item   T
	err    error
}

// Decode streams a file through decode, which runs on many goroutines, and then
// through use, which sees the items in order. An error from either ends the
// reading, and is returned with the file and line.
func Decode[T any](path string, decode func(text []byte) (T, error), use func(number int, item T) error) error {
	var batch []pending[T]
	flush := func() error {
		decodeAll(batch, decode)
		for _, p := range batch {
			if p.err == nil {
				p.err = use(p.number, p.item)
			}
			if p.err != nil {
				return fmt.Errorf("%s:%d: %w", path, p.number, p.err)
			}
		}
		batch = batch[:0]
		return nil
	}
	err := Scan(path, func(number int, text []byte) error {
		batch = append(batch, pending[T]{number: number, text: bytes.Clone(text)})
		if len(batch) < batchLines {
			return nil
		}
		return flush()
	})
	if err != nil {
		return err
	}
	return flush()
}

func decodeAll[T any](batch []pending[T], decode func([]byte) (T, error)) {
	var group sync.WaitGroup
	workers := min(runtime.GOMAXPROCS(0), len(batch))
	for w := range workers {
		group.Go(func() {
			for i := len(batch) * w / workers; i < len(batch)*(w+1)/workers; i++ {
				batch[i].item, batch[i].err = decode(batch[i].text)
			}
		})
	}
	group.Wait()
}

// Create makes a file from what write writes. A name that ends in .gz is compressed.
func Create(path string, write func(io.Writer) error) (err error) {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if !strings.HasSuffix(path, ".gz") {
		return write(file)
	}
	zipped := gzip.NewWriter(file)
	return errors.Join(write(zipped), zipped.Close())
}
