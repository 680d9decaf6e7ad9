package child

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tutti/api/tuttiv1"
	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/site"
)

const yearFast = 365 * 24 * time.Hour

// withFastClock has the cluster boot with a clock that is a year fast, and put right after it has done some work.
func withFastClock(t *testing.T, meanwhile func(*rig)) *rig {
	return newRig(t).bootAhead(yearFast, meanwhile)
}

func (r *rig) bootAhead(fast time.Duration, meanwhile func(*rig)) *rig {
	r.step(fast)
	r.lead(r.site)
	meanwhile(r)
	r.pass(10 * time.Second)
	r.step(-fast)
	r.lead(r.site)
	return r
}

// step has the clock jump forward to a guess, or back to the agreed time.
func (r *rig) step(by time.Duration) {
	r.host.Time = r.host.Time.Add(by)
	r.host.Steady, r.host.Guessed = r.host.Time, by > 0
}

// pass lets time go by on clocks that may be wrong.
func (r *rig) pass(d time.Duration) {
	for range d / time.Second {
		r.host.Time, r.agentHost.Time = r.host.Time.Add(time.Second), r.agentHost.Time.Add(time.Second)
		r.settle()
	}
}

func TestUsageAndOrderOutliveAFastClock(t *testing.T) {
	var first uint64
	r := withFastClock(t, func(r *rig) {
		r.submit(spec("ann", 16, 1, 1))
		r.submit(spec("zed", 16, 20, 20))
		first = r.submit(spec("cy", 16, 5, 5))
	})
	r.until(11)
	second := r.submit(spec("cy", 16, 5, 5))
	for _, s := range call[*tuttiv1.ShareResponse](r, &tuttiv1.ShareRequest{User: "ann"}).Standings {
		if s.User == "ann" && s.Usage > 17 {
			t.Errorf("ann has used %g node-seconds", s.Usage)
		}
	}
	r.until(24)
	if r.jobs.get(first).queued() || !r.jobs.get(second).queued() {
		t.Error("cy's second job went before her first")
	}
}

func TestARunFromAFastClockIsPlannedAndRecordedByTheTrueOne(t *testing.T) {
	var running uint64
	r := withFastClock(t, func(r *rig) { running = r.submit(spec("ann", 8, 18, 18)) })
	wide := spec("bob", 16, 60, 60)
	wide.Priority = 5
	high := r.submit(wide)
	r.submit(spec("cy", 8, 1000, 1000))
	r.until(19)
	r.want(high, "running", 18)
	got := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: running}).Job.Summary
	if start := core.TimeOf(got.Start).Sub(zero); start.Abs() > 3*time.Second || got.Submitted > got.Start || got.Ended-got.Start < 15 {
		t.Errorf("its record is %v", got)
	}
}

func TestARunFromAFastClockIsFencedByTheTrueOne(t *testing.T) {
	var id uint64
	r := withFastClock(t, func(r *rig) { id = r.submit(spec("ann", 8, 3600, 3600)) })
	r.Disconnected(agentPeer)
	r.until(200)
	if fence := core.Time(r.jobs.get(id).row.Fence).Sub(zero); fence < 12*time.Minute || fence > 15*time.Minute {
		t.Errorf("it may run again after %v", fence)
	}
}

func TestAJobThatEndsUnderAFastClockLeavesItsOwnersEarlierUsage(t *testing.T) {
	r := newRig(t)
	r.submit(spec("ann", 16, 100, 100))
	r.submit(spec("bob", 16, 10, 10))
	r.until(120)
	r.bootAhead(yearFast, func(r *rig) {
		r.submit(spec("ann", 16, 1, 1))
		r.submit(spec("ann", 16, 1, 1))
	})
	r.lead(r.site)
	for _, s := range call[*tuttiv1.ShareResponse](r, &tuttiv1.ShareRequest{User: "ann"}).Standings {
		if s.User == "ann" && math.Abs(s.Usage-16*102) > 2 {
			t.Errorf("ann has used %g node-seconds", s.Usage)
		}
	}
	r.submit(spec("zed", 16, 5, 5))
	bobs, anns := r.submit(spec("bob", 16, 60, 60)), r.submit(spec("ann", 16, 60, 60))
	r.until(140)
	if r.jobs.get(bobs).queued() || !r.jobs.get(anns).queued() {
		t.Error("the later job went first, whose owner has used ten times as much")
	}
}

