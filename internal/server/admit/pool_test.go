package admit_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"

	"tutti/internal/server/admit"
)

func TestAPoolIsSharedBetweenUsers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		pool, begun, finish := admit.NewPool(4), make(chan string, 100), map[string]chan struct{}{}
		ctx, giveUp := context.WithCancel(t.Context())
		ask := func(user string, tasks int) {
			end := make(chan struct{})
			finish[user] = end
			for range tasks {
				go pool.Run(ctx, user, func() {
					begun <- user
					<-end
				})
			}
		}
		want := func(users ...string) {
			t.Helper()
			synctest.Wait()
			var got []string
			for len(begun) > 0 {
				got = append(got, <-begun)
			}
			if !slices.Equal(got, users) {
				t.Errorf("work has begun for %q, want %q", got, users)
			}
		}
		ask("ann", 20)
		want("ann", "ann")
		ask("bob", 20)
		want("bob", "bob")
		ask("cy", 1)
		want()
		finish["ann"] <- struct{}{}
		want("cy")
		finish["cy"] <- struct{}{}
		want("ann")
		giveUp()
		synctest.Wait()
		close(finish["ann"])
		close(finish["bob"])
		want()
		if !pool.Run(t.Context(), "ann", func() {}) {
			t.Error("the workers have not come back")
		}
	})
}
