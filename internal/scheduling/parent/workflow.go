package parent

import (
	"fmt"
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/timers"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
	"tutti/internal/scheduling/lobby"
)

// A workflow is an unfinished coupled job.
type workflow struct {
	// remindedOf is the start that this leader has told the owner is near.
	remindedOf core.Time

	id uint64
	// asked is the job as it stands submitted. It is also the spec, unless there is a menu.
	asked, spec *tuttiv1.JobSpec
	menu        *menu
	submitted   core.Time
	hasSlack    bool
	stowed      int32
	parts       []*part
	// eventsWeight is what its history counts for.
	eventsWeight int
	// row changes only in a batch that calls save.
	row *rows.ParentProgress
	// summary is replaced and never changed, so other goroutines may read it.
	summary *tuttiv1.Summary
	// timer, if it is pending, fires the next step at due.
	timer timers.Timer
	due   core.Time
	// awaitsStep is set while it is in the line of steps.
	awaitsStep bool
	// aside is set while a sweep keeps it out of the queues.
	aside bool

	phase phase
	// round is the round of quotes and holds in progress, or nil.
	round *round
	// rounds counts the rounds of the agreement in progress.
	rounds int32
	// forced counts those of them that were repeated only to stay behind another workflow's.
	forced int32
	// needed counts those that were repeated for what only a new quote could tell.
	needed int32
	// offered is the highest revision that this attempt may have used.
	offered uint32
	// No round begins before pausedUntil, and a paced one needs a slot in its lane, which counts for weight.
	pausedUntil core.Time
	slot        slot
	lane        *lane
	weight      int
	seat        seat
	twin        twinship
	// lastRestart is when the previous attempt ended.
	lastRestart core.Time
	nextExtend  core.Time
	// wanted is set while its clusters are asked for more time, and nextRoom is when they may be told again.
	wanted   *wire.Room
	nextRoom core.Time
	// hope is from the quotes of the attempt's first start, or nil.
	hope *wire.Hope
	// hopedFor is the start that its parts' openings last gave for that.
	hopedFor core.Time

	// detail is that of its row in the archive. It is set just before it finishes.
	detail string

	tenancy tenancy
	application

	submitters submitters
	// askers wait for a fresh estimate.
	askers []*core.Call
}

// A part is a workflow's pieces on one cluster.
type part struct {
	link *link
	// session is the link's last session whose inventory has been applied to the part.
	session uint64
	wire    *wire.Part
	// pieces holds the index in the workflow of each of wire.Pieces.
	pieces []int
	// openings outlive a session, but not a commit.
	openings openings
	// hoped take their place while the workflow may hope.
	hoped openings
	partState
	candidacy
}

// partState is what has been heard and said about a part's current attempt.
type partState struct {
	// report is the child's last, or nil. It outlives the session.
	report *wire.Report
	// tentative is the revision of the child's tentative hold, or zero.
	tentative uint32
	// nudged is set if the child thinks that another round is worthwhile.
	nudged bool
	// keptAt is since when the child has kept room for that, or zero.
	keptAt core.Time
	// hadTurn is set once its turn has come, even if that has passed.
	hadTurn bool
	// What this session has carried, and so need not be repeated.
	sent      order
	sentLease time.Duration
	signalled uint32
	// evictsFor is the revision for which it has been let evict.
	evictsFor uint32
	// toldOfEpilogs is the report that was answered with word that those have ended.
	toldOfEpilogs *wire.Report
	// toldPlaces is the revision of the last places.
	toldPlaces uint32
	cued       cued
	// unreadSince is since when each of its pieces that has completed has had no reader left to wait for.
	unreadSince map[int]core.Time
	// toldStart and toldEnd are set once it has been told when its hetjob's script started and ended.
	toldStart, toldEnd bool
	// toldDoubt is what it was last told of its partners.
	toldDoubt bool
	aim       aim
	// doubt is when the child will drop its hold for a partner's sake, or zero.
	doubt core.Time
}

