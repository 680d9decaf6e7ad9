package slurm

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
)

func TestAListingGoesOnWhileAnswersCome(t *testing.T) {
	r, end := newRig(t), time.Now().Add(patience+time.Second)
	r.intercept(func(request proto.Message) proto.Message {
		if _, ok := request.(*tuttiv1.HistoryRequest); !ok || time.Now().After(end) {
			return nil
		}
		time.Sleep(100 * time.Millisecond)
		return &tuttiv1.HistoryResponse{NextPage: []byte(time.Now().String())}
	})
	if _, said, code := r.run("sacct"); code != 0 {
		t.Errorf("it said %q", said)
	}
}
