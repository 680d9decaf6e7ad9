package jobspec

import (
	"cmp"
	"errors"
	"fmt"

	"tutti/api/tuttiv1"
)

// maxHostList bounds the host list of a drain or a window, in bytes.
const maxHostList = 256 << 10

// CheckDrain refuses a malformed request, without looking up its nodes.
func CheckDrain(r *tuttiv1.DrainRequest) error {
	if r.Dead && r.Resume {
		return errors.New("nodes cannot be declared dead and resumed at once")
	}
	return cmp.Or(checkSize("the host list", len(r.Nodes), maxHostList), checkText("the reason", r.Reason, MaxName))
}

// CheckWindow refuses a malformed maintenance window, without looking up its nodes.
func CheckWindow(w *tuttiv1.Window) error {
	switch {
	case w.GetName() == "":
		return errors.New("the window needs a name")
	case !within(w.From, 0, latestBegin) || !within(w.Until, 0, latestBegin):
		return fmt.Errorf("a window must lie from 1970 to 2100, in seconds since the Unix epoch, not from %.15g to %.15g", w.From, w.Until)
	case w.Until <= w.From:
		return errors.New("the window must end after it begins")
	}
	return cmp.Or(checkWord("the window's name", w.Name), CheckDrain(&tuttiv1.DrainRequest{Nodes: w.Nodes, Reason: w.Reason}))
}
