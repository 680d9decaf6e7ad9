package lobby

import (
	"errors"
	"slices"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/scheduling/history"
	"tutti/internal/scheduling/jobspec"
)

// maxDetails bounds an answer, and what is kept while it is made. Any one job fits.
const maxDetails = 8 << 20

var errTooLong = errors.New("the details of these jobs are too long for one answer, so ask for fewer at a time")

// Facts are what a scheduler knows of a job's details. Any goroutine may read them.
type Facts struct {
	Spec *tuttiv1.JobSpec
	// Array is that of a task, whose scripts it holds.
	Array                uint64
	Attempt, FalseStarts uint32
	Runs                 []*tuttiv1.PieceRun
	// ScriptApart is set if the only piece's script is in the table of scripts.
	ScriptApart bool
}

// Records names a scheduler's archives, which are keyed by id.
type Records struct {
	Finished history.Table
	// Paths spares reading Scripts, whose rows are long. Jobs from older versions are not in it.
	Paths, Scripts byte
	// Others are the tables whose rows expire with their job. If Unheard is one, a row in it keeps the job from that.
	Others  []byte
	Unheard byte
	// Decode reads a row of Finished, on any goroutine.
	Decode func(value []byte) (Facts, error)
}

// Details answers a Details call. Only the live jobs are looked at in this batch.
func (l *Lobby) Details(call *core.Call, ids []uint64, live func(id uint64) (Facts, bool)) {
	q := &inquiry{call: call, found: make(map[uint64]*finding, len(ids))}
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	facts, waits := make(map[uint64]Facts, len(ids)), map[uint64]*rows.Ticket{}
	proposed := map[uint64][]uint64{}
	for _, id := range ids {
		if p, ok := l.sweeps.proposals[id]; ok {
			proposed[id] = p.jobs
		}
		if a := l.arrays[id]; a != nil {
			waits[id] = &rows.Ticket{After: slices.Clone(a.row.After)}
		} else if job, ok := l.host.Live(id); ok && !jobspec.Finished(job.State) {
			waits[id] = job.Ticket // A ticket is replaced, and never changed.
		}
		if f, ok := live(id); ok {
			facts[id] = f
		}
	}
	l.env.ReplyFromArchive(call, func(archive core.Archive) (proto.Message, error) {
		for id, f := range facts { //nolint:gocritic // into another map
			q.add(id, f)
		}
		expired, err := l.History.ExpiredAmong(archive, ids)
		if err == nil {
			err = q.read(archive, ids, l.records)
		}
		if err != nil && !errors.Is(err, errTooLong) {
			return nil, connect.Errorf(connect.CodeUnavailable, "the jobs' details cannot be read: %v", err)
		}
		response := q.response(ids)
		response.Expired = expired
		for _, job := range response.Jobs {
			job.Unmet, job.Proposed = waits[job.Id].GetAfter(), proposed[job.Id]
			if !waits[job.Id].GetDetached() {
				job.ArrayId = waits[job.Id].GetArray()
			}
		}
		if err != nil || proto.Size(response) > maxDetails {
			return nil, connect.NewError(connect.CodeResourceExhausted, errTooLong.Error())
		}
		return response, nil
	})
}

// An inquiry keeps no script, since a thousand of them may fill gigabytes.
type inquiry struct {
	call  *core.Call
	found map[uint64]*finding
	// kept counts the bytes of the details that were read from the archive.
	kept int
}

type finding struct {
	*tuttiv1.Details
	runs []*tuttiv1.PieceRun
	// array and scriptApart say where else the paths are, if the caller may see them.
	array       uint64
	scriptApart bool
}

func (q *inquiry) add(id uint64, f Facts) {
	d := &tuttiv1.Details{
		Id: id, Begin: f.Spec.Begin, Array: f.Spec.Array, After: f.Spec.After, NoRequeue: f.Spec.NoRequeue,
		Attempt: f.Attempt, FalseStarts: f.FalseStarts,
	}
	for _, piece := range f.Spec.Pieces {
		d.Pieces = append(d.Pieces, jobspec.WithoutScript(piece))
	}
	q.found[id] = &finding{Details: d}
	if !jobspec.MaySee(f.Spec, q.call.User, q.call.Admin) {
		return
	}
	for _, piece := range f.Spec.Pieces {
		d.Paths = append(d.Paths, jobspec.Paths(piece.Script))
	}
	*q.found[id] = finding{d, f.Runs, f.Array, f.ScriptApart}
}

// keep adds what was read from the archive.
func (q *inquiry) keep(id uint64, f Facts) error {
	q.add(id, f)
	for _, run := range q.found[id].runs {
		q.kept += len(run.Output) + len(run.Error)
	}
	q.kept += proto.Size(q.found[id].Details)
	if q.kept > maxDetails {
		return errTooLong
	}
	return nil
}

// read finds the finished jobs, then the arrays, and then the paths that are stored apart.
func (q *inquiry) read(archive core.Archive, ids []uint64, records Records) error {
	where := func(wanted func(*finding) bool) []uint64 {
		return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool { return !wanted(q.found[id]) })
	}
	missing := func(f *finding) bool { return f == nil }
	err := history.Pick(archive, records.Finished.Name, where(missing), func(id uint64, value []byte) error {
		f, err := records.Decode(value)
		if err != nil {
			return err
		}
		return q.keep(id, f)
	})
	if err != nil {
		return err
	}
	arrays := where(missing)
	for _, task := range where(func(f *finding) bool { return f != nil && f.array != 0 }) {
		arrays = append(arrays, q.found[task].array)
	}
	slices.Sort(arrays)
	err = history.Pick(archive, specTable, slices.Compact(arrays), func(id uint64, value []byte) error {
		spec := &tuttiv1.JobSpec{}
		if err := proto.Unmarshal(value, spec); err != nil {
			return err
		}
		return q.keep(id, Facts{Spec: spec, Attempt: 1})
	})
	for _, table := range [...]byte{records.Paths, records.Scripts} {
		if err != nil {
			break
		}
		err = history.Pick(archive, table, where(func(f *finding) bool { return f != nil && f.scriptApart }), func(id uint64, value []byte) error {
			q.found[id].scriptApart = false
			return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(value, q.found[id].Paths[0])
		})
	}
	return err
}

func (q *inquiry) response(ids []uint64) *tuttiv1.DetailsResponse {
	response := &tuttiv1.DetailsResponse{}
	for _, id := range ids {
		f := q.found[id]
		if f == nil {
			continue
		}
		if array := q.found[f.array]; array != nil {
			f.Paths = slices.Clone(array.Paths)
		}
		for piece, run := range f.runs {
			if given := f.Paths[piece]; run.GetOutput() != "" {
				f.Paths[piece] = &tuttiv1.Paths{Dir: given.Dir, Output: run.Output, Error: run.Error, Input: given.Input, File: given.File}
			}
		}
		response.Jobs = append(response.Jobs, f.Details)
	}
	return response
}