func TestPuttingAClockRightKeepsTheOrderOfSubmission(t *testing.T) {
	// With the smaller errors, some of the wrong times have passed by the correction.
	for _, fast := range []time.Duration{6 * time.Second, 9 * time.Second, yearFast} {
		var ids []uint64
		r := newRig(t).bootAhead(fast, func(r *rig) {
			for _, nodes := range []int32{8, 16, 4, 16, 4} {
				ids = append(ids, r.submit(spec("ann", nodes, float64(3600-100*len(ids)), 600)))
				r.pass(time.Second)
			}
		})
		var last float64
		for _, id := range append(ids, r.submit(spec("ann", 16, 60, 60))) {
			got := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job.Summary
			if got.Submitted < last || got.Submitted > r.host.Time.Seconds() || got.State == tuttiv1.State_STATE_RUNNING && got.Submitted > got.Start {
				t.Errorf("with a clock %v fast, the job after one of %.0f is %v", fast, last, got)
			}
			last = got.Submitted
		}
	}
}

func TestAJobThatIsLostUnderAFastClockIsFencedAndRecordedByTheTrueOne(t *testing.T) {
	r := newRig(t)
	r.step(yearFast)
	r.lead(r.site)
	id := r.submit(spec("ann", 8, 3600, 3600))
	r.Disconnected(agentPeer)
	r.pass(200 * time.Second)
	r.step(-yearFast)
	r.leadAlone(r.site)
	r.pass(time.Second)
	if fence := core.Time(r.jobs.get(id).row.Fence).Sub(zero); fence < 12*time.Minute || fence > 18*time.Minute {
		t.Errorf("it may run again after %v", fence)
	}
	history := call[*tuttiv1.GetResponse](r, &tuttiv1.GetRequest{Id: id}).Job.History
	if len(history) != 3 || history[0].At > history[1].At || history[2].At > r.host.Time.Seconds() {
		t.Errorf("its history is %v", history)
	}
}

func TestAnEditOfTheHalfLifeCountsFromThenOn(t *testing.T) {
	t.Run("plainly", func(t *testing.T) { editHalfLife(t, func(*rig, *site.Site) {}) })
	t.Run("under a guessed clock", func(t *testing.T) { editHalfLife(t, func(r *rig, _ *site.Site) { r.host.Guessed = true }) })
	t.Run("in an upgrade", func(t *testing.T) {
		editHalfLife(t, func(r *rig, edited *site.Site) {
			edited.FirstHalfLife = r.site.Policy.HalfLife
			for _, row := range r.host.Rows {
				if usage, ok := row.(*rows.ChildUsage); ok {
					usage.HalfLife = 0
				}
			}
		})
	})
}

func editHalfLife(t *testing.T, prepare func(r *rig, edited *site.Site)) {
	for _, c := range []struct{ was, is time.Duration }{{100 * time.Second, 1000 * time.Second}, {1000 * time.Second, 100 * time.Second}} {
		r := rigOf(t, fmt.Sprintf("%s[policy]\nhalf_life = '%gs'\n", rigSite, c.was.Seconds()))
		r.submit(spec("ann", 16, 10, 10))
		r.until(10 + 2*c.was.Seconds())
		want := func(when string, usage float64) {
			var got float64
			for _, s := range call[*tuttiv1.ShareResponse](r, &tuttiv1.ShareRequest{User: "ann"}).Standings {
				if s.User == "ann" {
					got = s.Usage
				}
			}
			if math.Abs(got-usage) > usage/20 {
				t.Errorf("from %v to %v, %s: ann has used %g node-seconds, want %g", c.was, c.is, when, got, usage)
			}
		}
		edited := *r.site
		edited.Policy.HalfLife = c.is
		prepare(r, &edited)
		r.lead(&edited)
		want("at the edit", 40)
		r.until(10 + 2*c.was.Seconds() + c.is.Seconds())
		r.lead(&edited)
		want("under the next leader", 20)
	}
}
