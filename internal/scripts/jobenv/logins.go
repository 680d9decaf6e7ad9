package jobenv

import (
	"fmt"

	"tutti/internal/contract/wire"
)

// LoginMarkName is like that of a locale's variable, since ssh and sshd are commonly set to pass those on.
const LoginMarkName = "LC_TUTTI_JOB"

// LoginMark is the entry by which an attempt's nodes know what it has started on them by ssh.
func LoginMark(order *wire.StartShare) string {
	return fmt.Sprintf("%s=%d.%d", LoginMarkName, order.Job, order.Attempt)
}

// ofLogins is empty for a script that has no other node.
func ofLogins(order *wire.StartShare) []string {
	if len(order.Setting.GetCpus()) < 2 && !order.Task.Script.GetHetjob() {
		return nil
	}
	return []string{LoginMark(order)}
}
