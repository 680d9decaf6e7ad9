package sim_test

import "testing"

func TestAPromiseMovesEarlierThoughItsHomeChangedLeaderBetweenItsHostsNudges(t *testing.T) {
	played := playAbroad(t, true, `{"at":0,"id":"a","user":"u","limit":200,"runtime":10,"pieces":[{"cluster":"beech","nodes":4}]}
{"at":0,"id":"b","user":"u","limit":200,"runtime":40,"pieces":[{"cluster":"cedar","nodes":4}]}
`+wide("w", "north", 1, "", "beech", "cedar")+`{"at":20,"fault":"kill","target":"north","who":"leader","for":3}
{"at":50,"stop":true}`)
	checkAllCompleted(t, played)
}
