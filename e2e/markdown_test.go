package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tutti/internal/cli"
)

var (
	fenced   = regexp.MustCompile("(?ms)^( *)```(\\w*)\n(.*?)^ *```$")
	heading  = regexp.MustCompile(`(?m)^#+ (.*)$`)
	codeSpan = regexp.MustCompile("`[^`\n]*`")
	linkTo   = regexp.MustCompile(`\]\(([^):#]*)#?([^):]*)\)`)
	notInID  = regexp.MustCompile(`[^\w -]`)
)

// A block is fenced text on a page.
type block struct{ language, text string }

// markdownFiles returns the files that match, as paths from the repository's root.
func markdownFiles(t *testing.T, patterns ...string) (names []string) {
	for _, pattern := range patterns {
		for _, path := range must(filepath.Glob("../" + pattern))(t) {
			names = append(names, strings.TrimPrefix(path, "../"))
		}
	}
	return names
}

func readMarkdown(t *testing.T, name string) (prose string, blocks []block) {
	text := string(must(os.ReadFile("../" + name))(t))
	for _, match := range fenced.FindAllStringSubmatch(text, -1) {
		unindented := strings.ReplaceAll("\n"+match[3], "\n"+match[1], "\n")[1:]
		blocks = append(blocks, block{match[2], unindented})
	}
	return fenced.ReplaceAllString(text, ""), blocks
}

// anchorsOf names a page's headings as GitHub does.
func anchorsOf(t *testing.T, name string) (anchors []string) {
	prose, _ := readMarkdown(t, name)
	for _, match := range heading.FindAllStringSubmatch(prose, -1) {
		anchors = append(anchors, strings.ReplaceAll(notInID.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestManualHasNoBrokenLink(t *testing.T) {
	for _, name := range markdownFiles(t, "*.md", "*/*.md", "*/*/*.md") {
		prose, _ := readMarkdown(t, name)
		for _, link := range linkTo.FindAllStringSubmatch(codeSpan.ReplaceAllString(prose, ""), -1) {
			target, anchor := name, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(name), link[1])
			}
			if _, err := os.Stat("../" + target); err != nil {
				t.Errorf("%s links to %s, which is missing", name, target)
			} else if anchor != "" && !slices.Contains(anchorsOf(t, target), anchor) {
				t.Errorf("%s links to %s, which has no heading #%s", name, target, anchor)
			}
		}
	}
}

func TestManualListsEveryPageInItsIndex(t *testing.T) {
	index, _ := readMarkdown(t, "docs/README.md")
	for _, name := range markdownFiles(t, "docs/[a-z]*.md") {
		if !strings.Contains(index, "("+filepath.Base(name)+")") {
			t.Errorf("docs/README.md does not list %s", name)
		}
	}
}

func TestManualNamesOnlyRealVerbsAndFlags(t *testing.T) {
	command, flag := regexp.MustCompile("^`tutti((?: [a-z][a-z-]*)+)"), regexp.MustCompile(` --[a-z][a-z-]*`)
	for _, name := range markdownFiles(t, "README.md", "docs/*.md") {
		prose, _ := readMarkdown(t, name)
		for _, span := range codeSpan.FindAllString(prose, -1) {
			verbs := command.FindStringSubmatch(span)
			if verbs == nil {
				continue
			}
			var help strings.Builder
			code := cli.Main(append(strings.Fields(verbs[1]), "--help"), nil, &help, &help)
			unknown := func(flag string) bool { return !strings.Contains(help.String(), flag+" ") }
			if code != 0 || slices.ContainsFunc(flag.FindAllString(span, -1), unknown) {
				t.Errorf("%s has %s, which tutti's help does not", name, span)
			}
		}
	}
}
