package partners

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/rows"
)

// GroupsIn returns those of the clusters in a partnership's row.
func GroupsIn(value []byte) (groups []int32, _ error) {
	row := &rows.Partnership{}
	err := proto.Unmarshal(value, row)
	for _, saved := range row.Remotes {
		groups = append(groups, saved.Group)
	}
	return groups, err
}

// Withdrawn reports whether a partner has said, in the present session, that it no longer offers a cluster. It has then cancelled its
// guests there, and may never open the link again.
func (d *Desk) Withdrawn(group int) bool {
	r := d.remotes[group]
	return r != nil && r.clock.measured != 0 && !r.offered()
}

// Gone reports whether a cluster is a partner's to which no link is expected, since the offer or the partnership has ended.
func (d *Desk) Gone(group int) bool {
	r := d.remotes[group]
	return r != nil && (r.ended() || !r.offered())
}

// Paused reports whether a cluster is a partner's whose link stays closed until an admin resumes the partnership.
func (d *Desk) Paused(group int) bool {
	r := d.remotes[group]
	return r != nil && r.row.State == tuttiv1.Partner_STATE_PAUSED
}

func (r *remote) offered() bool {
	return slices.ContainsFunc(r.row.Terms.GetClusters(), func(c *tuttiv1.Terms_Cluster) bool { return c.Name == r.name })
}
