package fleet

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// Rows are loaded in key order, so a run comes before its script and its shares.
const (
	runTable     = 'm'
	scriptTable  = 'n'
	shareTable   = 'o'
	silenceTable = 'p'
	drainTable   = 'q'
	stagingTable = 'r'
)

// Owns reports whether a row is the fleet's.
func Owns(key core.Key) bool { return runTable <= key.Table() && key.Table() <= stagingTable }

func (id RunID) key(table byte) core.Key {
	return core.NumberKey(table, id.Job, uint64(id.Attempt)<<32|uint64(uint32(id.Piece)))
}

func (s *share) key() core.Key { return core.NumberKey(shareTable, s.row.Id) }
func (p *peer) key() core.Key  { return core.NumberKey(silenceTable, uint64(p.number)) }

func (f *Fleet) save(r *Run) {
	r.row.Status, r.row.LastStart, r.row.LastEnd = r.Status, int64(r.lastStart), int64(r.lastEnd)
	f.env.Put(r.ID.key(runTable), r.row)
}

func (f *Fleet) saveShare(s *share) { f.env.Put(s.key(), s.row) }

func (f *Fleet) saveSilence(p *peer) {
	f.env.Put(p.key(), &rows.FleetSilence{
		Agent: int32(p.number), Since: int64(p.lostAt), Found: int64(p.foundSilent), Renewed: int64(p.renewed), LastBeat: int64(p.lastBeat),
	})
}

// Load takes one of the fleet's rows. They must come in key order.
func (f *Fleet) Load(key core.Key, value []byte) error {
	switch key.Table() {
	case runTable:
		return load(value, &rows.FleetRun{}, f.loadRun)
	case scriptTable:
		return load(value, &rows.FleetScript{}, f.loadScript)
	case shareTable:
		return load(value, &rows.FleetShare{}, f.loadShare)
	case stagingTable:
		return load(value, &rows.FleetStaging{}, f.loadStaging)
	case drainTable:
		return load(value, &rows.FleetDrain{}, f.loadDrain)
	default:
		return load(value, &rows.FleetSilence{}, f.loadSilence)
	}
}

func load[Row proto.Message](value []byte, row Row, take func(Row) error) error {
	if err := proto.Unmarshal(value, row); err != nil {
		return fmt.Errorf("reading a %s row: %w", proto.MessageName(row).Name(), err)
	}
	return take(row)
}

func (f *Fleet) loadRun(row *rows.FleetRun) error {
	if row.Status == nil || row.Task == nil {
		return fmt.Errorf("the saved run of job %d is incomplete", row.Job)
	}
	if row.Losses == nil {
		adoptOutcome(row)
	}
	r := &Run{
		ID: RunID{row.Job, row.Attempt, row.Piece}, Take: make([]int32, len(f.taken)),
		Ready: row.Going, Going: row.Going, Status: row.Status,
		row: row, inherited: true, lease: row.LeaseBound, wanted: min(row.LeaseBound, int64(core.LeaseStep)),
		lastStart: core.Time(row.LastStart), lastEnd: core.Time(row.LastEnd), presumed: &rows.FleetLosses{},
	}
	f.addRun(r)
	r.stale = r.changed()
	if r.Status.Ended != 0 {
		r.toldEnd = r.Status
	}
	if r.Status.Ended == 0 || r.Status.Unheard != "" || row.Scripted {
		f.loaded = append(f.loaded, r)
	}
	return nil
}

func (f *Fleet) loadScript(row *rows.FleetScript) error {
	r := f.runs[RunID{row.Job, row.Attempt, row.Piece}]
	if r == nil {
		return fmt.Errorf("a script of job %d is saved without its run", row.Job)
	}
	if r.Status.Ended == 0 { // Formats 6 and 7 kept a piece's past its end.
		r.script = row.Script
	}
	return nil
}

func (f *Fleet) loadShare(row *rows.FleetShare) error {
	r := f.runs[RunID{row.Job, row.Attempt, row.Piece}]
	if r == nil || len(row.Nodes) == 0 {
		return fmt.Errorf("a share of job %d is saved without its run or its nodes", row.Job)
	}
	for _, n := range row.Nodes {
		if n < 0 || int(n) >= len(f.cluster.Nodes) || !row.Bundle && !f.hosts(f.agentOf(row.Nodes[0]), n) {
			return fmt.Errorf("the site file has changed the nodes on which job %d is running: put them back", row.Job)
		}
		if f.pool.nodes[n].share != nil && row.GivenUp == 0 {
			return fmt.Errorf("node %s is saved as given to two runs", f.cluster.Nodes[n].Name)
		}
	}
	if row.GivenUp != 0 {
		f.loadLost(r, row)
		return nil
	}
	if row.Bundle {
		f.enrolBundle(r, row)
		return nil
	}
	if row.Kept {
		f.enrolKept(r, row)
		return nil
	}
	s := f.enrol(r, row)
	f.setArmed(s, s.mayStart())
	if row.Lead {
		r.lead = s
	}
	return nil
}

func (f *Fleet) loadSilence(row *rows.FleetSilence) error {
	switch {
	case row.Agent == 0:
		f.hearing.row, f.hearing.saved = row, true
		for i := range f.agents {
			f.agents[i].lostAt, f.agents[i].renewed = core.Time(row.Since), core.Time(row.Renewed)
		}
	case 0 < row.Agent && int(row.Agent) <= len(f.agents):
		p := &f.agents[row.Agent-1]
		p.lostAt, p.foundSilent, p.renewed = core.Time(row.Since), core.Time(row.Found), core.Time(row.Renewed)
		p.lastBeat = core.Time(row.LastBeat)
		f.setPresence(p, silent)
	}
	return nil
}

// JobOf returns the job that one of the fleet's rows is about, or 0.
func JobOf(key core.Key, value []byte) (uint64, error) {
	switch key.Table() {
	case runTable, scriptTable, stagingTable:
		return key.Number(), nil
	case shareTable:
		row := &rows.FleetShare{}
		err := proto.Unmarshal(value, row)
		return row.Job, err
	}
	return 0, nil
}

// anyMachine is the machine of a share of which an admin has said, in a restore, that it runs nowhere.
const anyMachine = 1<<64 - 1

// Unplace returns a row of a backup with no word of where its agent ran, so that no other machine waits for its fence.
func Unplace(key core.Key, value []byte) ([]byte, error) {
	if key.Table() != shareTable {
		return value, nil
	}
	row := &rows.FleetShare{}
	if err := proto.Unmarshal(value, row); err != nil || row.Window == nil {
		return value, err
	}
	row.Window.Machine, row.Window.Place = anyMachine, 0
	return proto.Marshal(row)
}
