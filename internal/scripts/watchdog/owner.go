package watchdog

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/agent"
)

// findOwner looks an account up. A static program can read only /etc/passwd and
// /etc/group, so what a site keeps in a directory service is left to getent and id.
func findOwner(name string) (*user.User, error) {
	if owner, err := user.Lookup(name); err == nil {
		return owner, nil
	}
	if fields := passwdEntry(name); fields != nil {
		return &user.User{Username: name, Uid: fields[2], Gid: fields[3], HomeDir: fields[5]}, nil
	}
	return nil, lookupError{fmt.Errorf("the node has no account named %q to run the script", name)}
}

// A lookupError may pass. A directory service that is away gives the same answer as for an account that does not exist.
type lookupError struct{ error }

// lookupPatience is for how long a launch repeats a look-up, if its window allows. That is also the pause between a job's tries.
const lookupPatience = 3 * time.Second

// awaitOwner is becomeOwner for a launch.
func awaitOwner(order *wire.StartShare) (*user.User, error) {
	for until := min(max(Now(), agent.Opening(order)).Add(lookupPatience), core.Time(order.Window.Closes).Add(-stalledAfter)); ; time.Sleep(longestNap) {
		owner, err := becomeOwner(order.Task)
		if _, mayPass := errors.AsType[lookupError](err); !mayPass || Now() >= until {
			return owner, err
		}
	}
}

// passwdEntry returns the seven fields of an account, or nil.
func passwdEntry(name string) []string {
	entry, _ := exec.Command("/usr/bin/getent", "passwd", "--", name).Output() // It prints nothing if it fails.
	// The name is checked because getent takes a number for a user's id.
	if fields := strings.Split(string(entry), ":"); len(fields) == 7 && fields[0] == name {
		return fields
	}
	return nil
}

// groupFor returns the group that a job was submitted in, if that is one of its owner's.
func groupFor(wanted *uint32, usual string, groups []string) string {
	if wanted != nil && slices.Contains(groups, fmt.Sprint(*wanted)) {
		return fmt.Sprint(*wanted)
	}
	return usual
}

func becomeOwner(task *wire.Task) (*user.User, error) {
	oomScore()
	name := task.User
	owner, err := findOwner(name)
	if err == nil {
		err = refuseRoot(task, owner)
	}
	if err != nil {
		return nil, err
	}
	if owner.Uid == strconv.Itoa(os.Geteuid()) {
		return owner, nil
	}
	if os.Geteuid() != 0 {
		return nil, fmt.Errorf("the node's agent does not run as root, so it cannot run a script as %q", name)
	}
	ids, err := idsOf(owner, task.Gid)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(syscall.Setgroups(ids[2:]), syscall.Setgid(ids[1]), syscall.Setuid(ids[0])); err != nil {
		return nil, fmt.Errorf("cannot become %q: %w", name, err)
	}
	return owner, nil
}

// idsOf returns an account's user id, the group that it is to run in, and then all its groups.
// It sets the account's group to that one.
func idsOf(owner *user.User, gid *uint32) ([]int, error) {
	name := owner.Username
	groups, err := exec.Command("/usr/bin/id", "-G", "--", name).Output()
	if err != nil {
		return nil, lookupError{fmt.Errorf("cannot list the groups of %q: %w", name, err)}
	}
	owner.Gid = groupFor(gid, owner.Gid, strings.Fields(string(groups)))
	var ids []int
	for _, text := range append([]string{owner.Uid, owner.Gid}, strings.Fields(string(groups))...) {
		id, err := strconv.Atoi(text)
		if err != nil {
			return nil, fmt.Errorf("the account %q has a bad id: %w", name, err)
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// ErrNoAccount is returned by Credential for a name that the machine does not know.
var ErrNoAccount = errors.New("no such account")

// Credential returns what a process needs in order to run as a user, in a group if it is theirs.
func Credential(name string, gid *uint32) (*syscall.Credential, error) {
	owner, err := findOwner(name)
	if err != nil {
		return nil, ErrNoAccount
	}
	ids, err := idsOf(owner, gid)
	if err != nil {
		return nil, err
	}
	credential := &syscall.Credential{Uid: uint32(ids[0]), Gid: uint32(ids[1])}
	for _, id := range ids[2:] {
		credential.Groups = append(credential.Groups, uint32(id))
	}
	return credential, nil
}
