package pmi

import (
	"fmt"
	"strings"
)

// mappingKey is where MPICH looks to learn which ranks share a node.
const mappingKey = "PMI_process_mapping"

// mapping writes the node of each rank as blocks of (first node, nodes, ranks on each).
func mapping(nodeOf []int32) string {
	type block struct{ first, nodes, each int32 }
	var blocks []block
	for len(nodeOf) > 0 {
		node, each := nodeOf[0], int32(1)
		for int(each) < len(nodeOf) && nodeOf[each] == node {
			each++
		}
		nodeOf = nodeOf[each:]
		if last := len(blocks) - 1; last >= 0 && blocks[last].each == each && blocks[last].first+blocks[last].nodes == node {
			blocks[last].nodes++
		} else {
			blocks = append(blocks, block{node, 1, each})
		}
	}
	// A reader goes round the blocks until it has placed every rank.
	repeats := true
	for i, b := range blocks {
		repeats = repeats && (b == blocks[0] || i == len(blocks)-1 && b == block{blocks[0].first, min(b.nodes, blocks[0].nodes), blocks[0].each})
	}
	if repeats {
		blocks = blocks[:1]
	}
	var text strings.Builder
	for _, b := range blocks {
		fmt.Fprintf(&text, ",(%d,%d,%d)", b.first, b.nodes, b.each)
	}
	return "(vector" + text.String() + ")"
}
