package term

import (
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

// A Table lines up escaped cells in columns. Unlike text/tabwriter, it lets the
// parts of a long listing be filled side by side.
type Table struct {
	// Widest keeps one long cell from widening every row.
	Widest int
	widths []int
	cells  []string
}

// NewTable returns a table with room for a number of rows.
func NewTable(columns, rows int) *Table {
	return &Table{Widest: 40, widths: make([]int, columns), cells: make([]string, 0, columns*rows)}
}

// Add appends a row, which must have a cell for each column.
func (t *Table) Add(cells ...string) {
	for i := range t.widths {
		cell := Escape(cells[i])
		t.cells = append(t.cells, cell)
		if len(cell) > t.widths[i] {
			t.widths[i] = max(t.widths[i], min(utf8.RuneCountInString(cell), t.Widest))
		}
	}
}

// Print writes the table's rows and then those of more, all in the same columns.
func (t *Table) Print(w io.Writer, more ...*Table) error {
	widths := slices.Clone(t.widths)
	for _, other := range more {
		for i, width := range other.widths {
			widths[i] = max(widths[i], width)
		}
	}
	tables := append([]*Table{t}, more...)
	texts := make(net.Buffers, len(tables))
	var all sync.WaitGroup
	for i, table := range tables {
		all.Go(func() { texts[i] = table.render(widths) })
	}
	all.Wait()
	_, err := texts.WriteTo(w)
	return err
}

func (t *Table) render(widths []int) []byte {
	width := 0
	for _, w := range widths {
		width += w + 2
	}
	text, spaces := make([]byte, 0, width*len(t.cells)/len(widths)), strings.Repeat(" ", width)
	for row := range slices.Chunk(t.cells, len(widths)) {
		text = appendRow(text, row, widths, spaces)
	}
	return text
}

// appendRow leaves no spaces at the end of the line.
func appendRow(line []byte, row []string, widths []int, spaces string) []byte {
	end := len(line)
	for i, cell := range row {
		if cell != "" {
			line = append(line, cell...)
			end = len(line)
		}
		line = append(line, spaces[:max(widths[i]-utf8.RuneCountInString(cell), 0)+2]...)
	}
	return append(line[:end], '\n')
}
