package tomlfile

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// lineOf returns the line of the first key that matches most of a path.
func lineOf(text []byte, want []string) int {
	return 1 + bytes.Count(text[:find(text, want).offset], []byte("\n"))
}

// find parses the text again, since the decoder keeps neither positions nor spellings.
func find(text []byte, want []string) search {
	search := search{want: want}
	var parser unstable.Parser
	parser.Reset(text)
	var table []string
	lengths := map[string]int{} // of the arrays of tables so far
	for parser.NextExpression() {
		node := parser.Expression()
		if node.Kind == unstable.KeyValue {
			search.pair(table, node)
			continue
		}
		table = nil
		for keys := node.Key(); keys.Next(); {
			table = append(table, string(keys.Node().Data))
			array := strings.Join(table, "\x00")
			if keys.IsLast() && node.Kind == unstable.ArrayTable {
				lengths[array]++
			}
			if n := lengths[array]; n > 0 {
				table = append(table, strconv.Itoa(n-1))
			}
			search.see(table, keys.Node())
		}
	}
	return search
}

type search struct {
	want    []string
	matched int
	offset  uint32
	// number is the value at the whole path as it is written, if that is a whole number.
	number string
}

func (s *search) see(path []string, key *unstable.Node) {
	n := 0
	for n < min(len(path), len(s.want)) && path[n] == s.want[n] {
		n++
	}
	if n > s.matched {
		s.matched, s.offset = n, key.Raw.Offset
	}
}

func (s *search) pair(table []string, node *unstable.Node) {
	path := slices.Clip(table)
	for keys := node.Key(); keys.Next(); {
		path = append(path, string(keys.Node().Data))
		s.see(path, keys.Node())
	}
	s.value(path, node.Value())
}

func (s *search) value(path []string, node *unstable.Node) {
	if node.Kind == unstable.Integer && slices.Equal(path, s.want) {
		s.number = string(node.Data)
	}
	for i, children := 0, node.Children(); children.Next(); i++ {
		if node.Kind == unstable.InlineTable {
			s.pair(path, children.Node())
		} else {
			s.value(append(slices.Clip(path), strconv.Itoa(i)), children.Node())
		}
	}
}
