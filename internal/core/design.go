package core

import (
	"os"
	"strings"
)

var designs = strings.Split(os.Getenv("TUTTI_DESIGN"), ",")

func chosen(name string) bool {
	for _, d := range designs {
		if d == name {
			return true
		}
	}
	return false
}

// Rival designs, for comparison. TUTTI_DESIGN lists those to use.
var (
	// Naive tries the latest of the earliest starts until every child takes it.
	Naive = chosen("naive")
	// AtOnce gives every workflow its turn when it is submitted.
	AtOnce = chosen("at-once")
	// NeverMove keeps the first start.
	NeverMove = chosen("never-move")
	// BackfillFirst keeps no room for a move, so lower jobs take their pick.
	BackfillFirst = chosen("backfill-first")
	// NoStep keeps no room for a move while the partners cannot follow.
	NoStep = chosen("no-step")
	// WholeStep keeps all the room for a move while the partners cannot follow.
	WholeStep = chosen("whole-step")
	// NoShadow gives a waiting part no reserved start.
	NoShadow = chosen("no-shadow")
	// WideShadow gives one only to a part that needs 1/64 of its cluster.
	WideShadow = chosen("wide-shadow")
)
