package sbatch

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tutti/internal/text/suggest"
)

// A word is one argument, with its quotes removed.
type word struct {
	text string
	// at is "job.sh:3" for a directive's word, and empty on the command line.
	at string
}

func wordsOf(args []string) []word {
	words := make([]word, len(args))
	for i, arg := range args {
		words[i].text = arg
	}
	return words
}

// HasDirectives reports whether a script has a line that is, or seems meant to
// be, a directive.
func HasDirectives(script string) bool {
	for line := range strings.Lines(script) {
		if _, ok := cutDirective(line); ok || nearDirective(line) {
			return true
		}
	}
	return false
}

// cutDirective returns what follows the mark with which a directive starts.
func cutDirective(line string) (string, bool) {
	if rest, ok := strings.CutPrefix(line, "#SLURM"); ok && strings.HasPrefix(strings.TrimSpace(rest), "-") {
		return rest, true
	}
	return strings.CutPrefix(line, "#SBATCH")
}

// nearDirective finds slips such as " #SBATCH", "#sbatch", "# SBATCH", "#SBTACH"
// and "SBATCH". "##SBATCH" is how people turn a directive off, and "# sbatch -N 2"
// is how they quote a command.
func nearDirective(line string) bool {
	rest, commented := strings.CutPrefix(strings.TrimSpace(line), "#")
	if !commented && !strings.HasPrefix(rest, "SBATCH") {
		return false
	}
	fields := strings.Fields(strings.TrimLeft(rest, "!$"))
	if len(fields) < 2 || !isSeparator(fields[1]) && strings.IndexFunc(fields[1], isDash) != 0 {
		return false
	}
	mark := fields[0]
	if mark != strings.ToUpper(mark) {
		return strings.EqualFold(mark, "SBATCH") && strings.HasPrefix(rest, mark)
	}
	return mark[0] != '#' && len(mark) >= len("BATCH") && suggest.Near(mark, []string{"sbatch"}) != ""
}

func isDash(c rune) bool { return unicode.Is(unicode.Dash, c) }

func isSeparator(text string) bool {
	return strings.EqualFold(text, "hetjob") || strings.EqualFold(text, "packjob")
}

// header returns the words of the directives above the script's first command.
// foreign is the place of the first line that is meant for PBS or LSF.
func (r *reader) header(name, script string) (words []word, foreign string) {
	number, command := 0, 0
	for line := range strings.Lines(script) {
		number++
		at := func() string { return fmt.Sprint(name, ":", number) }
		rest, directive := cutDirective(line)
		switch trimmed := strings.TrimSpace(line); {
		case directive && command == 0:
			words = append(words, r.split(strings.TrimSuffix(rest, "\n"), at())...)
		case command != 0 && (directive || nearDirective(line)):
			r.warn(at(), "%.60q is skipped, as in Slurm, because it is below the first command, on line %d", trimmed, command)
		case command != 0 || trimmed == "":
		case nearDirective(line):
			r.warn(at(), "%.60q is skipped, as in Slurm, because the line does not start with exactly #SBATCH", trimmed)
			fallthrough
		default:
			if trimmed[0] != '#' {
				command = number
			} else if foreign == "" && slices.Contains([]string{"#PBS", "#BSUB"}, strings.Fields(line)[0]) {
				foreign = at()
			}
		}
	}
	return words, foreign
}

// closers maps the quotes that open a string to those that close it. The curly
// ones come from pasting out of a document.
func closers(c rune) string {
	switch c {
	case '"', '\'':
		return string(c)
	case '“', '„':
		return `”“"`
	case '‘':
		return "’'"
	}
	return ""
}

// split cuts a directive into words as Slurm does: quotes and backslashes protect
// spaces, a bare # starts a comment, and nothing is expanded.
func (r *reader) split(line, at string) []word {
	var words []word
	var current strings.Builder
	started, escaped, closing := false, false, ""
	finish := func() {
		if started {
			words = append(words, word{current.String(), at})
		}
		started = false
		current.Reset()
	}
	for i, c := range line {
		switch {
		case escaped:
			escaped, started = false, true
			current.WriteRune(c)
		case c == '\\':
			escaped = true
		case strings.ContainsRune(closing, c):
			closing = ""
		case closing != "":
			current.WriteRune(c)
		case closers(c) != "":
			started, closing = true, closers(c)
			if c > unicode.MaxASCII {
				r.warn(at, "%c is read as a plain quote", c)
			}
		case c == '#':
			if started {
				r.warn(at, "%.40q is a comment, as in Slurm; to keep a # in a value, quote it", line[i:])
			}
			finish()
			return words
		case unicode.IsSpace(c) || c == '\u200b':
			finish()
		default:
			started = true
			current.WriteRune(c)
		}
	}
	if closing != "" {
		r.fail(at, "a quote is not closed")
	} else if escaped {
		r.warn(at, `a \ does not continue a directive, as in Slurm: the next line needs its own #SBATCH, or it is skipped`)
	}
	finish()
	return words
}
