package parent

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A menu is what a workflow with a choice may run as. The invariants:
//  1. The workflow's spec, parts and row are those of the present combination. Only its parts
//     reserve nodes, hold them, or count against their owner.
//  2. Any other part is known to its child as a candidate, or not at all.
//  3. A combination is saved as the present one before any of its holds is sent.
type menu struct {
	// ways has each part of any combination, once.
	ways         []*part
	combinations []*combination
	present      *combination
	// changed is when the present one was last changed for a reason other than a hold.
	changed core.Time
	// comparison is nil unless every way is being asked for an estimate.
	comparison *comparison
}

// A combination has one option of each piece.
type combination struct {
	// pieces still have their ranges.
	pieces []*tuttiv1.Piece
	parts  []*part
	// quoted is what its last quotes came to, which counts until expires.
	quoted  outlook
	expires core.Time
	// refusal says why it cannot run, if a child has said so. It counts until refusedUntil.
	refusal      string
	refusedUntil core.Time
	// forgone is a refusal that no quote takes back.
	forgone string
	// passedUnseen is set if it had no known start when the present one was taken, as in an outage.
	passedUnseen bool
}

// candidacy is what a part has to do with a menu.
type candidacy struct {
	// ranged are the part's pieces with their ranges, which its message lacks once it has a size.
	ranged []*tuttiv1.Piece
	// candidate is what this session has told the child, or nil. It was made from basis.
	candidate, basis *wire.Part
	// forgone is set once the workflow is to make no more use of its cluster.
	forgone bool
}

// newMenu returns nil if the spec leaves no choice.
func (n *negotiator) newMenu(id uint64, spec *tuttiv1.JobSpec, submitted core.Time) *menu {
	if !jobspec.HasChoice(spec.Pieces) {
		return nil
	}
	m := &menu{}
	for _, pieces := range jobspec.Combinations(spec.Pieces) {
		c := &combination{pieces: pieces}
		for _, pt := range n.splitParts(id, spec, pieces, submitted) {
			c.parts = append(c.parts, m.wayLike(pt))
		}
		m.combinations = append(m.combinations, c)
	}
	m.present = m.combinations[0]
	return m
}

// wayLike returns the way that has the same pieces as pt, and adds pt if there is none.
func (m *menu) wayLike(pt *part) *part {
	for _, way := range m.ways {
		if way.link != pt.link {
			continue
		}
		if slices.Equal(way.pieces, pt.pieces) && slices.Equal(way.wire.Pieces, pt.wire.Pieces) {
			return way
		}
		pt.wire.Way++
	}
	pt.ranged, m.ways = pt.wire.Pieces, append(m.ways, pt)
	return pt
}

// ways returns all parts that w has or could have.
func (w *workflow) ways() []*part {
	if w.menu == nil {
		return w.parts
	}
	return w.menu.ways
}

// waysInAStep is how many ways make as much work as a whole workflow without a choice.
const waysInAStep = 8

// effort is how many workflows w counts for in a batch's slice of work, since each of its ways is asked about and queued.
func (w *workflow) effort() int {
	if w == nil || w.menu == nil {
		return 1
	}
	return max(1, len(w.menu.ways)/waysInAStep)
}

// ordinary reports whether w is at the parent only for the sake of its choice.
func (w *workflow) ordinary() bool {
	return len(w.asked.Pieces) == 1 && !w.asked.Book && !evicts(w.asked)
}

// combinationOf returns the combination that has the same options as some chosen pieces.
func (m *menu) combinationOf(chosen []*tuttiv1.Piece) *combination {
	same := func(a, b *tuttiv1.Piece) bool { return a.Alternative == b.Alternative }
	i := slices.IndexFunc(m.combinations, func(c *combination) bool { return slices.EqualFunc(c.pieces, chosen, same) })
	return m.combinations[max(i, 0)]
}

