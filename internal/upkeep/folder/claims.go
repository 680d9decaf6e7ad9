package folder

import (
	"iter"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"tutti/internal/contract/pki"
)

// A claim keeps a user's new sites off the ports of one that is stopped, which no
// socket holds. It is a link in the user's cache, named for a block, to the site's
// folder. It counts only while the site there has an address in that block, so nothing
// need remove it. A site works without claims, so failing to make one is no error.

func claimPath(block int) (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "tutti", "ports", strconv.Itoa(block)), err
}

// ClaimPorts claims the blocks of the site's loopback addresses, unless another site has.
func (f Folder) ClaimPorts() {
	dir, err := filepath.Abs(string(f))
	if err != nil {
		return
	}
	for _, block := range f.portBlocks() {
		if path, err := claimPath(block); err == nil && !claimed(block) {
			_ = os.MkdirAll(filepath.Dir(path), 0o700)
			_ = os.Remove(path)
			_ = os.Symlink(dir, path)
		}
	}
}

func claimed(block int) bool {
	path, err := claimPath(block)
	return err == nil && slices.Contains(Folder(path).portBlocks(), block)
}

// schedulers returns nothing for a folder that holds no site. One that has only the authority still does, since a restore keeps its ports.
func (f Folder) schedulers() []pki.Scheduler {
	if credential, err := pki.Load(f.Credential()); err == nil {
		return credential.Schedulers
	}
	if authority, err := pki.LoadAuthority(f.authority()); err == nil {
		return authority.Schedulers
	}
	return nil
}

func (f Folder) portBlocks() (blocks []int) {
	for _, scheduler := range f.schedulers() {
		for _, address := range scheduler.Addresses {
			if a, err := netip.ParseAddrPort(address); err == nil && a.Addr().IsLoopback() && a.Port() <= lastPort {
				blocks = append(blocks, int(a.Port())/blockPorts*blockPorts)
			}
		}
	}
	return slices.Compact(blocks)
}

// unclaimedFirst yields blocks in order, but leaves those that are claimed to the end.
func unclaimedFirst(blocks []int) iter.Seq[int] {
	return func(yield func(int) bool) {
		var later []int
		for _, block := range blocks {
			if claimed(block) {
				later = append(later, block)
			} else if !yield(block) {
				return
			}
		}
		slices.Values(later)(yield)
	}
}
