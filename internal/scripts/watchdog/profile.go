package watchdog

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// A shell's start-up files may set PATH afresh, and shells have no hook that runs after them. So the
// #! line, which the shell would only skip, is replaced by one that puts Slurm's commands first again.
// That line also moves the true script into place, since a script may read or submit itself.

// A dialect is how one family of shells says that.
type dialect struct {
	// line takes the folder of commands, and then the words that move the script.
	line string
	// escapes make a word fit between single quotes.
	escapes *strings.Replacer
}

var (
	// A profile may have made PATH read-only, and then an assignment would end the shell.
	bourne = dialect{`{ if (PATH=); then PATH=%s${PATH+:}${PATH-}; fi; %s || :; } 2>/dev/null`, strings.NewReplacer(`'`, `'\''`)}
	cShell = dialect{`set path = (%s $path:q); %s`, strings.NewReplacer(`'`, `'\''`, `!`, `\!`)}
	fish   = dialect{`set -gx PATH %s $PATH; %s`, strings.NewReplacer(`'`, `\'`, `\`, `\\`)}
)

func (d *dialect) quote(word string) string { return "'" + d.escapes.Replace(word) + "'" }

// dialectOf returns nil unless the program of a #! line is a shell that reads start-up files.
func dialectOf(program []string) *dialect {
	words := slices.Concat(program[:1], strings.Fields(strings.Join(program[1:], " ")))
	if filepath.Base(words[0]) == "env" {
		words = slices.DeleteFunc(words[1:], func(word string) bool { return word == "-S" })
	}
	if len(words) == 0 || hasOperand(words) {
		return nil
	}
	has := func(letter, long string) bool {
		return slices.ContainsFunc(words[1:], func(o string) bool {
			return o == long || strings.HasPrefix(o, "-") && !strings.HasPrefix(o, "--") && strings.Contains(o, letter)
		})
	}
	switch shell := filepath.Base(words[0]); {
	case has("r", "--restricted"), has("c", "--command"), has("s", "-s"):
	case shell == "zsh", slices.Contains([]string{"sh", "bash", "dash", "ksh", "ksh93", "mksh"}, shell) && has("l", "--login"):
		return &bourne
	case (shell == "csh" || shell == "tcsh") && !has("f", "-f"):
		return &cShell
	case shell == "fish":
		return &fish
	}
	return nil
}

// hasOperand reports whether a shell is given something else to run, so that the script may be in any language.
func hasOperand(words []string) bool {
	for i := 1; i < len(words); i++ {
		if !strings.ContainsAny(words[i][:1], "-+") {
			return true
		}
		if strings.HasSuffix(strings.ToLower(words[i]), "o") {
			i++ // The next word names an option.
		}
	}
	return false
}

// outlastProfile has the script in file put a folder first on its PATH, if its shell may have dropped that.
func outlastProfile(file, text, commands string) error {
	const move = "/bin/mv"
	d := dialectOf(interpreter(text))
	if d == nil || unix.Access(move, unix.X_OK) != nil {
		return nil //nolint:nilerr // The script runs as it is.
	}
	kept := file + ".kept"
	_, rest, _ := strings.Cut(text, "\n")
	first := fmt.Sprintf(d.line, d.quote(commands), move+" -f "+d.quote(kept)+" "+d.quote(file))
	return cmp.Or(os.WriteFile(kept, []byte(text), 0o700), os.WriteFile(file, []byte(first+"\n"+rest), 0o700))
}
