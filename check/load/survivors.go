package load

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"tutti/check/act"
	"tutti/check/record"
)

// survivorScript adds up some rounds, in a step on all of its nodes, and fails unless each has counted once. Only its tasks
// leave notes. Its lock makes it fail if an earlier start of it is still alive.
const survivorScript = `exec 9> '%[1]s.lock'; flock -n 9 || exit 9
round=0 sum=0; [ -e '%[1]s' ] && read round sum < '%[1]s'
while [ $round -lt 60 ]; do
  srun '%[2]s' act '%[3]s' 9>&- || { sleep 1; continue; }
  round=$((round + 1)) sum=$((sum + round))
  echo $round $sum > '%[1]s.new' && mv '%[1]s.new' '%[1]s'
done
[ $sum = 1830 ]
`

func (p *player) survivorScript(ask *record.Ask) string {
	return fmt.Sprintf(survivorScript, filepath.Clean(p.Notes)+"."+ask.Name, p.Program, act.Part{Act: record.Act{Seconds: 1}, Notes: p.Notes, Task: true})
}

// survivors submits jobs that ask to outlive a node, and has the script's machine, or the last, die under each.
// The last two are restarted before that. They are preemptible, and an urgent workflow wants their nodes at about the time of the replacement.
func (p *player) survivors(dice *rand.Rand) {
	for i, onLoss := range []string{record.Replace, record.Replace, record.Continue, record.Continue, record.Replace, record.Replace} {
		ask := &record.Ask{Name: fmt.Sprint("survivor", i), Limit: 900, Pieces: []record.Piece{{Cluster: record.Crowd[i%2], Nodes: 3, OnNodeLoss: onLoss}}}
		target := record.Target{At: record.Now() + between(dice, 35, 50), Kind: record.Die, Seconds: between(dice, 3, 12)}
		hurry := target.At + target.Seconds
		if ask.Preemptible = i >= 4; ask.Preemptible {
			ask.Pieces[0].Nodes, ask.Pieces[0].GPUs, hurry = halfOfGPUs, 1, hurry+between(dice, -1, 4)
		}
		p.tasks.Go(func() {
			job := accepted{ask, p.submit(p.admin, record.Go, ask)}
			if pieces := p.awaitNodes(job); pieces != nil {
				target.Node, target.Spare = pieces[0][i%2*2], pieces[0]
				p.targets.Add(target)
			}
			if ask.Preemptible && record.Sleep(p.playing, 20) {
				p.insist(p.admin, about(record.Restart, record.Go, job))
				record.Sleep(p.playing, hurry-record.Now())
				p.hurry(i, ask.Pieces[0].Cluster, "c")
			}
		})
	}
}
