package launch_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/client"
	"tutti/internal/contract/core"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
)

func variedWorkflow(user string) *tuttiv1.JobSpec {
	spec := variedJob()
	spec.User, spec.Pieces = user, append(spec.Pieces, &tuttiv1.Piece{Cluster: "corvid", Nodes: 1})
	spec.Runtime = nil
	return spec
}

// BenchmarkOverload has one user offer more workflows than the parent can take,
// and never retry. It times other users' workflows meanwhile, at 100 a second, and then
// checks that the parent has exactly what it acknowledged. Give it -benchtime 500x.
func BenchmarkOverload(b *testing.B) {
	l := newLoad(b)
	stop := l.flood("flood")
	took, begun := make([]time.Duration, b.N), time.Now()
	var wg sync.WaitGroup
	for i := range took {
		due := begun.Add(time.Duration(i) * time.Second / 100)
		time.Sleep(time.Until(due))
		wg.Go(func() {
			must(l.clients[i%loadClients].Submit(l.ctx, variedWorkflow(unevenUser())))
			took[i] = time.Since(due)
		})
	}
	wg.Wait()
	taken, shed := stop()
	b.StopTimer()
	if kept := must(l.api.List(l.ctx, client.Filter{User: "flood", SkipEstimates: true})); len(kept) != taken {
		b.Errorf("%d workflows were acknowledged, and %d are listed", taken, len(kept))
	}
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1e3, "others-p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1e3, "others-p99-ms")
	b.ReportMetric(float64(taken)/b.Elapsed().Seconds(), "taken/s")
	b.ReportMetric(float64(shed)/b.Elapsed().Seconds(), "shed/s")
	check(b, l.Crashes())
}

// flood sends 50,000 workflows a second until it is stopped. Each batch must be taken
// whole, or be refused as overload with a time to retry.
func (l *load) flood(user string) (stop func() (taken, shed int)) {
	credential := must(pki.Load(must(l.IssueUser(user, false))))
	address := credential.Schedulers[core.ParentGroup].Addresses[must(l.Leader(l.ctx, core.ParentGroup)).Replica-1]
	transport := &http.Transport{TLSClientConfig: credential.ClientTLS(core.ParentGroup), ForceAttemptHTTP2: true, MaxConnsPerHost: 1}
	api := tuttiv1connect.NewSchedulerClient(connect.NewClient(
		connecthttp.NewTransport(&http.Client{Transport: transport}, "https://"+address, connecthttp.WithCompressors())))
	batch := &tuttiv1.SubmitBatchRequest{}
	for range 500 {
		batch.Specs = append(batch.Specs, variedWorkflow(user))
	}
	var taken, shed atomic.Int64
	send := func() {
		ctx, info := connect.NewClientContext(l.ctx)
		switch _, err := api.SubmitBatch(ctx, batch); {
		case err == nil:
			taken.Add(int64(len(batch.Specs)))
		case connect.CodeOf(err) == connect.CodeResourceExhausted && info.ResponseHeader().Get(endpoint.RetryHeader) != "":
			shed.Add(int64(len(batch.Specs)))
		default:
			l.b.Error(fmt.Errorf("a batch was neither taken nor shed: %w", err))
		}
	}
	var wg sync.WaitGroup
	ctx, cancel := context.WithCancel(l.ctx)
	wg.Go(func() {
		for tick := time.Tick(10 * time.Millisecond); ctx.Err() == nil; <-tick {
			wg.Go(send)
		}
	})
	return func() (int, int) {
		cancel()
		wg.Wait()
		transport.CloseIdleConnections()
		return int(taken.Load()), int(shed.Load())
	}
}
