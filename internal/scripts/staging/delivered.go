package staging

import (
	"errors"
	"fmt"
	"os"
)

// A machine that has lost a transfer to another may go on trying until its lease ends, and the job may have started by then.
// So the try that completes a job's inputs marks that in the ledger before it reports. No try that finds the mark writes anything.

var errDelivered = broken(errors.New("another try has delivered the inputs"))

func (l *ledger) deliveryName() string {
	return fmt.Sprintf("inputs-%d-%d-%016x", l.Order.Partner, l.Order.Job, l.Order.Id)
}

// isDelivered opens the folder afresh, since a network file system may remember that a name was missing.
func (l *ledger) isDelivered() bool {
	return l != nil && !l.Order.Results && l.inFolder(func(root *os.Root) error {
		folder, err := root.OpenRoot(l.name(closedFolder))
		if err != nil {
			return err
		}
		defer folder.Close()
		_, err = folder.Lstat(l.deliveryName())
		return err
	}) == nil
}

// markDelivered needs no sync. If the disk forgets the mark, every try that could have needed it has died.
func (l *ledger) markDelivered() error {
	return l.excuse(l.inFolder(func(root *os.Root) error {
		if err := root.MkdirAll(l.name(closedFolder), 0o777); err != nil {
			return err
		}
		return root.WriteFile(l.name(closedFolder, l.deliveryName()), nil, 0o600)
	}))
}
