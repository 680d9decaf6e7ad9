package watchdog

import (
	"os"
	"regexp"
	"testing"
)

func TestASliceMayMakeTheFilesOfGPUsThatItCannotOpen(t *testing.T) {
	if all := hiding([]device{{nvidiaMajor, 2}}); len(all) != 2 || all[1].Allow || all[1].CgroupString() != "c 195:2 rw" {
		t.Errorf("the last of %d rules is %+v", len(all), all[len(all)-1])
	}
}

// These commands would run in the unit's own group, which takes no process while a script is below it. packaging/live tries that on systemd.
func TestTheSlicesUnitStartsNothingInItsOwnGroup(t *testing.T) {
	unit, err := os.ReadFile("../../../packaging/systemd/" + slicesUnit)
	if found := regexp.MustCompile(`(?m)^Exec(Condition|StartPre|Start)=.*`).Find(unit); err != nil || found != nil {
		t.Errorf("it has %q, %v", found, err)
	}
}
