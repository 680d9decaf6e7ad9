package slurm

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"tutti/internal/text/term"
)

// A layout is a format that has been read. It prints every command's tables.
type layout[T any] struct {
	prefix  string
	columns []column[T]
	// delimiter is set in a parsable table.
	delimiter string
	headless  bool
	// A ruled table has dashes under its header, and ends a cut value with a plus.
	ruled bool
}

type column[T any] struct {
	*field[T]
	// width is 0 if the value takes the room that it needs.
	width int
	right bool
	// fitted asks for the width of the longest value.
	fitted bool
	suffix string
	// reserved holds the characters with which a user's text could forge a column.
	reserved string
}

func (l *layout[T]) traits() (all trait) {
	for _, c := range l.columns {
		all |= c.traits
	}
	return all
}

// separators returns the characters at which a program would split a line.
func (l *layout[T]) separators() string {
	if l.delimiter != "" {
		return l.delimiter
	}
	literal := l.prefix
	for _, c := range l.columns {
		literal += c.suffix
	}
	found := strings.Map(func(c rune) rune {
		if strings.ContainsRune(" |;,:", c) || unicode.IsControl(c) {
			return c
		}
		return -1
	}, literal)
	if found == "" {
		return " "
	}
	return found
}

// harmless escapes a user's text, and puts an underscore for each reserved character.
func harmless(text, reserved string) string {
	spaces := strings.Contains(reserved, " ")
	return strings.Map(func(c rune) rune {
		if strings.ContainsRune(reserved, c) || spaces && unicode.IsSpace(c) {
			return '_'
		}
		return c
	}, term.Escape(text))
}

func (c *column[T]) value(r *T) string {
	if c.traits&free != 0 {
		return harmless(c.text(r), c.reserved)
	}
	return c.text(r)
}

// print adds a table to the command's output. A long one is laid out on several cores.
func (l *layout[T]) print(to *command, rows []*T) {
	l.prepare(rows)
	if !l.headless {
		to.output = append(to.output, l.line(nil, false, func(c *column[T]) string { return c.header }))
	}
	if !l.headless && l.ruled {
		to.output = append(to.output, l.line(nil, false, func(c *column[T]) string { return strings.Repeat("-", c.width) }))
	}
	to.output = append(to.output, term.InChunks(rows, func(chunk []*T) []byte {
		text := make([]byte, 0, 100*len(chunk))
		for _, r := range chunk {
			text = l.line(text, true, func(c *column[T]) string { return c.value(r) })
		}
		return text
	})...)
}

func (l *layout[T]) prepare(rows []*T) {
	separators := l.separators()
	for i := range l.columns {
		c := &l.columns[i]
		// Spaces in the last field displace no other.
		c.reserved = separators
		if i == len(l.columns)-1 {
			c.reserved = strings.ReplaceAll(separators, " ", "")
		}
		if c.fitted {
			c.width = max(len(c.header), len("PARTITION"))
		}
		// Programs read a ruled table by its dashes, so a long id moves those too.
		if c.fitted || l.ruled && c.traits&identifying != 0 {
			for _, r := range rows {
				c.width = max(c.width, utf8.RuneCountInString(c.value(r)))
			}
		}
	}
}

func (l *layout[T]) line(text []byte, values bool, cell func(*column[T]) string) []byte {
	text = append(text, l.prefix...)
	for i := range l.columns {
		c := &l.columns[i]
		value := cell(c)
		spare := c.width - utf8.RuneCountInString(value)
		switch {
		case spare >= 0 || c.width == 0 || values && c.traits&whole != 0:
		case values && l.ruled:
			value = firstRunes(value, c.width-1) + "+"
		default:
			value = firstRunes(value, c.width)
		}
		if c.right {
			text = append(appendSpaces(text, spare), value...)
		} else {
			text = appendSpaces(append(text, value...), spare)
		}
		text = append(text, c.suffix...)
		// A width that left a blank after Slurm's ids may be filled by ours, which must not run into the next value.
		if values && c.traits&identifying != 0 && c.width > 0 && spare <= 0 && c.suffix == "" && i+1 < len(l.columns) {
			text = append(text, ' ')
		}
	}
	return append(text, '\n')
}

func firstRunes(text string, n int) string {
	for i := range text {
		n--
		if n < 0 {
			return text[:i]
		}
	}
	return text
}

func appendSpaces(text []byte, n int) []byte { return append(text, strings.Repeat(" ", max(n, 0))...) }
