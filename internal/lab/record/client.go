package record

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/lab/trace"
	"tutti/internal/scheduling/jobspec"
)

// An Exchange is one request as its client saw it, retries included.
type Exchange struct {
	Sent, Replied core.Time
	Err           error
}

// NotSent stands for a request that names a job whose submission gave no number.
func NotSent(now core.Time) Exchange {
	return Exchange{Sent: now, Replied: now, Err: connect.NewError(connect.CodeFailedPrecondition, notSent)}
}

const notSent = "not sent: the submission gave no job number"

// WasSent reports whether the query reached the point of being asked.
func (q *Query) WasSent() bool { return !strings.Contains(q.Error, notSent) }

type observation struct {
	line *trace.Line
	Exchange
	// state and start are what a reply about one job showed.
	state    tuttiv1.State
	start    float64
	forecast *tuttiv1.Forecast
	listed   int
}

type job struct {
	observation
	number uint64
	final  string
	// An array has tasks, and a task has its array's id.
	tasks []*job
	array string
}

// Submitted notes the answer to a job line. Reply is nil if there was an error.
func (b *Builder) Submitted(line *trace.Line, e Exchange, reply *tuttiv1.Summary) {
	if made := jobspec.ExpiredIn(e.Err); made != nil {
		// An earlier try made the job, and its answer was lost.
		reply, e.Err = &tuttiv1.Summary{Id: made.Id}, connect.NewError(connect.CodeUnknown, e.Err.Error())
	}
	j := &job{observation: observation{line: line, Exchange: e, state: reply.GetState(), start: reply.GetStart(), forecast: reply.GetForecast()}}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.jobs[line.ID] = j
	if line.Tasks > 0 {
		b.addTasks(j)
	} else {
		b.submitted = append(b.submitted, j)
	}
	b.name(j, reply.GetId())
}

// Reserved notes the reserved start that an ordinary job was shown just after its submission.
func (b *Builder) Reserved(id string, reply *tuttiv1.Summary) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.jobs[id].start = reply.GetStart()
}

// Name matches a job number to a submitted line whose reply was lost. It
// ignores an id that was not submitted.
func (b *Builder) Name(id string, number uint64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.name(b.jobs[id], number)
}

func (b *Builder) name(j *job, number uint64) {
	if j != nil && number != 0 {
		j.number, b.numbered[number] = cmp.Or(j.number, number), j
		for place, task := range j.tasks {
			b.name(task, jobspec.TaskID(number, place))
		}
	}
}

// Number returns the job number of a line's id, or 0 if none is known.
func (b *Builder) Number(id string) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	if j := b.jobs[id]; j != nil {
		return j.number
	}
	return 0
}

// Changed notes the answer to a cancel or update line.
func (b *Builder) Changed(line *trace.Line, e Exchange) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.changes = append(b.changes, observation{line: line, Exchange: e})
}

// Queried notes the answer to a status line. Reply is nil if there was an error.
func (b *Builder) Queried(line *trace.Line, e Exchange, reply *tuttiv1.Summary) {
	reply, e.Err = OrExpired(reply, e.Err)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queries = append(b.queries, observation{line: line, Exchange: e, state: reply.GetState()})
}

// Listed notes the answer to a queue line.
func (b *Builder) Listed(line *trace.Line, e Exchange, jobs int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queries = append(b.queries, observation{line: line, Exchange: e, listed: jobs})
}

// Final notes a submitted line's state after the run. A job without one is missing.
func (b *Builder) Final(id string, state tuttiv1.State) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if j := b.jobs[id]; j != nil {
		j.final = StateWord(state)
	}
}

// StateWord returns the record's word for a state.
func StateWord(state tuttiv1.State) string { return cmp.Or(stateWords[state], Missing) }

