package watchdog

import (
	"cmp"
	"os"
	"os/user"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"tutti/internal/contract/rows"
	"tutti/internal/scripts/pmix"
)

// removeScratch removes the folders that a share has left. Their owner can have moved anyone's
// files into them, and anyone can make one with such a name. So it removes only the owner's
// own, and only with the owner's rights.
func removeScratch(spec *rows.WatchdogSpec) {
	folders := append(pmix.Folders(filepath.Base(spec.Scratch)), spec.Scratch)
	folders = slices.DeleteFunc(folders, func(path string) bool { return ownerOfFile(path) == "" })
	if len(folders) == 0 {
		return
	}
	owner, err := findOwner(spec.Order.Task.GetUser())
	if err != nil {
		return
	}
	withFileRights(owner, func() {
		for _, path := range folders {
			if ownerOfFile(path) == owner.Uid {
				_ = os.RemoveAll(path) // The owner may have made it impossible to remove.
			}
		}
	})
}

// ownerOfFile returns a user's id, or nothing if there is no such file. It follows no link.
func ownerOfFile(path string) string {
	var file syscall.Stat_t
	if syscall.Lstat(path, &file) != nil {
		return ""
	}
	return strconv.FormatUint(uint64(file.Uid), 10)
}

// withFileRights does some work with no more rights to files than an account has, or not at all.
func withFileRights(account *user.User, work func()) {
	uid, uidErr := strconv.Atoi(account.Uid)
	gid, gidErr := strconv.Atoi(account.Gid)
	if cmp.Or(uidErr, gidErr) != nil {
		return
	}
	if uid == os.Geteuid() {
		work()
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		// These calls change one thread, which is never used again, as it stays locked.
		runtime.LockOSThread()
		if cmp.Or(unix.Setgroups(nil), unix.Setfsgid(gid), unix.Setfsuid(uid)) != nil {
			return
		}
		// A refusal shows only in what the next call returns.
		if now, _ := unix.SetfsuidRetUid(uid); now == uid {
			work()
		}
	}()
	<-done
}
