package client_test

import (
	"errors"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"tutti/client"
	"tutti/internal/lab/apitest"
)

func TestARefusalThatIsCutShortIsAskedForAgain(t *testing.T) {
	site := apitest.Start(t, func(apitest.Call) (proto.Message, error) {
		return nil, connect.NewError(connect.CodeNotFound, "there is no job 1001")
	})
	var cut atomic.Bool
	for _, server := range site.Servers {
		whole := server.Config.Handler
		server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if cut.Swap(true) {
				whole.ServeHTTP(w, r)
				return
			}
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusNotFound)
			w.(http.Flusher).Flush()
			panic(http.ErrAbortHandler)
		})
	}
	_, err := open(t, site.Credential).Get(bounded(t), 1001)
	if failure, _ := errors.AsType[*client.Error](err); failure == nil || failure.Code != connect.CodeNotFound {
		t.Errorf("Get gave %#v", err)
	}
}
