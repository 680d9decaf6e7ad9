package agent

import (
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// takePart adds to the script that a node is being sent ahead of its start.
func (a *Agent) takePart(part *wire.ScriptPart) {
	a.gotScript = true
	if n := a.nodes[part.Node]; n != nil && n.order != nil && n.order.Berth == part.Berth && part.Offset <= int64(len(n.script)) {
		n.script, a.steppedNodes = append(n.script[:part.Offset], part.Bytes...), append(a.steppedNodes, n)
	}
}

// withScript completes an order whose script was sent ahead. It returns nil if none of its nodes has that.
func (a *Agent) withScript(order *wire.StartShare) *wire.StartShare {
	if order.ScriptBytes == 0 {
		return order
	}
	for _, n := range a.own(order.Nodes) {
		if script := (&tuttiv1.Script{}); int64(len(n.script)) == order.ScriptBytes && proto.Unmarshal(n.script, script) == nil {
			order = proto.CloneOf(order)
			order.Task.Script, order.ScriptBytes = script, 0
			return order
		}
	}
	return nil
}
