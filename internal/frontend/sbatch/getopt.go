package sbatch

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// A source is where an option was given. Later sources override earlier ones.
type source int

const (
	// fromEarlierPart is for what a part of a hetjob inherits.
	fromEarlierPart source = iota + 1
	fromScript
	fromEnvironment
	fromCommandLine
)

// A setting is an option as it was given.
type setting struct {
	*option
	value, at string
	source    source
	// order counts the settings that were read before this one.
	order int
}

// A part holds the settings of one piece, by their options' names.
type part map[string]setting

// A scanner reads options as getopt_long does.
type scanner struct {
	*reader
	words  []word
	source source
	parts  []part
}

// scan reads options, and returns one part for each piece. On the command line
// it stops at the script's name, and returns the words from there on.
func (r *reader) scan(words []word, from source) ([]part, []word) {
	s := scanner{r, words, from, []part{{}}}
	for len(s.words) > 0 && r.err == nil {
		w := s.words[0]
		text := s.plainDashes(w)
		switch {
		case from == fromScript && isSeparator(text), from == fromCommandLine && text == ":":
			s.next()
			s.parts = append(s.parts, part{})
		case from == fromCommandLine && text == "--":
			return s.parts, s.words[1:]
		case strings.HasPrefix(text, "--"):
			s.long(s.next().at, text[2:])
		case strings.HasPrefix(text, "-") && text != "-":
			s.short(s.next().at, text[1:])
		case from == fromCommandLine:
			return s.parts, s.words
		case text == ":":
			r.fail(w.at, `a script separates its parts with "#SBATCH hetjob", not with ":"`)
		default:
			r.fail(w.at, "%.40q is not an option; quote a value that has spaces, and put # before a comment", text)
		}
	}
	return s.parts, nil
}

func (s *scanner) next() word {
	w := s.words[0]
	s.words = s.words[1:]
	return w
}

// plainDashes undoes what a word processor does to "-N" and "--nodes".
func (s *scanner) plainDashes(w word) string {
	rest := strings.TrimLeftFunc(w.text, isDash)
	dashes := w.text[:len(w.text)-len(rest)]
	if strings.Trim(dashes, "-") == "" {
		return w.text
	}
	plain := "-" + rest
	if name, _, _ := strings.Cut(rest, "="); exactOption(name) != nil || utf8.RuneCountInString(dashes) > 1 ||
		len(name) > 2 && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz-") == "" {
		plain = "-" + plain
	}
	s.warn(w.at, "%.40q is read as %.40q", w.text, plain)
	return plain
}

func (s *scanner) long(at, word string) {
	name, value, attached := strings.Cut(word, "=")
	o, err := longOption(name)
	if own := s.sallocs(func(o option) bool { return o.name == name }); own != nil {
		o, err = own, nil
	}
	switch {
	case err != nil:
		s.fail(at, "%w", err)
		return
	case o.takes == nothing && attached:
		s.fail(at, "--%s takes no value", o.name)
	case o.takes == nothing || o.takes == optional:
	case !attached:
		value = s.detachedValue(at, o)
	case value == "" && s.strayFollows(at):
		value = s.next().text
	}
	if name == "tasks" || name == "task" {
		s.warn(at, "--%s is short for --tasks-per-node, as in Slurm; the total is --ntasks", name)
	}
	s.set(o, value, at)
}

func (s *scanner) short(at, letters string) {
	// Slurm would read -output=x as the file "utput=x".
	if name, _, _ := strings.Cut(letters, "="); exactOption(name) != nil && (name != letters || s.strayFollows(at)) {
		s.fail(at, "-%s needs two dashes", name)
	}
	for letters != "" && s.err == nil {
		o := findOption(func(o *option) bool { return o.short == letters[0] && o.short != 0 })
		o = cmp.Or(o, s.sallocs(func(o option) bool { return o.short == letters[0] }))
		if o == nil {
			s.fail(at, "%w -%.1s", ErrNoOption, letters)
			return
		}
		value := ""
		letters = letters[1:]
		if o.takes != nothing {
			value, letters = letters, ""
		}
		if value == "" && (o.takes == amount || o.takes == text) {
			value = s.detachedValue(at, o)
		}
		s.set(o, value, at)
	}
}

// strayFollows reports whether the directive goes on with a word that is no
// option. Slurm refuses those, so taking one as a value changes no meaning.
func (s *scanner) strayFollows(at string) bool {
	return s.source == fromScript && len(s.words) > 0 && s.words[0].at == at &&
		strings.IndexFunc(s.words[0].text, isDash) != 0 && !isSeparator(s.words[0].text)
}

func (s *scanner) detachedValue(at string, o *option) string {
	if len(s.words) == 0 {
		s.fail(at, "--%s needs a value", o.name)
		return ""
	}
	w := s.next()
	if w.at != at {
		s.warn(at, "--%s has no value on its line, so it takes %.40q from the next directive, as in Slurm", o.name, w.text)
	} else if strings.HasPrefix(w.text, "--") {
		s.warn(at, "--%s takes %.40q as its value, as in Slurm", o.name, w.text)
	}
	if w.text == "=" && s.strayFollows(at) {
		w = s.next()
	}
	return w.text
}

func (s *scanner) set(o *option, value, at string) {
	if o.takes == amount {
		value = strings.TrimSpace(strings.TrimPrefix(value, "="))
	} else if strings.HasPrefix(value, "=") && o.ignored == "" {
		s.warn(at, "the value of --%s is %.40q, with the =, as in Slurm", o.name, value)
	}
	if o.means != "" {
		o = exactOption(o.means)
	}
	s.settings++
	given := setting{o, value, at, s.source, s.settings}
	if s.parts[len(s.parts)-1][o.name] = given; o.name == "mail-type" {
		s.mailTypes = append(s.mailTypes, given)
	}
}

// environment returns the settings that SBATCH_* variables make.
func (r *reader) environment() part {
	s := scanner{reader: r, source: fromEnvironment, parts: []part{{}}}
	variables := map[string]string{}
	for _, entry := range r.Env {
		name, value, _ := strings.Cut(entry, "=")
		if rest, own := strings.CutPrefix(name, cmp.Or(r.Interactive, "SBATCH_")); own {
			variables["SBATCH_"+rest] = value
		}
		if strings.HasPrefix(name, "SLURM_") {
			variables[name] = value
		}
	}
	for i := range options {
		o := &options[i]
		value, ok := variables[o.variable]
		switch {
		case !ok:
		case o.takes == nothing && !turnsOn(value):
			if slices.Contains([]string{"true", "on", "y"}, strings.ToLower(value)) {
				r.warn("$"+o.variable, "%q leaves --%s off, as in Slurm; give yes or 1", value, o.name)
			}
		default:
			s.set(o, value, "$"+o.variable)
		}
	}
	for _, other := range [][2]string{{"SBATCH_DEBUG", "verbose"}, {"SBATCH_WAIT4SWITCH", "switches"}, {"SLURM_HINT", "hint"}} {
		if value := variables[other[0]]; value != "" && value != "0" {
			s.set(exactOption(other[1]), value, "$"+other[0])
		}
	}
	return s.parts[0]
}

// turnsOn reads the variable of an option that takes no value, as Slurm does.
func turnsOn(value string) bool {
	n, err := strconv.ParseInt(strings.TrimSpace(value), 10, 64)
	return value == "" || strings.EqualFold(value, "yes") || err == nil && n != 0
}
