package bridge

import (
	"cmp"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
)

// sumOf adds up what a job has of the nodes in a host list.
func (v *view) sumOf(list string) (cpus, gpus int64) {
	nodes, _ := v.find(list)
	for _, n := range nodes {
		class := v.Classes[v.Nodes[n].Class]
		cpus, gpus = cpus+int64(class.CPUs), gpus+int64(class.GPUs)
	}
	return cpus, gpus
}

// noteShrink saves that the piece's job has given nodes back, if it has. The scan dates that, since squeue cannot.
func (p *piece) noteShrink(j *Job) {
	h, shrinks := p.hold, p.row.Shrinks
	had := h.row.Part.Pieces[p.index].Nodes
	if len(shrinks) > 0 {
		had = shrinks[len(shrinks)-1].Nodes
	}
	if has := int32(j.Size); h.row.Phase == going && j.State == Running && 0 < has && has < had {
		p.row.Shrinks = append(p.row.Shrinks, &rows.BridgeHold_Shrink{At: int64(h.view.at), Nodes: has})
		h.save()
	}
}

// charge notes what a piece that has ended has used, which began with so many nodes.
func charge(row *rows.BridgeHold_Piece, nodes int32) {
	status, used := row.Status, 0.0
	from, until := core.Time(cmp.Or(status.Started, status.Ended)), core.Time(status.Ended)
	for _, shrink := range row.Shrinks {
		at := min(max(core.Time(shrink.At), from), until)
		used += float64(nodes) * at.Sub(from).Seconds()
		from, nodes = at, shrink.Nodes
	}
	status.NodeSeconds = new(used + float64(nodes)*until.Sub(from).Seconds())
}
