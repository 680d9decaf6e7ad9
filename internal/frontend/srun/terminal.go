package srun

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
)

var (
	shells       = strings.Fields("sh ash dash bash ksh mksh zsh csh tcsh fish")
	shellOptions = strings.Fields("-i -l -il -li -f --login --norc --noprofile")
)

// CheckTerminal refuses --pty for several tasks, since only the first would run. A bare shell
// is let through, because the others would have no input, and so do nothing.
func CheckTerminal(command []string, several bool) error {
	bare := slices.Contains(shells, filepath.Base(command[0])) &&
		!slices.ContainsFunc(command[1:], func(word string) bool { return !slices.Contains(shellOptions, word) })
	if several && !bare {
		return errors.New("--pty is for one task, on one node, or for a shell: give -N1 -n1, or use salloc")
	}
	return nil
}