var stateWords = map[tuttiv1.State]string{
	tuttiv1.State_STATE_PENDING: Pending, tuttiv1.State_STATE_WAITING: Pending, tuttiv1.State_STATE_PROMISED: Promised,
	tuttiv1.State_STATE_RUNNING: Running, tuttiv1.State_STATE_COMPLETED: Completed, tuttiv1.State_STATE_FAILED: Failed,
	tuttiv1.State_STATE_TIMEOUT: Timeout, tuttiv1.State_STATE_CANCELLED: Cancelled, tuttiv1.State_STATE_UNKNOWN: Unknown,
}

// IsRefusal reports whether err shows that a request changed nothing.
func IsRefusal(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeAlreadyExists, connect.CodePermissionDenied,
		connect.CodeResourceExhausted, connect.CodeFailedPrecondition, connect.CodeOutOfRange, connect.CodeUnauthenticated:
		return true
	}
	return false
}

// answer returns the word for a request that changes something, and its error.
func (e Exchange) answer() (word, cause string) {
	switch {
	case e.Err == nil:
		return OK, ""
	case IsRefusal(e.Err):
		return Refused, e.Err.Error()
	}
	return Unknown, e.Err.Error()
}

// whole returns the line of the original trace that l stands for.
func whole(l *trace.Line) *trace.Line { return cmp.Or(l.Whole, l) }

func (f *finisher) addClients(r *Record) {
	byDue := func(x, y observation) int { return cmp.Compare(x.line.At, y.line.At) }
	slices.SortStableFunc(f.submitted, func(x, y *job) int { return byDue(x.observation, y.observation) })
	slices.SortStableFunc(f.changes, byDue)
	slices.SortStableFunc(f.queries, byDue)

	// An uncoupled workflow shows its first piece's answers, unless another piece's submission
	// had none, and the state of the piece that has got least far.
	progress := []string{Missing, Pending, Promised, Unknown, Running, Cancelled, Failed, Timeout, Completed}
	states, failed, lost := map[string]int{}, map[string]error{}, map[string]*job{}
	for _, j := range f.submitted {
		id, state := whole(j.line).ID, slices.Index(progress, cmp.Or(j.final, Missing))
		// A piece that was never acknowledged may rightly be missing.
		if other, ok := states[id]; (!ok || state < other) && (j.Err == nil || j.final != "") {
			states[id] = state
		}
		if j.Err == nil && cmp.Or(j.final, Missing) == Missing {
			lost[id] = j
		}
		if !IsRefusal(j.Err) {
			failed[id] = cmp.Or(failed[id], j.Err)
		}
	}
	r.Submits = slices.Grow(r.Submits, len(states))
	for _, j := range f.submitted {
		if id := whole(j.line).ID; j.line.Part == 0 {
			shown := *j
			// One piece's silence does not excuse the loss of another that was acknowledged.
			if shown.Err = cmp.Or(failed[id], j.Err); shown.Err != nil && lost[id] != nil {
				shown = *lost[id]
			}
			r.Submits = append(r.Submits, f.submit(&shown))
			r.Finals = append(r.Finals, Final{ID: id, State: progress[states[id]]})
		}
	}
	for _, o := range f.changes {
		if o.line.Part == 0 {
			f.addChange(r, o)
		}
	}
	for _, o := range f.queries {
		r.Queries = append(r.Queries, f.query(o))
	}
}

func (f *finisher) addChange(r *Record, o observation) {
	l, sent, replied := o.line, f.seconds(o.Sent), f.seconds(o.Replied)
	answer, cause := o.answer()
	for _, id := range f.subjects(l) {
		if l.Kind() == trace.KindCancel {
			r.Cancels = append(r.Cancels, Cancel{ID: id, Piece: l.Piece, Due: l.At, Sent: &sent, Replied: replied, Answer: answer, Error: cause})
			continue
		}
		r.Updates = append(r.Updates, Update{
			ID: id, Due: l.At, Sent: sent, Replied: replied, Answer: answer, Error: cause,
			Held: l.Held, Settle: l.Settle, Rerun: l.Rerun, Requeue: l.Requeue, Limit: l.Limit,
			Priority: l.Change(func(string) uint64 { return 0 }).Priority, WholeArray: l.Task == nil && id != l.Update,
		})
		if l.NewAfter {
			r.Updates[len(r.Updates)-1].After = &l.Gates
		}
	}
}

