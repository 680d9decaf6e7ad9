package child

import "tutti/internal/contract/wire"

// Copy passes an order on to an agent.
func (b *book) Copy(m *wire.CopyOrder) { b.fleet.Copy(m) }

// passCopied passes its answer, which may be nil, back.
func (c *Child) passCopied(report *wire.CopyReport) {
	if report != nil {
		c.book.link.Send(&wire.ToParent{Body: &wire.ToParent_Copied{Copied: report}})
	}
}
