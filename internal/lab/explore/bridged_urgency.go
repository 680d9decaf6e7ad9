package explore

import (
	"slices"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/lab/slurmsim"
)

const urgentAccountTable = "[[account]]\nname = 'beamline'\nopen = true\nurgent_node_hours = 1000\n"

// addUrgency fills the Slurms with preemptible jobs, and makes some workflows urgent.
func (r *bridgedRun) addUrgency(d dice) {
	for _, c := range r.slurms {
		c.GraceTime, c.ExemptTime = pick(d, 0, 5*time.Second, 45*time.Second, 2*time.Minute), pick(d, 0, 0, 150*time.Second)
		c.OnNotice = func(pilot string, _ int) { r.judgeNotice(c, pilot) }
		for range d.between(2, 10) {
			size, program := d.between(1, 4), slurmsim.Sleep(r.clock, 8*time.Minute, d.chance(0.5))
			r.sim.At(pick(d, 0, 0, d.seconds(0, bridgedArrivals)), func() { c.MakePreemptible(c.Run("dan", size, 9*time.Minute, program)) })
		}
	}
	for _, w := range r.workflows {
		if w.spec.Pieces[0].Partition == "" && d.chance(0.6) {
			w.spec.Urgent, w.spec.Account = true, "beamline"
		}
	}
}

// judgeNotice demands that a job is told to stop only for an urgent attempt that has been decided, and whose holds every Slurm has saved.
func (r *bridgedRun) judgeNotice(c *slurmCluster, pilot string) {
	job, attempt := c.attemptOf(pilot)
	decided := func(w *wire.Witness) bool {
		return w.Kind == wire.Witness_KIND_PROMISE && w.Job == job && w.Attempt == attempt
	}
	if !slices.ContainsFunc(r.witnesses, decided) {
		r.fail("%s preempted for %s, which had not been decided", c.Name, pilot)
	}
	var unsaved []string
	for _, other := range r.slurms {
		if !slices.ContainsFunc(other.EverSaved(), func(label string) bool { j, a := other.attemptOf(label); return j == job && a == attempt }) {
			unsaved = append(unsaved, other.Name)
		}
	}
	r.notices = append(r.notices, notice{job, unsaved})
}

// A notice is judged further once every submitter has heard its id. Unsaved names the Slurms that had no hold for it.
type notice struct {
	job     uint64
	unsaved []string
}

func (r *bridgedRun) judgeNotices(w *bridgedWorkflow) {
	for _, n := range r.notices {
		unheld := func(piece *tuttiv1.Piece) bool { return piece.Or == nil && slices.Contains(n.unsaved, piece.Cluster) }
		if n.job == w.id && (!w.spec.Urgent || slices.ContainsFunc(w.spec.Pieces, unheld)) {
			r.fail("a job was preempted for workflow %d (urgent: %t), while %v had saved no hold for it", w.id, w.spec.Urgent, n.unsaved)
		}
	}
}
