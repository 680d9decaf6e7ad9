package parent

import (
	"cmp"
	"slices"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
	"tutti/internal/scheduling/jobspec"
)

// A parent that is restored alone fetches the keys of the workflows that have had go since its backup, from their clusters.

// keyFor returns what a cluster is to keep of a workflow's key, or nil.
func (g *registry) keyFor(w *workflow, l *link) *wire.StartedKey {
	if l.remote() || g.env.Faultless() {
		return nil
	}
	return g.lobby.StartedKey(w.asked, w.row.Ticket)
}

func (g *registry) mayHaveLostKeys(l *link) bool {
	return g.counter.KeysAfter != nil && !l.remote() && !slices.Contains(g.counter.KeysHeard, l.number())
}

// askForKeys asks for those of the jobs after one, or with zero for the first.
func (p *Parent) askForKeys(l *link, after uint64) {
	if p.mayHaveLostKeys(l) {
		l.keysAfter = cmp.Or(after, *p.counter.KeysAfter)
		host{p}.Tell(l.cluster.Group, &wire.JobNews{Keys: &wire.StartedKeys{After: l.keysAfter}})
	}
}

func (p *Parent) takeKeys(l *link, m *wire.StartedKeys) {
	if !p.mayHaveLostKeys(l) || m.After != l.keysAfter { // An earlier session may have asked.
		return
	}
	for _, key := range m.Keys {
		jobspec.RestoreKey(p.env, key)
	}
	if n := len(m.Keys); n > 0 {
		p.askForKeys(l, m.Keys[n-1].Job)
		return
	}
	p.counter.KeysHeard = append(p.counter.KeysHeard, l.number())
	if !slices.ContainsFunc(p.links, p.mayHaveLostKeys) {
		p.counter.KeysAfter, p.counter.KeysHeard = nil, nil
	}
	p.env.Put(CounterKey, &p.counter)
}

// mayUseKey refuses a checked spec's until every cluster on which it could have run has told of its own.
func (g *registry) mayUseKey(spec *tuttiv1.JobSpec) error {
	if spec.Key == "" || g.counter.KeysAfter == nil {
		return nil
	}
	for _, l := range g.links {
		isThere := func(piece *tuttiv1.Piece) bool { return piece.Cluster == l.cluster.Name }
		mayBeThere := func(piece *tuttiv1.Piece) bool { return isThere(piece) || slices.ContainsFunc(piece.Or, isThere) }
		if g.mayHaveLostKeys(l) && slices.ContainsFunc(spec.Pieces, mayBeThere) {
			return jobspec.KeysUnheard(l.cluster.Name)
		}
	}
	return nil
}
