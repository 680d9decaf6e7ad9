//go:build ruleguard

// Package gorules tells the linter which statements would make a run depend on
// more than its inputs. The file .golangci.yml says where they are refused.
package gorules

import "github.com/quasilyte/go-ruleguard/dsl"

func sequential(m dsl.Matcher) {
	m.Match(`go $_($*_)`, `select { $*_ }`, `make(chan $_)`, `make(chan $_, $_)`).
		Report("only a driver runs things side by side")
}

func ordered(m dsl.Matcher) {
	m.Match(`for $_ := range $m { $*_ }`, `for $_, $_ := range $m { $*_ }`).
		Where(m["m"].Type.Underlying().Is(`map[$_]$_`)).
		Report("a map's order differs from run to run: range over its sorted keys")
}
