package watchdog

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAProgramIsRefusedForALinkInTheMiddleOfItsChain(t *testing.T) {
	dir := t.TempDir()
	open, first := filepath.Join(dir, "open"), filepath.Join(dir, "first")
	if err := errors.Join(os.WriteFile(filepath.Join(dir, "prolog"), nil, 0o600), os.Mkdir(open, 0o700),
		os.Symlink("../prolog", filepath.Join(open, "second")), os.Symlink(filepath.Join(open, "second"), first), checkProgram(first), os.Chmod(open, 0o777)); err != nil {
		t.Fatal(err)
	}
	if err := checkProgram(first); err == nil || !strings.Contains(err.Error(), "anyone may write "+open) {
		t.Errorf("got %v", err)
	}
}

func TestAProgramIsRefusedIfItsACLLetsAnotherUserWrite(t *testing.T) {
	const owner, group, mask, others, stranger = 1, 4, 16, 32, 4321
	for rights, refused := range map[uint32]bool{5: false, 7: true} {
		path, acl := filepath.Join(t.TempDir(), "prolog"), binary.LittleEndian.AppendUint32(nil, 2)
		for _, entry := range [][2]uint32{{owner, 7}, {2, rights}, {group, 5}, {mask, 7}, {others, 5}} {
			acl = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(acl, entry[0]|entry[1]<<16), stranger)
		}
		if err := errors.Join(os.WriteFile(path, nil, 0o600), unix.Setxattr(path, "system.posix_acl_access", acl, 0)); errors.Is(err, unix.ENOTSUP) {
			t.Skip("this file system has no ACLs")
		} else if err != nil {
			t.Fatal(err)
		}
		if err := checkProgram(path); (err != nil) != refused {
			t.Errorf("with the rights %o: got %v", rights, err)
		}
	}
}
