package batchjob

import (
	"fmt"
	"time"

	"tutti/internal/contract/wire"
	"tutti/internal/scripts/jobenv"
	"tutti/internal/scripts/watchdog"
)

// An account's profile may take longer than a start allows. So a pilot whose script may need that runs it on the way to its gate.

// profilePatience is less than the time that a pilot has to come to its gate, so that its owner is told the cause.
const profilePatience = 100 * time.Second

func (f *flight) takeProfile() {
	late := time.AfterFunc(profilePatience, func() {
		f.post(func() {
			f.pilot.Fail(fmt.Sprintf("its owner's login profile took over %.0f s", profilePatience.Seconds()))
		})
	})
	profile := watchdog.OwnProfile()
	late.Stop()
	f.post(func() { f.profile = profile })
}

// giveProfile has an order use that, if there is one. Under a plain account a guest also gets what that account's own sbatch would
// pass on, but no laxer a umask than it has named. Elsewhere the profile began with the bridge's umask, which means nothing.
func (f *flight) giveProfile(order *wire.StartShare) {
	script, profile := order.GetTask().GetScript(), f.profile
	if profile == nil || script == nil {
		return
	}
	for _, entry := range profile.Env {
		order.Setting.LoginEnv = append(order.Setting.LoginEnv, []byte(entry))
	}
	if script.Guest && f.ticket.Account != "" && profile.Process != nil {
		gid, umask := script.Gid, script.GetUmask()
		profile.Process.Give(script, jobenv.UsualLimits)
		script.Gid, script.Umask = gid, new(umask|script.GetUmask())
	}
}
