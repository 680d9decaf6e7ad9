package slurm

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

func newFlags(name string) *pflag.FlagSet {
	flags := pflag.NewFlagSet(name, pflag.ContinueOnError)
	flags.SortFlags = false
	flags.SetOutput(io.Discard)
	return flags
}

// parse reads the options that have been declared. As in Slurm, a long option
// may be cut short: Parsl writes --job for --jobs.
func (c *command) parse(operands string) error {
	help := c.flags.Bool("help", false, "print this list")
	showVersion := c.flags.BoolP("version", "V", false, "print the version of Slurm whose formats these are")
	var names []string
	c.flags.VisitAll(func(flag *pflag.Flag) { names = append(names, flag.Name) })
	c.flags.SetNormalizeFunc(func(_ *pflag.FlagSet, name string) pflag.NormalizedName {
		return pflag.NormalizedName(expanded(name, names))
	})
	badVariable := c.preset()
	switch err := c.flags.Parse(c.args); {
	case *help || errors.Is(err, pflag.ErrHelp):
		c.printf("Usage: %s [OPTIONS] %s\nThis %[1]s is Tutti's. It refuses the options that are not listed.\n\n%[3]s", c.name, operands, c.flags.FlagUsages())
	case err != nil:
		return c.misuse(err, 1)
	case *showVersion:
		c.printVersion()
	case operands == "" && c.flags.NArg() > 0:
		return c.misuse(fmt.Errorf("unexpected argument %.40q", c.flags.Arg(0)), 1)
	default:
		return badVariable
	}
	return errAnswered
}

func (c *command) printVersion() { c.printf("slurm-tutti %s\n", version) }

func (c *command) misuse(err error, code int) error {
	cause := err.Error()
	if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok {
		cause = fmt.Sprintf("unrecognized option '--%s'", unknown.GetSpecifiedName())
		if unknown.GetSpecifiedShortnames() != "" {
			cause = fmt.Sprintf("invalid option -- '%s'", unknown.GetSpecifiedName())
		}
	}
	return exit{code, []string{c.name + ": " + cause, fmt.Sprintf(`Try "%s --help" for more information`, c.name)}}
}

// expanded returns the one name that begins with word or is its singular, or else word.
func expanded(word string, names []string) string {
	if singular := strings.TrimSuffix(word, "s"); slices.Contains(names, singular) {
		return singular
	}
	longer := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, word) })
	if len(longer) == 1 {
		return longer[0]
	}
	return word
}

// alreadySo declares options, each as "name" or "name,n", that ask for what is always the case.
func (c *command) alreadySo(options ...string) {
	for _, option := range options {
		name, letter, _ := strings.Cut(option, ",")
		c.flags.BoolP(name, letter, false, "accepted; it makes no difference here")
	}
}

// lifting declares a switch that undoes what earlier options have put in a filter.
func (c *command) lifting(filter *list, name, letter, usage string) *bool {
	given := new(bool)
	c.flags.BoolFuncP(name, letter, usage, bare(func() { *filter, *given = nil, true }))
	return given
}

// bare makes a switch refuse a value such as "false", as Slurm's do.
func bare(set func()) func(string) error {
	return func(value string) error {
		if value != "true" {
			return errors.New("it takes no value")
		}
		set()
		return nil
	}
}

// A list is an option's words, which commas separate.
type list []string

func (l *list) Type() string   { return "list" }
func (l *list) String() string { return strings.Join(*l, ",") }

// Set refuses an empty list, so that an unset shell variable does not pick every job.
func (l *list) Set(text string) error {
	words := splitList(text)
	if len(words) == 0 {
		return errors.New("it is empty")
	}
	*l = append(*l, words...)
	return nil
}

// A latest is a list of which only the option's last value counts, as in all of Slurm's
// commands but those for accounting.
type latest struct{ *list }

func (l latest) Set(text string) error {
	*l.list = nil
	return l.list.Set(text)
}

// A verbatim is a list of one word, which may have commas and spaces.
type verbatim struct{ *list }

func (v verbatim) Type() string { return "string" }

func (v verbatim) Set(text string) error {
	if text == "" {
		return errors.New("it is empty")
	}
	*v.list = list{text}
	return nil
}

// lastCounts makes every list that has been declared a [latest].
func (c *command) lastCounts() {
	c.flags.VisitAll(func(flag *pflag.Flag) {
		if l, ok := flag.Value.(*list); ok {
			flag.Value = latest{l}
		}
	})
}

// admits reports whether word passes the list as a filter.
func (l *list) admits(word string) bool { return len(*l) == 0 || slices.Contains(*l, word) }

// splitList splits at the commas that are outside brackets, and drops empty words.
func splitList(text string) (words []string) {
	depth, start := 0, 0
	for i, c := range []byte(text + ",") {
		switch {
		case c == '[':
			depth++
		case c == ']':
			depth--
		case c == ',' && depth <= 0 || i == len(text):
			if word := strings.TrimSpace(text[start:i]); word != "" {
				words = append(words, word)
			}
			start = i + 1
		}
	}
	return words
}
