package cli

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tutti/internal/text/suggest"
)

// verbElsewhere gives Tutti's verb for the words that other tools use.
var verbElsewhere = map[string]string{
	"status": "show", "info": "show", "ls": "queue", "list": "queue", "jobs": "queue", "ps": "queue",
	"log": "output", "logs": "output", "tail": "output", "kill": "cancel", "rm": "cancel", "delete": "cancel",
	"start": "up", "stop": "down", "undrain": "resume",
	"sbatch": "submit", "squeue": "queue", "scancel": "cancel", "sacct": "history", "sinfo": "nodes",
}

// flagInSlurm gives Tutti's flag for the options of Slurm that are spelt otherwise.
var flagInSlurm = map[string]string{
	"time": "limit", "partition": "cluster", "p": "cluster", "mem": "memory", "tmp": "storage", "gres": "gpus",
	"gpus-per-node": "gpus", "cpus-per-task": "cpus", "c": "cpus", "constraint": "feature", "C": "feature",
	"dependency": "after", "d": "after", "wrap": "command", "job-name": "name", "export": "env", "parsable": "quiet",
	"starttime": "since", "endtime": "until",
}

// hintAtVerb returns the end of the error for an unknown verb.
func hintAtVerb(root *cobra.Command, word string) string {
	if verb := verbElsewhere[word]; verb != "" {
		return suggest.Hint(verb, []string{verb})
	}
	var known []string
	for _, cmd := range root.Commands() {
		if !cmd.Hidden {
			known = append(known, cmd.Name())
		}
	}
	return suggest.Hint(word, known)
}

// hintAtFlag adds what was probably meant to the error for an unknown flag, or a bad value.
func hintAtFlag(cmd *cobra.Command, err error) error {
	if invalid, ok := errors.AsType[*pflag.InvalidValueError](err); ok {
		return hintAtNumber(invalid)
	}
	unknown, ok := errors.AsType[*pflag.NotExistError](err)
	if !ok {
		return err
	}
	flags := cmd.Flags()
	meant := flagInSlurm[unknown.GetSpecifiedName()]
	if flags.Lookup(meant) == nil {
		var known []string
		flags.VisitAll(func(flag *pflag.Flag) { known = append(known, flag.Name) })
		meant = suggest.Near(unknown.GetSpecifiedName(), known)
	}
	if meant != "" {
		err = fmt.Errorf("%w; did you mean --%s?", err, meant) //nolint:revive,staticcheck // it is a question
	}
	if flags.Lookup("command") != nil && flags.NArg() > 0 && !isWorkflowFile(flags.Arg(0)) {
		err = fmt.Errorf("%w\nIf it is meant for %s, put -- before that script's arguments", err, flags.Arg(0))
	}
	return err
}

// hintAtNumber replaces the words of Go's parsers.
func hintAtNumber(err *pflag.InvalidValueError) error {
	number, ok := errors.AsType[*strconv.NumError](err)
	if !ok {
		return err
	}
	problem := "is out of range"
	if errors.Is(number, strconv.ErrSyntax) {
		problem = map[string]string{
			"ParseInt": "is not a whole number", "ParseUint": "is not a whole number from 0 up",
			"ParseFloat": "is not a number", "ParseBool": "is neither true nor false",
		}[number.Func]
	}
	return fmt.Errorf("--%s: %.40q %s", err.GetFlag().Name, err.GetValue(), cmp.Or(problem, "is not valid"))
}

// hintAtArguments replaces cobra's count of the arguments with the verb's form.
func hintAtArguments(cmd *cobra.Command, args []string, err error) error {
	switch {
	case err == nil || cmd.HasSubCommands():
		return err
	case cmd.Use == cmd.Name() && len(args) > 0:
		return fmt.Errorf("%s takes only flags, and not %.40q", cmd.Name(), args[0])
	}
	return fmt.Errorf("wrong arguments; the form is `%s %s`", cmd.Parent().CommandPath(), cmd.Use)
}
