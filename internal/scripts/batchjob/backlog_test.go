package batchjob

import (
	"fmt"
	"testing"
	"time"

	"tutti/api/tuttiv1"
)

func TestGuardsAreGivenABacklogOfSignalsOneByOne(t *testing.T) {
	loop, numbers := make(chan func(), 1), []int32{10, 10, 12}
	s := &guardedScripts{guards: &guards{orders: make(chan string, len(numbers))}, post: func(event func()) { loop <- event }}
	began := time.Now()
	for _, number := range numbers {
		s.signalTasks(&tuttiv1.Signal{Number: number, Target: tuttiv1.Signal_TARGET_ALL})
	}
	for i, number := range numbers {
		if waiting := len(s.guards.orders); waiting != 1 || time.Since(began) < time.Duration(i)*leastGap {
			t.Fatalf("after %v, %d signals have been sent", time.Since(began), i+waiting)
		}
		if got := <-s.guards.orders; got != fmt.Sprint(signalWord, " ", number) {
			t.Errorf("order %d is %q", i, got)
		}
		(<-loop)()
	}
}
