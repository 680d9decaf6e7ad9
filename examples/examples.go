// Package examples builds the example workflows into the program.
package examples

import _ "embed" // for go:embed

// Climate is the text of climate.toml.
//
//go:embed climate.toml
var Climate []byte
