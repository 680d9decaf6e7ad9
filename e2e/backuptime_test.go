package e2e

import (
	"archive/zip"
	"encoding/json"
	"path/filepath"
	"testing"
	"time"
)

func TestABackupIsDatedInSiteTime(t *testing.T) {
	t.Parallel()
	f, path := facilityOf(t, "", "west", "ash", -time.Hour), filepath.Join(t.TempDir(), "site.zip")
	f.sh.run(0, "backup", "--dir", string(f.Folder), path)
	file := must(zip.OpenReader(path))(t)
	defer file.Close()
	var manifest struct{ SiteAhead time.Duration }
	check(t, json.NewDecoder(must(file.Open("manifest.json"))(t)).Decode(&manifest))
	if (manifest.SiteAhead + time.Hour).Abs() > time.Minute {
		t.Errorf("site time is an hour behind, and the backup has it %v ahead", manifest.SiteAhead)
	}
}
