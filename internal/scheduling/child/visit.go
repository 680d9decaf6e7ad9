package child

import "tutti/internal/contract/wire"

// Visit passes one on to its node's agent.
func (b *book) Visit(m *wire.Visit) { b.fleet.Visit(m) }
