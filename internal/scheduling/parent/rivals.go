package parent

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// A parent leaves its own unseen holds out of a quote, but cannot know another home's. Two homes may then each take one
// cluster, both be refused, and keep in step for ever. So after a first try they hold one cluster after another, in the same order.

// A queuedHold is one that has yet to be sent.
type queuedHold struct {
	part *part
	hold *wire.Hold
	send func(core.Peer, *wire.Message)
}

func (w *workflow) holdsInOrder(r *round) bool {
	return w.rounds > 1 && !w.decided() && slices.ContainsFunc(r.bids, func(b bid) bool { return b.part.link.remote() })
}

// byAgreedOrder goes by the names that clusters have at their own sites, and then by those sites' names.
func (n *negotiator) byAgreedOrder(a, b queuedHold) int {
	names := func(h queuedHold) (site, cluster string) {
		if site, cluster, remote := strings.Cut(h.part.link.cluster.Name, "/"); remote {
			return site, cluster
		}
		return n.site.Name, h.part.link.cluster.Name
	}
	siteA, clusterA := names(a)
	siteB, clusterB := names(b)
	return cmp.Or(cmp.Compare(clusterA, clusterB), cmp.Compare(siteA, siteB))
}

func (r *round) sendNext() {
	if len(r.unsent) > 0 {
		next := r.unsent[0]
		r.unsent = r.unsent[1:]
		next.part.link.carry(next.send, &wire.ToChild{Body: &wire.ToChild_Hold{Hold: next.hold}})
	}
}

func (r *round) isUnsent(pt *part) bool {
	return slices.ContainsFunc(r.unsent, func(h queuedHold) bool { return h.part == pt })
}

// stagger parts homes whose orders differ, as they do if two clusters share a name and one site knows the other by a name of its own.
func (n *negotiator) stagger(w *workflow) time.Duration {
	if w.every(func(pt *part) bool { return !pt.link.remote() }) {
		return 0
	}
	return time.Duration(n.env.Random() % uint64(retryPause))
}