func (f *finisher) submit(j *job) Submit {
	l := whole(j.line)
	s := Submit{
		ID: l.ID, Due: l.At, Sent: new(f.seconds(j.Sent)), Replied: f.seconds(j.Replied), Job: j.number,
		User: l.User, Account: l.Account, Priority: l.Priority, Begin: l.Begin, Limit: l.Limit, Pieces: l.Pieces,
		NoRequeue: l.NoRequeue, Retries: retriesOf(l), Grace: l.Grace, Preemptible: l.Preemptible, Array: j.array, Gates: f.gatesOf(j),
	}
	if home := l.Facility(f.site); home != nil {
		s.Home, s.Hosts = home.Name, f.hosts(l, home)
	}
	if l.Book {
		s.Book, s.Priority = true, max(l.Priority, core.BookingPriority)
	}
	s.Deadline, s.Reservation, s.Caps = l.Deadline, l.Reservation, capsOn(f.site, l)
	if s.Caps != nil {
		s.ChargedTo, s.Shares = memberOf(f.site, l)
	}
	if l.Urgent {
		s.Urgent, s.Priority = true, jobspec.UrgentPriority(l.Priority)
	}
	s.Answer, s.Error = j.answer()
	if s.Answer != OK {
		return s
	}
	shown, likely, latest := f.shown(j.start), f.shown(j.forecast.GetLikely()), f.shown(j.forecast.GetLatest())
	switch {
	case len(j.line.Pieces) == 1 && !l.Book && !l.Urgent && l.Reservation == "":
		s.Answer, s.Estimate, s.Latest, s.Reserved = Queued, likely, latest, shown
	case j.state == tuttiv1.State_STATE_WAITING || shown == nil:
		s.Answer, s.Estimate, s.Latest, s.Reserved = Waiting, likely, latest, shown
	case j.state == tuttiv1.State_STATE_PROMISED:
		s.Answer, s.Start = Promised, shown
	default:
		s.Answer, s.Start, s.Started = Promised, shown, shown
	}
	return s
}

// shown converts a time from the API, which is exact to about a microsecond, or returns nil for none.
func (f *finisher) shown(seconds float64) *float64 {
	if seconds == 0 {
		return nil
	}
	return new(math.Round(f.seconds(core.TimeOf(seconds))*1e6) / 1e6)
}

// traceToPromises handles a retry that found its workflow already started, and
// so was shown a start instead of T. A start that kept no promise stays as it
// was shown, for the audit to find.
func traceToPromises(r *Record) {
	started := map[string]*Submit{}
	for i, s := range r.Submits {
		if s.Started != nil {
			started[s.ID] = &r.Submits[i]
		}
	}
	for _, p := range r.Promises {
		if s := started[p.ID]; s != nil && p.At <= s.Replied && math.Abs(*s.Started-p.Start) <= core.StartWindow.Seconds() {
			s.Start = &p.Start
		}
	}
}

func (f *finisher) query(o observation) Query {
	l := o.line
	q := Query{User: l.Queue, Due: l.At, Sent: new(f.seconds(o.Sent)), Replied: f.seconds(o.Replied), Answer: OK}
	if l.Status != "" {
		q.ID = f.subjects(l)[0]
	}
	switch {
	case o.Err != nil && (l.Status == "" || connect.CodeOf(o.Err) != connect.CodeNotFound):
		q.Answer, q.Error = Refused, o.Err.Error()
	case l.Status == "":
		q.Listed = &o.listed
	default:
		// "No such job" is an answer, which the audit must see.
		q.State = StateWord(o.state)
	}
	return q
}

func retriesOf(l *trace.Line) int {
	if !slices.Contains(l.RetryOn, l.Exit) {
		return 0
	}
	return int(cmp.Or(l.Retries, jobspec.UsualRetries))
}
