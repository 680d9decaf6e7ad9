package planner

// A presumed part keeps its room in case its workflow is requeued, which often it is not. So that room is undecided.

// Presume queues the part of an attempt that has not failed, but may yet be requeued.
func (p *Planner) Presume(h *Hold) {
	if pt := p.partFor(p.asRequeued(h)); pt.hold == nil {
		pt.presumed = true
		p.Requeue(h)
	}
}

// Unpresume undoes Presume, unless the parent has named the part since.
func (p *Planner) Unpresume(job uint64) {
	if pt := p.parts.byJob[job]; pt != nil && pt.presumed {
		p.Withdraw(job)
	}
}
