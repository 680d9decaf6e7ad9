package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// A reading says how to follow one page of the manual. Its blocks are taken in order:
//
//   - One that names a file in a comment on its first line, or after its #! line, is saved as that file.
//   - Any other sh block is run, and must succeed. A line may end in "# exits with N".
//   - A text block holds lines that the commands before it must have printed, in any order.
//
// Any other block fails the test, unless notRun names it.
type reading struct {
	// notRun gives the reason for each block that is left out, by the block's first words.
	notRun map[string]string
	// swap replaces text that cannot be taken as it stands. Its values may use {home}, {me} and {guest}.
	swap map[string]string
	// ownSite is set if the page starts its site. Others get the one that a plain `tutti up` makes.
	ownSite bool
	// follows names a page that the reader has followed first.
	follows string
	// before makes what the page takes for granted, and after checks what it claims only in prose.
	before, after string
	// tag is the build tag of the test that follows this page, if it needs more than Go and a shell.
	tag string
}

var (
	namesFile = regexp.MustCompile(`^(?:#!.*\n)?# ([\w/-]*[./][\w-]+)\n`)
	exitsWith = regexp.MustCompile(`(?m)^(.*\S) +# exits with (\d+)$`)
	// onlyLooks matches commands that a reader would repeat until they showed what the page does.
	onlyLooks = regexp.MustCompile(`^(tutti (queue|nodes|show|output|clusters|history|\w+ list)\b.*\n)+$`)
	// varies matches what differs from run to run: anything left out, the user, ids, times and fingerprints.
	varies = regexp.MustCompile(`\s*\.\.\.\s*|\bann\b|\d{10}|\d{4}-\d\d-\d\d \d\d:\d\d(:\d\d)?|(\w{8}-){3}\w{8}`)
)

func (b block) file() string {
	if match := namesFile.FindStringSubmatch(b.text); match != nil {
		return match[1]
	}
	return ""
}

func TestManualDoesWhatItSays(t *testing.T) { followPages(t, "") }

// followPages follows the pages that have this tag, with some more folders at the front of PATH.
func followPages(t *testing.T, tag string, path ...string) {
	t.Parallel()
	pages := markdownFiles(t, "README.md", "docs/*.md")
	for name := range readings {
		if !slices.Contains(pages, name) {
			t.Errorf("there is no page %s", name)
		}
	}
	for _, name := range slices.DeleteFunc(pages, func(name string) bool { return readings[name].tag != tag }) {
		t.Run(strings.ReplaceAll(name, "/", "-"), func(t *testing.T) {
			if len(blocksToFollow(t, name)) > 0 {
				followPage(t, name, path)
			}
		})
	}
}

// blocksToFollow fails unless each of a page's blocks is either returned or excused.
func blocksToFollow(t *testing.T, name string) []block {
	how := readings[name]
	prose, blocks := readMarkdown(t, name)
	if strings.Contains(prose, "```") || strings.Contains(prose, "~~~") {
		t.Fatal("a block is fenced in a way that this test cannot read")
	}
	for start, reason := range how.notRun {
		i := slices.IndexFunc(blocks, func(b block) bool { return strings.HasPrefix(b.text, start) })
		if i < 0 {
			t.Fatalf("no block begins with %q any more", start)
		}
		t.Logf("not run: %q, since %s", start, reason)
		blocks = slices.Delete(blocks, i, i+1)
	}
	all := fmt.Sprint(blocks, how.before, how.after)
	for old := range how.swap {
		if !strings.Contains(all, old) {
			t.Fatalf("no block has %q any more", old)
		}
	}
	for _, b := range blocks {
		if b.file() == "" && b.language != "sh" && b.language != "text" || b.file() != "" && strings.Count(all, b.file()) < 2 {
			t.Fatalf("nothing runs this block. Have the page do so, or give the reason in readings:\n%s", b.text)
		}
	}
	return blocks
}

// A pageReader types a page's commands in a home folder of its own.
type pageReader struct {
	*shell
	ctx  context.Context
	env  []string
	swap *strings.Replacer
}

