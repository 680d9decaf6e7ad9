package folder

import (
	"fmt"
	"os"
	"slices"
	"testing"
)

func TestBlocksAvoidTheEphemeralRange(t *testing.T) {
	for _, test := range []struct{ low, high, count, first, last int }{
		{32768, 60999, 305, usualPort, lastPort},
		{0, 0, 305, usualPort, lastPort},
		{15000, 65000, 148, usualPort, 14999},
		{9000, 65500, 249, firstPort, 8999},
		{1024, 65535, 305, usualPort, lastPort},
	} {
		best := blocks(test.low, test.high)[:test.count]
		if first, last := slices.Min(best), slices.Max(best)+blockPorts-1; first < test.first || last > test.last {
			t.Errorf("%+v: the best blocks go from %d to %d", test, first, last)
		}
	}
	if low, high := ephemeralRange(); low <= 0 || high < low {
		t.Errorf("the kernel's range was read as %d to %d", low, high)
	}
}

// stoppedSite creates a site, and returns the block of its ports.
func stoppedSite(t *testing.T, f Folder, text string) int {
	t.Helper()
	ports, err := f.Create(parse(t, text), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Close()
	f.ClaimPorts()
	return f.portBlocks()[0]
}

// siteAt gives every address, so that no port is opened. A test with a cache of its own cannot
// see the claims of other tests' sites, and must not open theirs.
func siteAt(block int) string {
	return fmt.Sprintf("name = \"test\"\n[parent]\nreplicas = [%q]\n", loopback(block+1)) + a + fmt.Sprintf("replicas = [%q]\n", loopback(block+2))
}

// By chance alone, 60 sites would share a block 997 times in 1,000.
func TestNewSitesKeepOffTheStoppedOnes(t *testing.T) {
	taken := map[int]bool{}
	for range 60 {
		block := stoppedSite(t, Folder(t.TempDir()), head+a+"replicas = 1\n")
		if taken[block] {
			t.Fatalf("two sites have the block at %d", block)
		}
		taken[block] = true
	}
}

func TestAClaimEndsWithItsSite(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	f := Folder(t.TempDir())
	old := stoppedSite(t, f, siteAt(usualPort))
	if got := slices.Collect(unclaimedFirst([]int{old, 0})); !slices.Equal(got, []int{0, old}) {
		t.Errorf("a claimed block must come last, and the order is %v", got)
	}
	if err := os.Remove(f.Credential()); err != nil || !claimed(old) {
		t.Errorf("the authority alone did not keep the claim: %v", err)
	}
	if err := os.RemoveAll(string(f)); err != nil || claimed(old) {
		t.Errorf("the claim outlived its folder: %v", err)
	}
	if block := stoppedSite(t, f, siteAt(old+blockPorts)); !claimed(block) || claimed(old) {
		t.Errorf("a new site in the folder must claim %d, and not %d", block, old)
	}
}

func TestASiteNeedsNoCache(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", "/dev/null")
	if block := stoppedSite(t, Folder(t.TempDir()), siteAt(usualPort)); claimed(block) {
		t.Errorf("%d is claimed, with nowhere to keep a claim", block)
	}
	if got := slices.Collect(unclaimedFirst([]int{usualPort, 0})); !slices.Equal(got, []int{usualPort, 0}) {
		t.Errorf("with no cache, a new site may choose from %v", got)
	}
}
