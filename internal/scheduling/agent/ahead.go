package agent

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/wire"
)

// takePart adds to a script that is being sent ahead of its start, or drops it.
func (a *Agent) takePart(part *wire.ScriptPart) {
	a.gotScript = a.gotScript || len(part.Bytes) > 0
	if a.ahead == nil {
		a.ahead = map[uint64]*wire.ScriptPart{}
	}
	switch had := a.ahead[part.Key].GetBytes(); {
	case len(part.Bytes) == 0:
		delete(a.ahead, part.Key)
	case part.Offset <= int64(len(had)):
		a.ahead[part.Key] = &wire.ScriptPart{Node: part.Node, Bytes: append(had[:part.Offset], part.Bytes...)}
	}
}

func (a *Agent) listScripts() (all []*wire.ScriptPart) {
	for _, key := range slices.Sorted(maps.Keys(a.ahead)) {
		all = append(all, &wire.ScriptPart{Key: key, Node: a.ahead[key].Node, Offset: int64(len(a.ahead[key].Bytes))})
	}
	return all
}

// withScript completes an order whose script was sent ahead. It returns nil if that is not here.
func (a *Agent) withScript(order *wire.StartShare) *wire.StartShare {
	if order.ScriptKey == 0 {
		return order
	}
	had, script := a.ahead[order.ScriptKey], &tuttiv1.Script{}
	if had == nil || proto.Unmarshal(had.Bytes, script) != nil {
		return nil
	}
	order = proto.CloneOf(order)
	order.Task.Script, order.ScriptKey = script, 0
	return order
}
