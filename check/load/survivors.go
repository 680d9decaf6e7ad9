package load

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"tutti/check/record"
)

// survivorScript adds up some rounds, in a step on all of its nodes, and fails unless each has counted once. It leaves no
// note. Its lock makes it fail if an earlier start of it is still alive.
const survivorScript = `exec 9> '%[1]s.lock'; flock -n 9 || exit 9
round=0 sum=0; [ -e '%[1]s' ] && read round sum < '%[1]s'
while [ $round -lt 60 ]; do
  srun sleep 1 9>&- || { sleep 1; continue; }
  round=$((round + 1)) sum=$((sum + round))
  echo $round $sum > '%[1]s.new' && mv '%[1]s.new' '%[1]s'
done
[ $sum = 1830 ]
`

func (p *player) survivorScript(ask *record.Ask) string {
	return fmt.Sprintf(survivorScript, filepath.Clean(p.Notes)+"."+ask.Name)
}

// survivors submits jobs that ask to outlive a node, and has the script's machine, or the last, die under each.
func (p *player) survivors(dice *rand.Rand) {
	for i, onLoss := range []string{record.Replace, record.Replace, record.Continue, record.Continue} {
		ask := &record.Ask{Name: fmt.Sprint("survivor", i), Limit: 900, Pieces: []record.Piece{{Cluster: record.Crowd[i%2], Nodes: 3, OnNodeLoss: onLoss}}}
		target := record.Target{At: record.Now() + between(dice, 35, 50), Kind: record.Die, Seconds: between(dice, 3, 12)}
		p.tasks.Go(func() {
			if pieces := p.awaitNodes(accepted{ask, p.submit(p.admin, record.Go, ask)}); pieces != nil {
				target.Node, target.Spare = pieces[0][i%2*2], pieces[0]
				p.targets.Add(target)
			}
		})
	}
}
