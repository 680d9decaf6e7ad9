package core

import "time"

// Silence counts against a node only while a leader could have heard it. Clusters and bridges both go by these.
const (
	// HearingTick is how often a leader notes that it can hear.
	HearingTick = 2500 * time.Millisecond
	// LeaderConfirmedFor is how long after proposing a write that then commits a leader's heartbeats renew short fences.
	LeaderConfirmedFor = HearingTick + 500*time.Millisecond
	// LeastShortTimeout keeps the short fence of a small node timeout from freezing jobs at every change of leader.
	LeastShortTimeout = 15 * time.Second
	// BlindSpot is the longest gap in that after which silence is not counted afresh.
	BlindSpot = 15 * time.Second
	// WaveGap is the longest time between nodes that fall silent together.
	WaveGap = 10 * time.Second
	// LeastWave is the fewest of them that can put the leader itself in doubt.
	LeastWave = 3
)
