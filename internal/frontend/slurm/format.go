package slurm

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

const (
	maxWidth = 1024
	// namedWidth is the width of a field of --Format that is given none.
	namedWidth = 20
	digits     = "0123456789"
)

// size reads a width, and returns the text after it.
func (c *column[T]) size(text string) (rest string, err error) {
	rest = strings.TrimLeft(text, digits)
	if c.width, err = strconv.Atoi("0" + text[:len(text)-len(rest)]); err != nil || c.width > maxWidth {
		return "", fmt.Errorf("a field may be at most %d wide", maxWidth)
	}
	return rest, nil
}

// lettered reads a format such as "%.18i %#P|%T".
func (all fields[T]) lettered(format string) (*layout[T], error) {
	items := strings.Split(format, "%")
	l := &layout[T]{prefix: items[0]}
	for _, item := range items[1:] {
		var c column[T]
		// Many people write a minus, as for printf. Left is the default.
		item, c.right = strings.CutPrefix(strings.TrimPrefix(item, "-"), ".")
		item, c.fitted = strings.CutPrefix(item, "#")
		item, err := c.size(item)
		if err != nil {
			return nil, err
		}
		letter := item[:min(1, len(item))]
		if strings.HasPrefix(item, "all") {
			letter = "all"
		}
		if c.field, err = all.find(letter); err != nil {
			return nil, err
		}
		c.suffix = item[1:]
		l.columns = append(l.columns, c)
	}
	return l, nil
}

// named reads a format such as "JobID,Name:.30|,State".
func (all fields[T]) named(format string) (l *layout[T], err error) {
	l = &layout[T]{}
	for item := range strings.FieldsFuncSeq(format, func(c rune) bool { return c == ',' }) {
		// The last place is kept blank, so that a long value does not run into the next.
		c := column[T]{width: namedWidth - 1, suffix: " "}
		name, size, sized := strings.Cut(item, ":")
		if c.field, err = all.find(strings.TrimSpace(name)); err != nil {
			return nil, err
		}
		if sized {
			size, c.right = strings.CutPrefix(size, ".")
			if c.suffix, err = c.size(size); err != nil {
				return nil, err
			}
		}
		l.columns = append(l.columns, c)
	}
	return l, nil
}

// queueStyle holds the options that squeue and sinfo have for their tables.
type queueStyle struct {
	lettered, named, sort string
	headless, long        bool
}

func (s *queueStyle) declare(flags *pflag.FlagSet) {
	flags.StringVarP(&s.lettered, "format", "o", "", "fields by letter, each as %[[.]width]letter")
	flags.StringVarP(&s.named, "Format", "O", "", "fields by name, each as name[:[.]width[suffix]]")
	flags.StringVarP(&s.sort, "sort", "S", "", "the fields to sort by, each with - to reverse it")
	flags.BoolVarP(&s.headless, "noheader", "h", false, "print no header")
	flags.BoolVarP(&s.long, "long", "l", false, "print more fields")
}

// queueLayout takes the format from the options, or the environment, or else usual.
func queueLayout[T any](c *command, s queueStyle, all fields[T], usual string) (l *layout[T], err error) {
	if variable := strings.ToUpper(c.name) + "_FORMAT"; s.lettered == "" && s.named == "" && !s.long {
		s.lettered, s.named = os.Getenv(variable), os.Getenv(variable+"2")
	} else if s.lettered != "" && s.named != "" {
		return nil, errors.New("--format and --Format cannot both be given")
	}
	if s.lettered == "" && s.named != "" {
		l, err = all.named(s.named)
	} else {
		l, err = all.lettered(cmp.Or(s.lettered, usual))
	}
	if err != nil {
		return nil, err
	}
	l.headless = s.headless
	if s.long && !s.headless {
		c.printf("%s\n", c.now.Format("Mon Jan 02 15:04:05 2006"))
	}
	return l, nil
}

// ruledStyle holds the options that sacct, sacctmgr and sshare have for their tables.
type ruledStyle struct {
	format                  list
	delimiter               string
	headless, ended, parted bool
}

func (s *ruledStyle) declare(flags *pflag.FlagSet) {
	flags.VarP(&s.format, "format", "o", "fields by name, each as name[%[-]width]")
	flags.BoolVarP(&s.headless, "noheader", "n", false, "print no header")
	flags.BoolVarP(&s.ended, "parsable", "p", false, "end each field with a delimiter")
	flags.BoolVarP(&s.parted, "parsable2", "P", false, "put a delimiter between fields")
	flags.StringVar(&s.delimiter, "delimiter", "|", "the delimiter")
}

// ruled reads a format such as "JobID,State%20".
func (all fields[T]) ruled(s ruledStyle, usual string) (l *layout[T], err error) {
	if len(s.format) == 0 {
		s.format = splitList(usual)
	}
	l = &layout[T]{headless: s.headless, ruled: !s.ended && !s.parted}
	for _, item := range s.format {
		name, size, sized := strings.Cut(item, "%")
		c := column[T]{suffix: " "}
		if c.field, err = all.find(name); err != nil {
			return nil, err
		}
		width := c.field.width
		if sized {
			if width, err = strconv.Atoi(size); err != nil || width > maxWidth || width < -maxWidth {
				return nil, fmt.Errorf("the width in %.40q is not a number up to %d", item, maxWidth)
			}
		}
		c.width, c.right = max(width, -width), width > 0
		if !l.ruled {
			c.width, c.suffix, l.delimiter = 0, s.delimiter, s.delimiter
		}
		l.columns = append(l.columns, c)
	}
	if s.parted {
		l.columns[len(l.columns)-1].suffix = ""
	}
	return l, nil
}
