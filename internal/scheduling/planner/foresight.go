package planner

import (
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/plan"
)

// This file has what forecasts read of the planner. They change nothing in it.

// Taken returns what runs, holds and maintenance leave free. The caller must not change it.
func (l *layers) Taken() *plan.Timeline { return l.base }

// Item returns the entry that Plan last yielded, as it was when the snapshot was taken.
func (s *Snapshot) Item() *fairshare.Item[*Entry] { return s.item }
