package slurm

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"tutti/api/tuttiv1"
	"tutti/internal/scheduling/jobspec"
)

// showReservations gives each a record for its next slot on each of its clusters. It has counts of nodes, and no names.
func (c *command) showReservations(ctx context.Context, s *scope, names []string, oneLine bool) error {
	if err := s.settle(ctx, c); err != nil {
		return err
	}
	all, err := c.Reserve(ctx, &tuttiv1.ReserveRequest{})
	w, moment := &records{oneLine: oneLine}, moments("Unknown")
	for _, r := range all {
		for _, cluster := range c.ClusterNames() {
			nodes := int(jobspec.NodesOn(r.Pieces, cluster))
			if nodes == 0 || len(r.Slots) == 0 || len(names) > 0 && !slices.Contains(names, r.Name) || len(s.clusters) > 0 && !slices.Contains(s.clusters, cluster) {
				continue
			}
			slot, state := r.Slots[0], "INACTIVE"
			if slot.Begin <= float64(c.now.UnixMilli())/1000 {
				state = "ACTIVE"
			}
			w.line("ReservationName", r.Name, "StartTime", moment(slot.Begin), "EndTime", moment(slot.End), "Duration", fully(r.Length))
			w.line("Nodes", null, "NodeCnt", strconv.Itoa(nodes), "PartitionName", cluster, "Flags", map[float64]string{3600: "HOURLY", 86400: "DAILY", 7 * 86400: "WEEKLY"}[r.Period])
			w.line("Users", null, "Groups", null, "Accounts", asValue(r.Account), "State", state)
			if slot.Lack != "" {
				w.line("Comment", asValue(slot.Lack))
			}
			w.end()
		}
	}
	switch c.output = append(c.output, w.text); {
	case err != nil || len(w.text) > 0:
	case len(names) > 0:
		return fmt.Errorf("Reservation %.80s not found", names[0]) //nolint:staticcheck // Slurm's words
	default:
		c.printf("No reservations in the system\n")
	}
	return err
}
