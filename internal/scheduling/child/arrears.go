package child

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/fairshare"
	"tutti/internal/scheduling/fleet"
	"tutti/internal/scheduling/jobspec"
)

// Arrears are what the running pieces that a restore drops had used. Usage is saved only at a run's end, so
// fair-share would lack that. They take a cluster's rows in order, in which holds come before runs, and runs before usage.
type Arrears struct {
	until    core.Time
	halfLife time.Duration
	// preemptibleRate is the site's.
	preemptibleRate float64
	holds           map[core.Key]*rows.ChildHold
	owed            map[core.Key]*rows.ChildUsage
}

// NewArrears takes the time of the backup, and the half-life of rows that name none.
func NewArrears(until core.Time, halfLife time.Duration, preemptibleRate float64) *Arrears {
	return &Arrears{until, halfLife, preemptibleRate, map[core.Key]*rows.ChildHold{}, map[core.Key]*rows.ChildUsage{}}
}

// Drop takes a row that is not kept.
func (a *Arrears) Drop(key core.Key, value []byte) error {
	if key.Table() == tableHolds {
		hold, err := decodeHold(value)
		a.holds[key] = hold
		return err
	}
	run, err := fleet.RunOf(key, value)
	hold := a.holds[holdKey(run.GetJob(), run.GetAttempt())]
	if err != nil || hold == nil || run.Status.GetStarted() == 0 || run.Status.Ended != 0 {
		return err
	}
	i := slices.IndexFunc(hold.Tasks, func(task *wire.Task) bool { return task.Piece == run.Piece })
	if part := hold.Part; i >= 0 && i < len(part.GetPieces()) {
		owner := core.TextKey(tableUsage, part.Account, part.User)
		a.owed[owner] = cmp.Or(a.owed[owner], &rows.ChildUsage{Account: part.Account, User: part.User, At: int64(a.until), HalfLife: int64(a.halfLife)})
		used := jobspec.Machines(part.Pieces[i].Nodes, run.Status) * max(0, a.until.Sub(core.Time(run.Status.Started)).Seconds())
		if run.Task.GetPreemptible() {
			used *= a.preemptibleRate
		}
		a.owed[owner].NodeSeconds += used
	}
	return nil
}

// Keep returns what a row that is kept becomes.
func (a *Arrears) Keep(key core.Key, value []byte) ([]byte, error) {
	owed, was := a.owed[key], &rows.ChildUsage{}
	if owed == nil {
		return value, nil
	}
	if err := proto.Unmarshal(value, was); err != nil {
		return nil, err
	}
	delete(a.owed, key)
	owed.HalfLife = cmp.Or(was.HalfLife, owed.HalfLife)
	owed.NodeSeconds += was.NodeSeconds * fairshare.Left(max(0, a.until.Sub(core.Time(was.At))), time.Duration(owed.HalfLife))
	return proto.Marshal(owed)
}

// Rest returns the usage of the owners who had no row.
func (a *Arrears) Rest() (changes []*wire.RowChange, _ error) {
	for _, key := range slices.Sorted(maps.Keys(a.owed)) {
		value, err := proto.Marshal(a.owed[key])
		if err != nil {
			return nil, err
		}
		changes = append(changes, &wire.RowChange{Key: []byte(key), Value: value})
	}
	return changes, nil
}
