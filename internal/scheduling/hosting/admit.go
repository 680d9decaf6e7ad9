package hosting

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/crossing"
	"tutti/internal/scheduling/jobspec"
)

var errMalformed = errors.New("the order is malformed")

// grant returns who one of the home's users is on the link's cluster.
func (l *link) grant(homeUser string) (user, account string, _ error) {
	granted := l.users[homeUser]
	switch {
	case !slices.Contains(l.partnership.Offer.GetClusters(), l.cluster.Name):
		return "", "", errors.New("it is no longer offered to your site")
	case granted == nil:
		return "", "", fmt.Errorf("its admin has given %.80q no account there", homeUser)
	}
	return granted.Ours, cmp.Or(granted.Account, l.partnership.Offer.Account, l.site.HomeAccount(granted.Ours)), nil
}

func (l *link) specOf(part *wire.Part) *tuttiv1.JobSpec {
	return &tuttiv1.JobSpec{
		Limit: time.Duration(part.Limit).Seconds(), Begin: core.Time(part.Begin).Seconds(), Pieces: part.Pieces, NoRequeue: part.NoRequeue,
		Grace: new(time.Duration(part.Grace).Seconds()),
	}
}

// vet builds a part anew from what a home has sent, as far as that needs no guest.
func (l *link) vet(sent *wire.Part) (_ *wire.Part, err error) {
	if sent == nil {
		return nil, errMalformed
	}
	part := crossing.Copy(l.rules, sent, crossing.Conversion{})
	if part.User, part.Account, err = l.grant(sent.User); err != nil {
		return nil, err
	}
	for _, piece := range part.Pieces {
		piece.Cluster = l.cluster.Name
	}
	part.Slack, part.Priority = min(part.Slack, int64(core.Slack)), l.granted(part.Priority, part.Evicts)
	if l.cluster.Slurm != nil {
		part.Order, part.Home = cmp.Or(part.Order, &wire.SharedOrder{}), int32(l.number) // A bridge bounds the holds of such parts.
	}
	badLimit := func(limit int64) bool { return limit <= 0 || limit > part.Limit }
	switch {
	case part.Way >= mostCandidates, badLimit(part.Limit), slices.ContainsFunc(part.Limits, badLimit), len(part.Limits) != 0 && len(part.Limits) != len(part.Pieces):
		return nil, errMalformed
	case part.AtOnce && l.cluster.Slurm != nil:
		return nil, jobspec.OnlyWorkflows(l.cluster)
	}
	return part, l.check(l.guests[owner(part.Job)], l.specOf(part))
}

// check refuses what the site would not run. A guest, which may be nil, keeps the times that it was taken with, whatever the policy has become.
// If nodes that it needs have been removed since, it waits for them as the site's own jobs do.
func (l *link) check(g *guest, spec *tuttiv1.JobSpec) error {
	maxLimit, maxGrace := l.site.Policy.MaxLimit, l.site.Policy.MaxGrace
	if g != nil {
		taken := g.row.Part
		maxLimit, maxGrace = max(maxLimit, time.Duration(taken.Limit), stageInOf(taken)), max(maxGrace, time.Duration(taken.Grace))
	}
	err := jobspec.CheckGuest(l.site, spec, maxLimit, maxGrace)
	if err != nil || l.cluster.Slurm != nil || g != nil && jobspec.FitOn(l.cluster, g.row.Part.Pieces) != nil {
		return err
	}
	return jobspec.FitOn(l.cluster, spec.Pieces)
}

// wellNumbered reports whether a part has a workflow's id, or that of one of its candidates.
func wellNumbered(part *wire.Part) bool {
	if of := part.CandidateOf; of != 0 {
		return of == owner(of) && part.Job == of-mostCandidates+uint64(part.Way)
	}
	return part.Job != 0 && part.Job == owner(part.Job)
}

// admit returns the way that a part has here, and its guest. Both may be new.
func (l *link) admit(sent *wire.Part) (*guest, *way, error) {
	part, err := l.vet(sent)
	if err != nil {
		return nil, nil, err
	} else if !wellNumbered(part) {
		return nil, nil, errMalformed
	}
	g := l.guests[owner(part.Job)]
	another := g != nil && (g.row.HomeUser != sent.User || g.row.Part.Evicts != part.Evicts)
	if another && len(g.attempts) == 0 {
		// The home had asked about a submission that it then lost, and has given its id to another.
		g.dropCandidates()
		g.leave(true)
		g.closeIfOver()
		g = nil
	}
	switch {
	case g == nil:
		err = l.affords(nil, part, true)
	case another:
		err = errMalformed
	case g.row.Dismissed != "":
		err = errors.New(dismissedByHost)
	case g.row.WrittenOff != "" && len(g.attempts) > 0:
		err = errNotYetForgotten
	default:
		err = l.affords(g, part, part.CandidateOf != 0 && g.ways[l.localID(part.Job)] == nil)
	}
	l.doorway.remove(part.Job)
	switch waits := errors.Is(err, errNoRoomYet); {
	case waits && !l.keepWaiting(sent):
		err = errors.New("too many of your site's parts wait there for room in its quota")
	case waits && g != nil && g.ways[l.localID(part.Job)] != nil:
		g.withdraw(l.localID(part.Job)) // It has grown.
	}
	if g != nil && part.CandidateOf == 0 {
		g.mentioned = true
		g.reckon()
	}
	if err != nil {
		return nil, nil, err
	}
	if g == nil {
		g = l.newGuest(sent.User, part)
	} else if g.row.WrittenOff != "" {
		g = g.succeed(part)
	}
	return g, g.queue(part), nil
}

