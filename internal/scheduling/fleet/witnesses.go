package fleet

import "tutti/internal/contract/wire"

// witnesses is how many agents are told of their scheduler's progress.
const witnesses = 3

// TellProgress passes that to the first agents that are in touch, and can keep it.
func (f *Fleet) TellProgress(progress *wire.Progress) {
	for i, told := 0, 0; i < len(f.agents) && told < witnesses; i++ {
		if p := &f.agents[i]; p.state == present && p.keepsProgress {
			f.send(p, &wire.ToAgent{Body: &wire.ToAgent_Progress{Progress: progress}})
			told++
		}
	}
}
