package watchdog

import (
	"fmt"
	"os"
	"regexp"
	"strings"
)

// A bashHook is a file that bash reads in place of the user's BASH_ENV, if there is one. It mends PATH, and then reads that.
type bashHook struct{ file, users string }

// readAsBash reads a file as bash reads that of BASH_ENV: -e and traps act within it, but not on its last status.
// The "!" sees to the latter. Without "builtin", it would turn them off within the file too.
// A shell that its profile has restricted refuses "." with a path.
const readAsBash = `__tutti=%s
case $__tutti in '~/'*) __tutti=~/${__tutti#??};; /*|'') ;; *) __tutti=./$__tutti; esac
if [[ ! -e $__tutti ]]; then :; elif [[ $- != *r* ]]; then ! builtin . "$__tutti"; else ! builtin eval "$(<"$__tutti")"; fi
unset __tutti
`

// homePrefix is left out of quotes, so that bash expands it.
var homePrefix = regexp.MustCompile(`^~[\w.+-]*/`)

func (h bashHook) write(commands string) error {
	home := homePrefix.FindString(h.users)
	rest := h.users[len(home):]
	name := home + bourne.quote(rest)
	if strings.ContainsAny(rest, "$`") {
		name = home + `"` + rest + `"` // Bash expands it so.
	}
	text := fmt.Sprintf(mendPath, bourne.quote(commands)) + "\n" + h.restore() + "\n" + fmt.Sprintf(readAsBash, name)
	return os.WriteFile(h.file, []byte(text), 0o600)
}

// restore returns a command that gives BASH_ENV back to the user, unless the profile has taken it.
func (h bashHook) restore() string {
	undo := "unset BASH_ENV"
	if h.users != "" {
		undo = "BASH_ENV=" + bourne.quote(h.users)
	}
	return fmt.Sprintf(`{ case ${BASH_ENV-} in %s) if (BASH_ENV=); then %s; fi; esac; } 2>/dev/null`, bourne.quote(h.file), undo)
}
