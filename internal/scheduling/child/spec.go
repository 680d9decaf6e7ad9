package child

import (
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
)

func (c host) Spec(id uint64) *tuttiv1.JobSpec {
	row := c.findJob(id)
	if row == nil {
		return nil
	}
	spec := proto.CloneOf(row.Spec)
	if script := c.script(row); script != nil {
		spec.Pieces[0].Script = script
	}
	return spec
}