func followPage(t *testing.T, name string, path []string) {
	t.Parallel()
	how := readings[name]
	r := newPageReader(t, how, path)
	if !how.ownSite {
		r.enter("tutti up")
	}
	if how.follows != "" {
		r.follow(how.follows)
	}
	r.enter(how.before)
	r.follow(name)
	r.enter(how.after)
}

func (r *pageReader) follow(name string) {
	var commands, printed string
	for _, b := range blocksToFollow(r.T, name) {
		switch {
		case b.file() != "":
			r.enter(fmt.Sprintf("cat > %s <<'END OF FILE'\n%sEND OF FILE", b.file(), b.text))
		case b.language == "sh":
			commands, printed = b.text, r.enter(b.text)
		default:
			for missingLine(b.text, printed) != "" && onlyLooks.MatchString(commands) && r.pause() {
				printed = r.enter(commands)
			}
			if line := missingLine(b.text, printed); line != "" {
				r.Fatalf("%sprinted\n%sbut the page shows\n%s", commands, printed, line)
			}
		}
	}
}

func newPageReader(t *testing.T, how reading, path []string) *pageReader {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	r := &pageReader{shell: newShell(t), ctx: ctx}
	check(t, os.Symlink(must(os.Executable())(t), filepath.Join(r.temp, "tutti")))
	check(t, os.CopyFS(filepath.Join(r.home, "examples"), os.DirFS("../examples")))
	check(t, os.WriteFile(filepath.Join(r.temp, "variables"), nil, 0o600))
	me := must(user.Current())(t).Username
	path = slices.Concat(path, []string{r.temp, os.Getenv("PATH")})
	r.env = slices.Concat(r.command().Env, []string{"USER=" + me, "PATH=" + strings.Join(path, ":")})

	// A guest is never root, and only root can run one under another account.
	guest := me
	if os.Getuid() == 0 {
		guest = "nobody"
	}
	facts := strings.NewReplacer("{home}", r.home, "{me}", me, "{guest}", guest)
	var pairs []string
	for _, swap := range []map[string]string{how.swap, readings[how.follows].swap} {
		for old, text := range swap {
			pairs = append(pairs, old, facts.Replace(text))
		}
	}
	r.swap = strings.NewReplacer(pairs...)

	t.Cleanup(func() {
		for _, roster := range must(filepath.Glob(filepath.Join(r.home, "*", "roster.toml")))(t) {
			r.run(0, "down", "--dir", filepath.Dir(roster))
		}
	})
	return r
}

// enter runs commands, with the variables that earlier ones set, and returns what they printed.
func (r *pageReader) enter(commands string) string {
	r.Helper()
	commands = exitsWith.ReplaceAllString(r.swap.Replace(commands), `$1 && exit 1 || [ $$? = $2 ]`)
	cmd := exec.CommandContext(r.ctx, "bash", "-eo", "pipefail", "-c",
		"source $TMPDIR/variables; trap 'export -p > $TMPDIR/variables' EXIT; set -a\n"+commands)
	cmd.Dir, cmd.Env, cmd.WaitDelay = r.home, r.env, 10*time.Second
	printed, err := cmd.CombinedOutput()
	if err != nil {
		r.Fatalf("%s\nended with %v, and printed\n%s", commands, err, printed)
	}
	r.Logf("%s\n%s", commands, printed)
	return string(printed)
}

// pause waits before another look, and is false if there is no time left for one.
func (r *pageReader) pause() bool {
	time.Sleep(500 * time.Millisecond)
	deadline, _ := r.ctx.Deadline()
	return time.Until(deadline) > time.Minute
}

// missingLine returns the first line that a page shows and that was not printed. Columns may have any width.
func missingLine(shown, printed string) string {
	for line := range strings.Lines(shown) {
		fixed := varies.Split(strings.Join(strings.Fields(line), " "), -1)
		for i, text := range fixed {
			fixed[i] = strings.ReplaceAll(regexp.QuoteMeta(text), " ", " +")
		}
		if !regexp.MustCompile(`(?m)^ *` + strings.Join(fixed, ".*") + ` *$`).MatchString(printed) {
			return line
		}
	}
	return ""
}
