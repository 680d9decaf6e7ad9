package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tutti/examples"
	"tutti/internal/scheduling/jobspec"
)

// A shell runs tutti as a user does, with a home and folder of its own.
type shell struct {
	*testing.T
	home, temp string
}

func newShell(t *testing.T) *shell { return &shell{t, t.TempDir(), t.TempDir()} }

func (sh *shell) command(args ...string) *exec.Cmd {
	program := must(os.Executable())(sh)
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Env = sh.home, []string{"HOME=" + sh.home, "TMPDIR=" + sh.temp, "TUTTI=" + program, "PATH=" + os.Getenv("PATH")}
	// The claims in a shared cache keep other tests' sites off the ports of one that is stopped.
	cmd.Env = append(cmd.Env, "XDG_CACHE_HOME="+must(os.UserCacheDir())(sh))
	return cmd
}

// run returns what the command printed, and checks its exit code.
func (sh *shell) run(code int, args ...string) string {
	sh.Helper()
	cmd := sh.command(args...)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != code {
		sh.Fatalf("tutti %s: %v, want exit code %d\n%s", strings.Join(args, " "), err, code, out)
	}
	return string(out)
}

func (sh *shell) up(args ...string) {
	sh.Cleanup(func() { sh.run(0, "down") })
	sh.run(0, append([]string{"up"}, args...)...)
}

func (sh *shell) shows(text string, patterns ...string) {
	sh.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(text) {
			sh.Errorf("no %q in:\n%s", pattern, text)
		}
	}
}

func TestTheExampleRunsAndIsRememberedAfterARestart(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up()
	sh.run(0, "submit", "--wait", writeFile(t, "climate.toml", string(examples.Climate)))
	sh.shows(string(must(os.ReadFile(filepath.Join(sh.home, "tutti-1000001000-1.out")))(t)), "ocean: year 3")
	sh.run(0, "down")
	sh.shows(sh.run(5, "queue", "--timeout", "100ms"), "`tutti up` starts the site")
	sh.run(0, "up")
	sh.shows(sh.run(0, "show", "1000001000"), "completed", "promised", `basalt\[`, `corvid\[`)
}

func TestHistoryFindsAnArraysFailedTasks(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	sh.up("--site", writeFile(t, "site.toml", smallSite))
	sh.run(10, "submit", "-W", "-M", "ash", "-t", "1m", "--array", "0-2", "--command", "[ $TUTTI_ARRAY_INDEX != 1 ]")
	sh.run(10, "submit", "-W", "-M", "birch", "-t", "1m", "--command", "false")
	sh.shows(sh.run(0, "history", "--state", "failed", "-M", "ash"), `^ID .*\n1000001001_1 .* failed .*\n$`)
}

func TestBadInputIsNamedAndChangesNothing(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	badSite := writeFile(t, "bad.toml", strings.Replace(smallSite, "cpus = 4", "cpus = many", 1))
	sh.shows(sh.run(2, "up", "--site", badSite), `bad.toml:7|line 7`)
	if left := must(os.ReadDir(sh.home))(t); len(left) > 0 {
		t.Errorf("a bad site file left %v", left)
	}
	sh.up("--site", writeFile(t, "site.toml", smallSite))
	sh.shows(sh.run(1, "up"), "already")

	badKey := writeFile(t, "job.toml", "limit = \"1h\"\n[[piece]]\ncluster = \"ash\"\nnodez = 1\n")
	huge := writeFile(t, "huge.sh", strings.Repeat("#\n", jobspec.MaxScript))
	for want, args := range map[string][]string{
		`"brich".*"birch"`: {"--piece", "ash:1", "--piece", "brich:1", "-t", "1h"},
		`nodez.*nodes`:     {badKey},
		`birch.* 4\b`:      {"--piece", "ash:1", "--piece", "birch:5", "-t", "1h"},
		`ash.* 4\b`:        {"--piece", "ash:3", "--piece", "ash:3", "-t", "1h"},
		`(?i)gpu`:          {"-M", "ash", "--gpus", "1", "-t", "1h"},
		`soon.*duration`:   {"-M", "ash", "-t", "soon"},
		`huge.sh.*limit`:   {"-M", "ash", "-t", "1h", huge},
	} {
		sh.shows(sh.run(2, append([]string{"submit"}, args...)...), want)
	}
	sh.shows(sh.run(0, "queue", "--json"), `^\[\]\s*$`)
}

// The demo keeps a whole Harrowgate busy, so it does not run beside the others.
func TestDemoRunsFromAnEmptyFolderAndCleansUp(t *testing.T) {
	sh := newShell(t)
	sh.shows(sh.run(0, "demo"), `40000 jobs`, `promised: T = `, `kill parent-replica`,
		`512 nodes of basalt at .*T[+-][0-4]\.`, `64 nodes of corvid at .*T[+-][0-4]\.`, `ocean: year 3`, `promise 1 .* kept`)
	for _, dir := range []string{sh.home, sh.temp} {
		if left := must(os.ReadDir(dir))(t); len(left) > 0 {
			t.Errorf("the demo left %v", left)
		}
	}
}
