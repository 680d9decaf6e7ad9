package staging

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"tutti/internal/contract/wire"
)

// comparePlaces finds out whether the two ends are one folder, or share some of the named paths. Names cannot tell, and
// two disks may well use one inode. So where the inodes agree, the receiver makes a file, and the sender looks for it.
func (t *try) comparePlaces() error {
	own, folders := t.places()
	frame, err := t.exchange(&wire.CopyFrame{Places: own})
	if err != nil {
		return err
	} else if len(frame.Places.GetInodes()) != len(own.Inodes) {
		return errGarbled
	}
	var alike []uint32
	for i, inode := range own.Inodes {
		if inode != 0 && inode == frame.Places.Inodes[i] {
			alike = append(alike, uint32(i))
		}
	}
	if len(alike) > 0 && alike[0] == 0 {
		found, err := t.probe(folders, alike[:1])
		if t.oneFolder, alike = len(found) > 0, alike[1:]; err != nil || t.oneFolder {
			t.shared = slices.Repeat([]bool{true}, len(t.Order.Paths))
			return err
		}
	}
	found, err := t.probe(folders, alike)
	for i := range t.Order.Paths {
		t.shared = append(t.shared, slices.Contains(found, uint32(i+1)))
	}
	if !t.Order.Home {
		t.ledger = &ledger{End: t.End, home: frame.Places.Home}
		t.markStopped()
		t.ledger.dropUnrun()
	}
	return err
}

// places also returns the folder that each place is, or is in.
func (e End) places() (own *wire.CopyFrame_Places, folders []string) {
	own = &wire.CopyFrame_Places{}
	for i, named := range append([]string{"."}, e.Order.Paths...) {
		var inode uint64
		resolved, _ := e.resolve(e.Dir, named)
		if info, err := os.Stat(resolved); err == nil {
			if inode = info.Sys().(*syscall.Stat_t).Ino; !info.IsDir() {
				resolved = filepath.Dir(resolved)
			}
		}
		if i == 0 && e.Order.Home {
			own.Home = digestOf(resolved)
		}
		own.Inodes, folders = append(own.Inodes, inode), append(folders, resolved)
	}
	return own, folders
}

// probe returns those of some places that both ends share. One that the receiver cannot write is safe from it anyway.
func (t *try) probe(folders []string, places []uint32) ([]uint32, error) {
	if len(places) == 0 {
		return nil, nil
	} else if t.Order.Sends {
		return t.answerProbe(folders, places)
	}
	name := t.ownPrefix() + rand.Text() + partialSuffix
	for _, i := range places {
		if os.WriteFile(filepath.Join(folders[i], name), nil, 0o600) == nil {
			defer os.Remove(filepath.Join(folders[i], name))
		}
	}
	answer, err := t.exchange(&wire.CopyFrame{Probe: &wire.CopyFrame_Probe{Name: name}})
	return answer.GetProbe().GetPlaces(), err
}

func (t *try) answerProbe(folders []string, places []uint32) ([]uint32, error) {
	frame, err := t.await()
	if err != nil {
		return nil, err
	} else if !isPartial(frame.Probe.GetName()) {
		return nil, errGarbled
	}
	found := slices.DeleteFunc(slices.Clone(places), func(i uint32) bool {
		_, err := os.Lstat(filepath.Join(folders[i], frame.Probe.Name))
		return err != nil
	})
	return found, t.control.send(&wire.CopyFrame{Probe: &wire.CopyFrame_Probe{Places: found}})
}