func (l *link) newGuest(homeUser string, part *wire.Part) *guest {
	l.spend(guestEffort)
	row := &rows.Guest{
		Id: l.parent.NewGuestID(), Partner: int32(l.number), Group: int32(l.cluster.Group), HomeJob: owner(part.Job), HomeUser: homeUser, Part: proto.CloneOf(part),
	}
	row.Part.Job, row.Part.CandidateOf, row.Part.Submitted = row.Id, 0, int64(l.env.Now())
	g := l.add(row)
	g.withdrawn = true
	g.save()
	l.env.Witness(&wire.Witness{Kind: wire.Witness_KIND_GUEST, Job: row.Id, Partner: row.Partner, HomeJob: row.HomeJob})
	return g
}

// queue takes a vetted part. The guest's own cannot change while an attempt has a claim for it.
func (g *guest) queue(part *wire.Part) *way {
	part.Job, part.CandidateOf, part.Submitted = g.localID(part.Job), g.localID(part.CandidateOf), g.row.Part.Submitted
	if begin := g.row.Part.Begin; time.Duration(part.Begin-begin).Abs() <= core.MaxOffsetError {
		part.Begin = begin // It was only converted afresh. To the child a part with another would be new, and lose its aim.
	}
	part.Fenced = part.Fenced && part.Begin == g.soon(part.Begin)
	if deadline := g.row.Part.Deadline; time.Duration(part.Deadline-deadline).Abs() <= core.MaxOffsetError {
		part.Deadline = deadline // As above.
	}
	if part.CandidateOf == 0 {
		g.withdrawn, g.final, g.mentioned = false, false, true
		if g.bound() == 0 && !proto.Equal(part, g.row.Part) {
			g.row.Part = part
			g.save()
		}
		part = g.row.Part
	}
	w := g.ways[part.Job]
	if w == nil || !proto.Equal(w.part, part) {
		w = &way{part: part}
		g.ways[part.Job] = w
	}
	g.reckon()
	return w
}

// vetTasks gives an order's tasks the guest's user and account, and reports whether they suit a part.
func (g *guest) vetTasks(part *wire.Part, tasks []*wire.Task) bool {
	if len(tasks) != len(part.Pieces) {
		return false
	}
	spec, last := g.specOf(proto.CloneOf(part)), int32(-1)
	for i, task := range tasks {
		limit := part.Limit
		if len(part.Limits) > 0 {
			limit = part.Limits[i]
		}
		spec.Name, spec.Array, spec.ExitCode, spec.Pieces[i].Script = task.Name, task.Array, task.ExitCode, task.Script
		// Its folder is checked as that of any remote piece.
		spec.Pieces[i].Cluster = g.partnership.Name + "/" + g.cluster.Name
		sized := len(task.Sizes) == 0 || len(task.Sizes) <= jobspec.MaxPieces && int(task.Piece) < len(task.Sizes)
		outside := func(piece int32) bool { return piece < 0 || int(piece) >= len(task.Sizes) }
		switch {
		case len(task.World) > jobspec.MaxPieces, task.Script != nil && slices.ContainsFunc(task.World, outside), task.World != nil && g.cluster.Slurm != nil:
			return false
		case task.Piece <= last, task.Piece >= jobspec.MaxPieces, task.Limit <= 0, task.Limit > limit, task.GetGrace() < 0, task.GetGrace() > part.Grace, !sized, len(task.Where) > jobspec.MaxPath,
			jobspec.CheckWords(task.Names...) != nil, strings.ContainsFunc(task.Where, unicode.IsControl), g.check(g, spec) != nil:
			return false
		}
		spec.Pieces[i].Script, last = nil, task.Piece
		task.User, task.Account, task.NoRequeue = part.User, part.Account, part.NoRequeue
		task.Abroad, task.Home, task.HomeJob, task.Features = true, int32(g.number), g.row.HomeJob, part.Pieces[i].Features
		task.Preemptible, task.AllNodes = task.Preemptible && !part.Evicts && !part.NoRequeue, max(task.AllNodes, part.Pieces[i].Nodes)
		task.FarNodes = min(max(task.FarNodes, 0), int32(len(g.cluster.Nodes))) // A home's word may cost this site's users only so much.
		task.OnNodeLoss, task.PrepareLimit = part.Pieces[i].OnNodeLoss, int64(core.DurationOf(part.Pieces[i].PrepareLimit))
		if task.Script != nil {
			task.Script.Guest = true
			if task.PrepareLimit == 0 {
				task.Script.Prepare = "" // It has had no time planned for it, or counted.
			}
		}
	}
	return true
}
