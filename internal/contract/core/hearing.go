package core

import "time"

// Silence counts against a node only while a leader could have heard it. Clusters and bridges both go by these.
const (
	// HearingTick is how often a leader notes that it can hear.
	HearingTick = 2500 * time.Millisecond
	// BlindSpot is the longest gap in that after which silence is not counted afresh.
	BlindSpot = 15 * time.Second
	// WaveGap is the longest time between nodes that fall silent together.
	WaveGap = 10 * time.Second
	// LeastWave is the fewest of them that can put the leader itself in doubt.
	LeastWave = 3
)
