// Package textfile reads text that users wrote, in whatever editor.
package textfile

import (
	"bytes"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tutti/internal/text/units"
)

// Load is [Read] for a file.
func Load(path string, limit int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return Read(path, f, limit)
}

// Read returns all of r, and refuses more than limit bytes without reading the
// rest. Name is for messages.
func Read(name string, r io.Reader, limit int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(r, limit+1))
	if int64(len(data)) > limit {
		return nil, fmt.Errorf("%s is over the limit of %s", name, units.FormatSize(limit))
	}
	return data, err
}

// Clean honours and drops a byte order mark, and turns CRLF into LF. A bare CR
// ends a line only in a text that has no LF.
func Clean(data []byte) ([]byte, error) {
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	end := "\r\n"
	if !bytes.Contains(text, []byte("\n")) {
		end = "\r"
	}
	return bytes.ReplaceAll(text, []byte(end), []byte("\n")), err
}
