package witness

import (
	"testing"

	"tutti/internal/contract/core"
)

func TestBootTimeIgnoresLaterWallClocks(t *testing.T) {
	dir := t.TempDir()
	for _, c := range []struct {
		name             string
		boot             uint64
		mono, wall, want core.Time
	}{
		{"first process", 1, 10, 1010, 1000},
		{"restart with the wall clock 300 ahead", 1, 20, 1320, 1000},
		{"next boot", 2, 5, 2005, 2000},
	} {
		got, err := BootTime(dir, c.boot, func() core.Time { return c.mono }, func() core.Time { return c.wall })
		if err != nil || got != c.want {
			t.Errorf("%s: got %d, %v; want %d", c.name, got, err, c.want)
		}
	}
	if all, err := ReadAll(dir); err != nil || len(all) != 0 {
		t.Errorf("the folder now holds %d witnesses, %v", len(all), err)
	}
}

func TestAPlayerReadsTheWitnessesBootTime(t *testing.T) {
	dir := t.TempDir()
	if at, err := OnlyBootTime(dir); err == nil {
		t.Errorf("an empty folder gives %d", at)
	}
	for boot, wantErr := range []bool{false, true} {
		if _, err := BootTime(dir, uint64(boot), func() core.Time { return 10 }, func() core.Time { return 1010 }); err != nil {
			t.Fatal(err)
		}
		if at, err := OnlyBootTime(dir); (err != nil) != wantErr || err == nil && at != 1000 {
			t.Errorf("after %d boots: got %d, %v", boot+1, at, err)
		}
	}
}
