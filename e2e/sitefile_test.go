package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

// pipe returns the path of a file that can be read only once, as a shell's <(...) is.
func pipe(t *testing.T, text string) string {
	r, w, err := os.Pipe()
	check(t, err)
	t.Cleanup(func() { r.Close() })
	must(w.WriteString(text))(t)
	check(t, w.Close())
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), r.Fd())
}

func TestASiteFileMayBeAPipe(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	saved := func(want string) {
		t.Helper()
		if got := string(must(os.ReadFile(filepath.Join(sh.home, ".tutti", "site.toml")))(t)); got != want {
			t.Errorf("site.toml holds %q", got)
		}
	}
	sh.run(0, "init", "--site", pipe(t, smallSite))
	saved(smallSite)
	sh.run(0, "grow", "--site", pipe(t, smallSite+elm))
	saved(smallSite + elm)
	sh.up("--site", pipe(t, grownSite))
	saved(grownSite)
}

func TestABackupOutlivesItsSiteFilesEncoding(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	utf16 := must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(smallSite))(t)
	sh.up("--site", writeFile(t, "site.toml", utf16))
	sh.run(0, "backup", "site.zip")
	sh.run(0, "down")
	sh.run(0, "restore", "site.zip")
	sh.run(0, "restore", "site.zip", "--dir", "copy")
}

// Harrowgate's policy and accounts would pass for those of a site with its nodes.
func TestALostSiteFileIsNotTakenForHarrowgate(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.run(0, "init")
	dir := filepath.Join(sh.home, ".tutti")
	for _, name := range []string{"site.toml", "authority.pem"} {
		check(t, os.Remove(filepath.Join(dir, name)))
	}
	sh.shows(sh.run(2, "replica", "parent", "1"), "site.toml: no such file")
	sh.shows(sh.run(2, "backup", "site.zip", "--dir", t.TempDir(), "--credential", filepath.Join(dir, "credential.pem")), "site.toml: no such file")
}

func TestABackupFromAnOldFolderHasTheSiteFileInForce(t *testing.T) {
	sh, s := newOperatedSite(t, smallSite)
	login := machine{s, t.TempDir(), nil}
	login.copyFiles("site.toml", "roster.toml", "credential.pem")
	edited := smallSite + "\n[[account]]\nname = \"late\"\nopen = true\n"
	sh.run(0, "restart", "--site", writeFile(t, "edited.toml", edited))
	restored := func(name, want string, args ...string) {
		t.Helper()
		sh.run(0, append([]string{"backup", name + ".zip"}, args...)...)
		sh.run(0, "restore", name+".zip", "--dir", name)
		if got := string(must(os.ReadFile(filepath.Join(sh.home, name, "site.toml")))(t)); got != want {
			t.Errorf("the backup from the %s folder has:\n%s", name, got)
		}
	}
	restored("old", edited, "--dir", login.dir)
	// The parent's file no longer suits the roster.
	sh.run(0, "grow", "--site", writeFile(t, "grown.toml", strings.Replace(edited, "ash[1-4]", "ash[1-5]", 1)))
	restored("grown", strings.Replace(edited, "ash[1-4]", "ash[1-5]", 1))
}
