package watchdog

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"tutti/internal/scripts/jobenv"
)

// A shell's start-up files may set PATH afresh, and shells have no hook that runs after them. So the
// #! line, which the shell would only skip, is replaced by one that puts Slurm's commands first again.
// That line also moves the true script into place, since a script may read or submit itself.
// Csh is left alone, because any error would end its script, and it has no way to try something first.

// A dialect is how one family of shells says that.
type dialect struct {
	// line takes the folder of commands, and then the words that move the script.
	line string
	// escapes make a word fit between single quotes.
	escapes *strings.Replacer
}

// mendPath tries first, since a profile may have made PATH read-only, and an assignment would then end the shell.
const mendPath = `{ case ${PATH-} in %[1]s:*) ;; *) if (PATH=); then PATH=%[1]s${PATH+:}${PATH-}; fi; esac; } 2>/dev/null`

var (
	// A shell that its profile has restricted may do neither.
	bourne = dialect{`{ case $- in *r*) ;; *) ` + mendPath + `; { %[2]s || :; } 2>/dev/null; esac; }`, strings.NewReplacer(`'`, `'\''`)}
	fish   = dialect{`set -gx PATH %s $PATH; %s`, strings.NewReplacer(`'`, `\'`, `\`, `\\`)}
)

func (d *dialect) quote(word string) string { return "'" + d.escapes.Replace(word) + "'" }

// A shell is the program of a #! line, and its options. It has no name unless it is the one to read the script.
type shell struct {
	name    string
	options []string
}

func shellOf(program []string) shell {
	words := slices.Concat(program[:1], strings.Fields(strings.Join(program[1:], " ")))
	if filepath.Base(words[0]) == "env" {
		words = slices.DeleteFunc(words[1:], func(word string) bool { return word == "-S" })
	}
	if len(words) == 0 || hasOperand(words) {
		return shell{}
	}
	if s := (shell{filepath.Base(words[0]), words[1:]}); !s.has("c", "--command") && !s.has("s", "-s") {
		return s
	}
	return shell{}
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

func (s shell) has(letter, long string) bool {
	return slices.ContainsFunc(s.options, func(o string) bool {
		return o == long || strings.HasPrefix(o, "-") && !strings.HasPrefix(o, "--") && strings.Contains(o, letter)
	})
}

func (s shell) isLogin() bool      { return s.has("l", "--login") }
func (s shell) isRestricted() bool { return s.has("r", "--restricted") }

// dialect returns nil unless the shell reads start-up files, and can run a first line.
func (s shell) dialect() *dialect {
	switch {
	case s.isRestricted():
	case s.name == "zsh", slices.Contains([]string{"sh", "bash", "dash", "ksh", "ksh93", "mksh"}, s.name) && s.isLogin():
		return &bourne
	case s.name == "fish":
		return &fish
	}
	return nil
}

// outlastProfile has the script in file put a folder first on its PATH, if its shell may have dropped that.
// It returns the environment to run it with.
func outlastProfile(file, text, commands string, env []string) ([]string, error) {
	const move = "/bin/mv"
	s := shellOf(interpreter(text))
	var restore string // A profile that fails keeps bash from reading the hook.
	if users := jobenv.Value(env, "BASH_ENV"); s.needsHook(users) {
		hook := bashHook{file + ".env", users}
		if err := hook.write(commands); err != nil {
			return nil, err
		}
		env, restore = jobenv.Merge(env, []string{"BASH_ENV=" + hook.file}), hook.restore()+"; "
	}
	d, movable := s.dialect(), unix.Access(move, unix.X_OK) == nil
	if d == nil || !movable {
		return env, nil
	}
	kept := file + ".kept"
	_, rest, _ := strings.Cut(text, "\n")
	first := fmt.Sprintf(d.line, d.quote(commands), restore+move+" -f "+d.quote(kept)+" "+d.quote(file))
	return env, cmp.Or(os.WriteFile(kept, []byte(text), 0o700), os.WriteFile(file, []byte(first+"\n"+rest), 0o700))
}

// needsHook reports whether this is a login bash for which the first line is too late: one that reads the
// user's BASH_ENV before that, or is restricted by then.
func (s shell) needsHook(usersBashEnv string) bool {
	return s.name == "bash" && s.isLogin() && !s.has("i", "-i") && !s.has("p", "--posix") && (usersBashEnv != "" || s.isRestricted())
}
