package site

import (
	"net/netip"
	"strings"

	"tutti/internal/text/hostlist"
	"tutti/internal/text/term"
	"tutti/internal/text/tomlfile"
)

const alphanumerics = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"

// plain reports whether a word is safe in paths, certificates and commands.
func plain(word string, limit int) bool {
	return word != "" && len(word) <= limit && word[0] != '-' && word[0] != '.' &&
		strings.Trim(word, alphanumerics+"_-.") == ""
}

// ValidName reports whether a word could name a cluster or a partner.
func ValidName(word string) bool { return plain(word, MaxName) }

func validHost(host string) bool {
	if ip, err := netip.ParseAddr(host); err == nil {
		return !ip.IsUnspecified()
	}
	return plain(host, hostlist.MaxName)
}

// readTitle reads the site's name. It is only ever shown, so it may be any text
// that is safe on a terminal and above the PEM blocks of a credential.
func readTitle(t tomlfile.Table) string {
	const limit = 256
	title := t.Word("name")
	if title == "" || len(title) > limit || term.Escape(title) != title || strings.Contains(title, "-----") {
		t.Fail("name", "the site's name must be 1 to %d bytes of plain text", limit)
	}
	return title
}

// readName reads a key that holds a name, if it is present.
func readName(t tomlfile.Table, key string) string {
	name := t.Word(key)
	if t.Has(key) {
		checkName(t, key, name)
	}
	return name
}

func checkName(t tomlfile.Table, key, name string) {
	if !plain(name, MaxName) {
		t.Fail(key, `%.80q is not a valid name: use up to %d letters, digits, "_", "-" and ".", and start with a letter or digit`,
			name, MaxName)
	}
}
