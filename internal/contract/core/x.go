package core

import (
	"os"
	"strings"
	"tutti/internal/contract/wire"
)

var xs = os.Getenv("X")

func X(s string) bool { return strings.Contains(xs, s) }

type XEnv interface {
	Hasten(Peer, *wire.Message)
	WhenSaved(func())
}