// splitParts groups a workflow's pieces by cluster.
func (g *registry) splitParts(id uint64, spec *tuttiv1.JobSpec, pieces []*tuttiv1.Piece, submitted core.Time) []*part {
	var parts []*part
	slack := core.Slack
	if len(pieces) == 1 || spec.Book || evicts(spec) {
		slack = 0 // It cannot choose its start, or must not wait.
	}
	for index, piece := range pieces {
		l := g.link(g.clusterNamed(piece.Cluster).Group)
		i := slices.IndexFunc(parts, func(pt *part) bool { return pt.link == l })
		if i < 0 {
			i = len(parts)
			parts = append(parts, &part{link: l, wire: &wire.Part{
				Job:         id,
				User:        spec.User,
				Account:     spec.Account,
				Priority:    int64(spec.Priority),
				Submitted:   int64(submitted),
				Begin:       int64(core.TimeOf(spec.Begin)),
				Deadline:    int64(core.TimeOf(spec.Deadline)),
				AllPieces:   int32(len(pieces)),
				AtOnce:      len(pieces) == 1 && !spec.Book && !evicts(spec),
				Evicts:      evicts(spec),
				Reservation: spec.Reservation,
				Booked:      spec.Book,
				Slack:       int64(slack),
				FixedStart:  spec.FixedStart,
				NoRequeue:   spec.NoRequeue,
				HasResults:  jobspec.HasResults(spec),
				Order:       g.partners.OrderOf(id, spec, submitted),
				Grace:       int64(jobspec.GraceOf(spec)),
			}})
		}
		parts[i].pieces = append(parts[i].pieces, index)
		parts[i].wire.Limit = max(parts[i].wire.Limit, int64(core.DurationOf(jobspec.LimitOf(spec, piece))))
		parts[i].wire.Pieces = append(parts[i].wire.Pieces, jobspec.WithoutScript(piece))
	}
	for _, pt := range parts {
		pt.wire.StopsWithin = stopsWithin(spec)
		if script := pieces[pt.pieces[0]].Script; pt.link.cluster.Slurm != nil {
			pt.wire.Name, pt.wire.MaxIdle = spec.Name, int64(core.DurationOf(spec.MaxIdle))
			if script != nil {
				pt.wire.Gid = script.Gid
			}
		}
		if longest := int64(core.DurationOf(jobspec.LongestLimit(spec))); spec.Deadline != 0 || longest > pt.wire.Limit {
			pt.wire.Longest = longest
		}
		for _, limit := range jobspec.Limits(spec, pt.wire.Pieces) {
			pt.wire.Limits = append(pt.wire.Limits, int64(core.DurationOf(limit)))
		}
	}
	return parts
}

// stopsWithin returns that of a workflow's parts.
func stopsWithin(spec *tuttiv1.JobSpec) *int64 {
	switch {
	case slices.ContainsFunc(spec.Pieces, func(piece *tuttiv1.Piece) bool { return len(piece.GetOr()) > 0 }):
		return nil
	case slices.ContainsFunc(spec.Pieces, stagesIn):
		return new(int64(core.LinkLease + lingerPatience))
	}
	return new(int64(0))
}

func (g *registry) save(w *workflow) {
	g.env.Put(core.NumberKey(progressTable, w.id), w.row)
	g.weighEvents(w)
}

// announce changes what clients are told, for good.
func (g *registry) announce(w *workflow, state tuttiv1.State, start core.Time, reason string) {
	w.row.State, w.row.ShownStart, w.row.Reason = state, int64(start), reason
	g.save(w)
	g.show(w, start, reason)
}

