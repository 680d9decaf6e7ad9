// Package term writes for terminals, where users' text must stay text.
package term

import (
	"bufio"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"tutti/internal/jobspec"
)

// Escape writes control characters and stray bytes as Go would, such as \x1b.
func Escape(text string) string {
	if isPlainASCII(text) {
		return text
	}
	var escaped strings.Builder
	for text != "" {
		c, size := utf8.DecodeRuneInString(text)
		if c == utf8.RuneError || jobspec.IsControl(c) {
			escaped.WriteString(strings.Trim(strconv.QuoteToASCII(text[:size]), `"`))
		} else {
			escaped.WriteString(text[:size])
		}
		text = text[size:]
	}
	return escaped.String()
}

func isPlainASCII(text string) bool {
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}

// A Table lines up escaped cells in columns. It is several times faster than
// text/tabwriter, which matters for a listing of the whole queue.
type Table struct {
	widths []int
	cells  []string
}

// maxWidth keeps one long cell from widening every row.
const maxWidth = 40

// NewTable returns a table with room for a number of rows.
func NewTable(columns, rows int) *Table {
	return &Table{widths: make([]int, columns), cells: make([]string, 0, columns*rows)}
}

// Add appends a row, which must have a cell for each column.
func (t *Table) Add(cells ...string) {
	for i := range t.widths {
		cell := Escape(cells[i])
		t.cells = append(t.cells, cell)
		if len(cell) > t.widths[i] {
			t.widths[i] = max(t.widths[i], min(utf8.RuneCountInString(cell), maxWidth))
		}
	}
}

// Print writes the rows, with no spaces at their ends.
func (t *Table) Print(w io.Writer) error {
	const gap = 2
	spaces := strings.Repeat(" ", (maxWidth+gap)*len(t.widths))
	out := bufio.NewWriterSize(w, 64<<10)
	for rest := t.cells; len(rest) > 0; rest = rest[len(t.widths):] {
		owed := 0
		for i, width := range t.widths {
			if cell := rest[i]; cell != "" {
				out.WriteString(spaces[:owed])
				out.WriteString(cell)
				owed = 0
			}
			owed += max(width-utf8.RuneCountInString(rest[i]), 0) + gap
		}
		out.WriteByte('\n')
	}
	return out.Flush()
}
