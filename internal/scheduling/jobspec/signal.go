package jobspec

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

const (
	// maxSignal is the last of Linux's real-time signals.
	maxSignal = 64
	// maxBefore and usualBefore are Slurm's, in seconds.
	maxBefore, usualBefore = 65535, 60
	// keptStreaks is how many streaks of one signal can wait for a node that is out of touch.
	keptStreaks = 4096
)

// signalNames is indexed by Linux's numbers, whatever system a client runs on.
var signalNames = []string{
	"", "HUP", "INT", "QUIT", "ILL", "TRAP", "ABRT", "BUS", "FPE", "KILL", "USR1", "SEGV", "USR2", "PIPE", "ALRM", "TERM",
	"STKFLT", "CHLD", "CONT", "STOP", "TSTP", "TTIN", "TTOU", "URG", "XCPU", "XFSZ", "VTALRM", "PROF", "WINCH", "IO", "PWR", "SYS",
}

// ParseSignal reads "USR1", "SIGUSR1" or "10", in any case.
func ParseSignal(text string) (int32, error) {
	word := strings.ToUpper(strings.TrimSpace(text))
	number, err := strconv.Atoi(word)
	if err != nil {
		number = slices.Index(signalNames, strings.TrimPrefix(word, "SIG"))
	}
	if number < 1 || number > maxSignal {
		return 0, fmt.Errorf("%.20q is not a signal: give a name such as USR1, or a number from 1 to %d", text, maxSignal)
	}
	return int32(number), nil
}

// SignalName returns a checked signal's name without its SIG, or else its number.
func SignalName(number int32) string {
	if int(number) < len(signalNames) {
		return signalNames[number]
	}
	return fmt.Sprint(number)
}

// ParseWarning reads Slurm's [{R|B}:]signal[@seconds]. R concerns reservations, which Tutti lacks.
func ParseWarning(text string) (*tuttiv1.Warning, error) {
	warning := &tuttiv1.Warning{Signal: &tuttiv1.Signal{}, Before: usualBefore}
	if flags, rest, found := strings.Cut(text, ":"); found {
		flags = strings.ToUpper(strings.TrimSpace(flags))
		if !slices.Contains([]string{"B", "R", "BR", "RB"}, flags) {
			return nil, errors.New("give [B:]signal[@seconds], as in B:USR1@300")
		}
		text = rest
		if flags != "R" {
			warning.Signal.Target = tuttiv1.Signal_TARGET_SCRIPT
		}
	}
	name, seconds, timed := strings.Cut(text, "@")
	if timed {
		before, err := strconv.ParseUint(strings.TrimSpace(seconds), 10, 16)
		if err != nil {
			return nil, fmt.Errorf("%.20q is not a number of seconds from 0 to %d", seconds, maxBefore)
		}
		warning.Before = float64(before)
	}
	var err error
	warning.Signal.Number, err = ParseSignal(name)
	return warning, err
}

// DescribeSignal says what a checked signal is, and who gets it.
func DescribeSignal(signal *tuttiv1.Signal) string {
	if signal.Restart {
		return "a restart"
	}
	whom := [...]string{"its steps", "its script", "all its processes"}
	return fmt.Sprintf("signal %s to %s", SignalName(signal.Number), whom[signal.Target])
}

// CheckSignal refuses one that is missing or out of range.
func CheckSignal(signal *tuttiv1.Signal) error {
	if number := signal.GetNumber(); (number < 1 || number > maxSignal) && !signal.GetRestart() {
		return fmt.Errorf("the signal's number is %d, and must be from 1 to %d", number, maxSignal)
	}
	if _, known := tuttiv1.Signal_Target_name[int32(signal.Target)]; !known {
		return fmt.Errorf("the signal has the unknown target %d", signal.Target)
	}
	return nil
}

func checkWarning(warning *tuttiv1.Warning) error {
	if warning == nil {
		return nil
	}
	if inRange := warning.Before >= 0 && warning.Before <= maxBefore; !inRange {
		return fmt.Errorf("the warning comes %v s before the limit, and must be from 0 to %d", warning.Before, maxBefore)
	}
	if warning.Signal.GetRestart() {
		return errors.New("a warning must be a signal, and not a restart")
	}
	return CheckSignal(warning.Signal)
}

// MaySignal is like MayCancel.
func MaySignal(owner, user string, admin bool) error { return mayChange("signal", owner, user, admin) }

// Crowded reports whether more signals should be refused while a node is out of touch, since they could push out
// some that it has not had. The room that is left is for those that come as it falls silent, and as it returns.
func Crowded(sent *wire.Signals) bool { return len(sent.GetEarlier()) >= keptStreaks/2 }

// WithSignal returns a new list that has one more than sent, which may be nil.
func WithSignal(sent *wire.Signals, signal *tuttiv1.Signal) *wire.Signals {
	streaks, streak := streaksOf(sent), &wire.Signals_Streak{Signal: signal, Times: 1}
	if last := len(streaks) - 1; last >= 0 && proto.Equal(streaks[last].Signal, signal) {
		streak.Times, streaks = streaks[last].Times+1, streaks[:last]
	}
	streaks = append(streaks, streak)
	return &wire.Signals{Count: sent.GetCount() + 1, Earlier: streaks[max(0, len(streaks)-keptStreaks):]}
}

// streaksOf returns a copy of a list's streaks, with the signals that formats up to 5 saved one by one.
func streaksOf(sent *wire.Signals) []*wire.Signals_Streak {
	streaks := slices.Clone(sent.GetEarlier())
	for _, signal := range sent.GetLatest() {
		streaks = append(streaks, &wire.Signals_Streak{Signal: signal, Times: 1})
	}
	return streaks
}

// SignalsAfter returns those of the signals that come after so many, in order.
func SignalsAfter(sent *wire.Signals, had uint32) []*tuttiv1.Signal {
	wanted := int(max(sent.Count, had) - had)
	var signals []*tuttiv1.Signal
	for _, streak := range slices.Backward(streaksOf(sent)) {
		for range min(int(streak.Times), wanted-len(signals)) {
			signals = append(signals, streak.Signal)
		}
	}
	slices.Reverse(signals)
	return signals
}
