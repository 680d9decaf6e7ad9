package judge

import "tutti/check/record"

const rationing = "Reservations and caps"

var (
	inReservation = newRule(rationing, "a reservation's jobs never have more than its nodes")
	inCap         = newRule(rationing, "an account's jobs never have more nodes of a cluster than its cap")
)

func (t *trial) judgeRation(j *job) {
	r := map[string]*rule{record.Reserver: inReservation, record.Capped: inCap}[j.Account]
	ration := record.Ration
	if j.Reservation == record.Lent {
		ration = record.LentNodes
	}
	for i := 0; r != nil && i < len(j.attempts); i++ {
		for _, script := range j.attempts[i].scripts {
			cluster := j.Pieces[script.Piece].Cluster
			nodes := t.nodesInUse(j, cluster, script.Start)
			t.check(r, nodes <= ration, "%v started at %.2f, with which its account had %d nodes of %s", j, script.Start, nodes, cluster)
		}
	}
}

func (t *trial) nodesInUse(like *job, cluster string, at float64) (nodes int) {
	for _, j := range t.jobs {
		for i := 0; j.Account == like.Account && j.Reservation == like.Reservation && i < len(j.attempts); i++ {
			for _, script := range j.attempts[i].scripts {
				if piece := j.Pieces[script.Piece]; piece.Cluster == cluster && script.Start <= at && at <= script.Last {
					nodes += piece.Nodes
				}
			}
		}
	}
	return nodes
}
