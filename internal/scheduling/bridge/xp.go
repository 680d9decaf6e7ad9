package bridge

import (
	"os"
	"slices"
	"strings"
)

var xps = strings.Split(os.Getenv("XP"), ",")

// xp reports whether an experiment is on.
func xp(name string) bool { return slices.Contains(xps, name) }