// applyChoice makes w's spec and parts those of its row. It tells the children nothing.
func (w *workflow) applyChoice() {
	defer w.allowForProfiles()
	m := w.menu
	if m == nil {
		w.spec = w.asked
		return
	}
	for _, pt := range w.parts {
		delete(pt.link.parts, w.id)
		pt.resize(pt.ranged)
	}
	m.present = m.combinationOf(w.row.GetChosen())
	chosen := m.present.pieces
	if len(w.row.GetChosen()) > 0 {
		chosen = w.row.Chosen
	}
	w.spec, w.parts = jobspec.Chosen(w.asked, chosen), m.present.parts
	for _, pt := range w.parts {
		pt.link.parts[w.id] = pt
		if slices.ContainsFunc(pt.pieces, func(i int) bool { return chosen[i].MaxNodes != m.present.pieces[i].MaxNodes }) {
			var pieces []*tuttiv1.Piece
			for _, i := range pt.pieces {
				pieces = append(pieces, chosen[i])
			}
			pt.resize(pieces)
		}
	}
}

func (pt *part) resize(pieces []*tuttiv1.Piece) {
	if !slices.Equal(pt.wire.Pieces, pieces) {
		pt.wire = proto.CloneOf(pt.wire)
		pt.wire.Pieces = pieces
	}
}

// A candidate's id is one of the MaxCombinations below its workflow's, which no other workflow has.
func candidateID(job uint64, way uint32) uint64 { return job - jobspec.MaxCombinations + uint64(way) }

// findWay is find for an id that may be a candidate's.
func (n *negotiator) findWay(l *link, id uint64) (*workflow, *part) {
	if core.GroupOf(id) == core.ParentGroup {
		return n.find(l, id)
	}
	job := id - id%core.MaxGroups + core.MaxGroups
	for _, pt := range l.ways[job] {
		if pt.candidate.GetJob() == id {
			return n.live[job], pt
		}
	}
	return nil, nil
}

// known returns the part as its child has it.
func (pt *part) known() *wire.Part {
	if pt.candidate != nil {
		return pt.candidate
	}
	return pt.wire
}

// syncCandidates has the children queue the parts that w could yet take, and no others.
func (n *negotiator) syncCandidates(w *workflow) {
	if w.menu == nil {
		return
	}
	open := n.live[w.id] == w && w.eligible() && w.row.Chosen != nil
	swapping := n.maySwap(w) || w.phase.inRound()
	for _, pt := range w.menu.ways {
		wanted := open && pt.link.open && !pt.forgone && pt.reconciled() && !slices.Contains(w.parts, pt) &&
			(!w.decided() || swapping && w.mayJoin(pt))
		if pt.candidate != nil && (!wanted || pt.basis != pt.wire) {
			n.dropCandidate(pt)
			pt.openings, pt.nudged = openings{}, false
		}
		if wanted && pt.candidate == nil {
			pt.basis, pt.candidate = pt.wire, proto.CloneOf(pt.wire)
			pt.candidate.Job, pt.candidate.CandidateOf, pt.candidate.Pieces = candidateID(w.id, pt.wire.Way), w.id, pt.wire.Pieces
			n.sendWatch(pt)
		}
	}
}

func (n *negotiator) dropCandidate(pt *part) {
	if pt.candidate != nil {
		n.withdraw(pt.link, pt.candidate.Job)
		pt.candidate, pt.basis = nil, nil
	}
}

// reconcileWays follows an inventory, for the parts on a link that are not w's present ones.
// The child forgets the candidates that a session does not mention.
// It reports whether there were any.
func (l *link) reconcileWays(job uint64) (stale bool) {
	for _, pt := range l.ways[job] {
		if pt != l.parts[job] && !pt.reconciled() {
			pt.session, pt.partState, pt.candidate, stale = l.session, partState{}, nil, true
		}
	}
	return stale
}

// take makes a combination the present one, with the pieces' sizes in chosen. The caller goes on
// to tell the children of the new parts, and then calls syncCandidates.
func (n *negotiator) take(w *workflow, chosen []*tuttiv1.Piece) {
	before := w.parts
	w.row.Chosen = chosen
	w.applyChoice()
	for _, pt := range before {
		if slices.Contains(w.parts, pt) {
			continue
		}
		if pt.link.parts[w.id] == nil {
			n.sendWithdraw(w, pt)
		}
		pt.partState = partState{}
	}
	for _, pt := range w.parts {
		pt.aim = aim{}
	}
	n.save(w)
	n.show(w, core.Time(w.row.ShownStart), w.summary.Reason)
}