// show changes the start and reason that clients are told, until the term ends.
func (g *registry) show(w *workflow, start core.Time, reason string) {
	if w.summary != nil {
		g.counts[w.summary.State]--
	}
	s := jobspec.Summarize(w.id, w.spec, w.submitted.Seconds())
	s.State, s.Start, s.Reason = g.shownState(w), start.Seconds(), reason
	s.Uses, s.Choices = w.ends(), jobspec.Choices(w.asked.Pieces)
	g.counts[s.State]++
	switch {
	case s.State == tuttiv1.State_STATE_RUNNING:
		jobspec.ShowStops(s, w.row.Stage == rows.ParentProgress_STAGE_STOPPING)
		for piece, run := range w.runs() {
			s.Nodes, s.Portions = append(s.Nodes, run.GetNodes()), jobspec.WithPortion(s.Portions, piece, run.GetPortion())
			s.Cpus, s.Gpus = append(s.Cpus, run.GetAllCpus()), append(s.Gpus, run.GetAllGpus())
		}
	case jobspec.Finished(s.State):
	case g.fencedLoss(w.id) != nil:
		s.Cause, s.Reason = tuttiv1.Cause_CAUSE_UNAVAILABLE, jobspec.Fenced(g.fenceOf(w.id))
	case w.eligible() && (g.lingers(w) || g.epilogsMayRun(w.id) && !w.decided()):
		s.Cause, s.Reason = tuttiv1.Cause_CAUSE_UNAVAILABLE, jobspec.Lingering
	case w.eligible() && g.behindAClustersFence(w):
		s.Cause, s.Reason = tuttiv1.Cause_CAUSE_UNAVAILABLE, lobby.FencedReason
	case w.spec.Begin > s.Submitted && start <= core.TimeOf(w.spec.Begin):
		s.Cause = tuttiv1.Cause_CAUSE_BEGIN
	case s.State == tuttiv1.State_STATE_PROMISED:
		s.Cause = tuttiv1.Cause_CAUSE_RESOURCES
	default:
		s.Cause = tuttiv1.Cause_CAUSE_PRIORITY
	}
	if s.State == tuttiv1.State_STATE_WAITING {
		jobspec.ShowCapped(s)
		s.Start = 0 // it would soon be out of date: see estimate.go
	}
	lobby.Explain(s, w.row.Ticket, g.lobby.StuckOn(w.row.Ticket))
	g.showInputs(w, s)
	if w.bookedInDoubt() && w.spec.NoRequeue && s.Cause != tuttiv1.Cause_CAUSE_HELD_AFTER_RESTORE && w.row.Ticket.GetLastTry() != "" && !jobspec.Finished(s.State) {
		s.Reason = heldBooking + w.row.Ticket.LastTry
	}
	g.lobby.Changed(w.row.Ticket)
	g.lobby.MindDeadline(w.id, w.asked)
	w.summary = s
	if g.live[w.id] == w {
		g.roll.set(w.id, s)
	}
}

// note adds to the history. An old event after the submission may make way.
func (g *registry) note(w *workflow, start core.Time, format string, args ...any) {
	w.row.History = jobspec.Trim(w.row.History, 1, maxHistory-1)
	w.row.History = append(w.row.History, &tuttiv1.Event{
		At:    g.env.Now().Seconds(),
		Text:  fmt.Sprintf(format, args...),
		Start: start.Seconds(),
	})
	g.save(w)
}

// start returns the decided start.
func (w *workflow) start() core.Time { return core.Time(w.row.Start) }

func (w *workflow) limit() time.Duration { return core.DurationOf(w.spec.Limit) }

func (w *workflow) every(test func(*part) bool) bool { return every(w.parts, test) }

func every[T any](list []T, test func(T) bool) bool {
	return !slices.ContainsFunc(list, func(item T) bool { return !test(item) })
}

// runs returns what is known of each piece. An entry is nil if nothing is.
func (w *workflow) runs() []*wire.RunStatus {
	runs := make([]*wire.RunStatus, len(w.spec.Pieces))
	for _, pt := range w.parts {
		if statuses := pt.report.GetPieces(); len(statuses) == len(pt.pieces) {
			for i, index := range pt.pieces {
				runs[index] = statuses[i]
			}
		}
	}
	return w.markCancelled(runs)
}

func (pt *part) name() string { return pt.link.cluster.Name }

func (pt *part) nodes() (nodes int32) {
	for _, piece := range pt.wire.Pieces {
		nodes += piece.Nodes
	}
	return nodes
}

func (pt *part) ended() bool { return pt.report.GetPhase() == wire.Phase_PHASE_ENDED }
