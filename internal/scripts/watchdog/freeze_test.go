package watchdog

import (
	"strings"
	"testing"
	"time"

	"tutti/internal/contract/wire"
)

func TestAShellWithJobControlDoesNotNoticeAFreeze(t *testing.T) {
	const shells = 4
	// Each shell waits for the one CPU that it shares with its command, which would so stop first.
	r := newRig(t, `#!/bin/bash
		taskset -pc $(taskset -pc $$ | grep -o '[0-9]*$') $$
		for i in 1 2 3 4; do
			setsid -w chrt --batch 0 bash -c 'set -m; sh -c "echo \$\$ >>pids; until [ -e end ]; do :; done"; echo $? >>codes' &
		done; wait`)
	r.order.Fence = int64(Now().Add(5 * time.Second))
	r.scripts.Start(r.order)
	r.await(func(s *wire.ShareState) bool { return s.FrozenAt != 0 })
	r.renew(time.Hour, 0)
	r.pids(shells)
	r.write("end", "")
	r.awaitEnd(wire.Outcome_OUTCOME_COMPLETED)
	if codes := r.file("codes"); codes != strings.Repeat("0\n", shells) {
		t.Errorf("the shells' commands ended with %q", codes)
	}
}
