package record

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// What a site with the admin's programs has besides. Times are in seconds.
const (
	// Prepared is the cluster that has them.
	Prepared = "b"
	// ProgramsFolder is in the run's. It has the programs, their log, and a file for each node that is sick.
	ProgramsFolder = "programs"
	ChoresFile     = "chores.jsonl"
	SicknessFile   = "sick.jsonl"

	PrologLimit    = 3
	StageLimit     = 3
	HealthInterval = 4
)

// The kinds of chore, and of sickness: a prolog or an epilog fails at its end, or a prolog hangs.
const (
	Prolog = "prolog"
	Epilog = "epilog"
	Stage  = "stage"
	Hang   = "hang"
)

// A Chore is what a prolog, an epilog or a prepare command wrote down about itself on one node.
type Chore struct {
	Kind  string  `json:"kind"`
	Node  string  `json:"node"`
	Job   uint64  `json:"job"`
	Piece int     `json:"piece"`
	Start float64 `json:"start"`
	// Last is its last sign of life. Exit is set if it came to its own end.
	Last float64 `json:"last"`
	Exit *int    `json:"exit,omitempty"`
}

// OK reports whether it succeeded.
func (c Chore) OK() bool { return c.Exit != nil && *c.Exit == 0 }

// A Sickness is a time for which a node failed its health check, and one kind of chore.
type Sickness struct {
	Node string  `json:"node"`
	How  string  `json:"how"`
	From float64 `json:"from"`
	To   float64 `json:"to"`
}

// readChores keeps the last line that each chore wrote.
func (r *Record) readChores(run string) error {
	lines, err := Lines[Chore](filepath.Join(run, ProgramsFolder, ChoresFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	places := map[Chore]int{}
	for _, line := range lines {
		id := Chore{Kind: line.Kind, Node: line.Node, Start: line.Start}
		if _, known := places[id]; !known {
			places[id], r.Chores = len(r.Chores), append(r.Chores, line)
		}
		r.Chores[places[id]] = line
	}
	var sickErr error
	r.Sicknesses, sickErr = Lines[Sickness](filepath.Join(run, ProgramsFolder, SicknessFile))
	return errors.Join(err, sickErr)
}
