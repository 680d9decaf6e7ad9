package watchdog

import (
	"os/exec"
	"os/user"
	"strings"
)

// AccountName returns that of the account with a number, or "" if the machine cannot find one just now.
func AccountName(number string) string {
	if account, err := user.LookupId(number); err == nil {
		return account.Username
	}
	entry, _ := exec.Command("/usr/bin/getent", "passwd", "--", number).Output() // It prints nothing if it fails.
	name, _, _ := strings.Cut(string(entry), ":")
	return name
}
