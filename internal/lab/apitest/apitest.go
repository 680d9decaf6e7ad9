// Package apitest serves a scripted API over real TLS, for tests of clients.
package apitest

import (
	"cmp"
	"context"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	"tutti/api/tuttiv1"
	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/scheduling/jobspec"
)

// A Call is one request that reached a replica.
type Call struct {
	context.Context
	// Group is 0 for the parent, 1 for basalt and 2 for corvid. Replica counts from 1.
	Group, Replica int
	Request        proto.Message
	// Header is the response's header.
	Header *connect.Header
}

// A Site has a parent and two clusters, with three replicas each.
type Site struct {
	// Credential is the file of the user ann.
	Credential string
	Directory  pki.Directory
	Servers    map[core.Addr]*httptest.Server
}

// Start serves every call with answer, until the test ends. A Change reaches it as a Cancel or an Update of each job.
func Start(t testing.TB, answer func(Call) (proto.Message, error)) *Site {
	return StartVerbatim(t, func(call Call) (proto.Message, error) {
		if request, ok := call.Request.(*tuttiv1.ChangeRequest); ok {
			return oneByOne(call, request, answer)
		}
		return answer(call)
	})
}

// StartWithLeaders is like Start, but only each group's first replica says that it leads. Where all do, a client
// whose call is slow takes another for the new leader, and sends the call again.
func StartWithLeaders(t testing.TB, answer func(Call) (proto.Message, error)) *Site {
	return Start(t, func(call Call) (proto.Message, error) {
		if call.Replica != 1 && proto.Equal(call.Request, &tuttiv1.StatusRequest{}) {
			return nil, connect.NewError(connect.CodeUnavailable, "this replica does not lead")
		}
		return answer(call)
	})
}

func oneByOne(call Call, r *tuttiv1.ChangeRequest, answer func(Call) (proto.Message, error)) (proto.Message, error) {
	response := &tuttiv1.ChangeResponse{}
	if r.Step != 0 && jobspec.Withdraws(r) {
		return response, nil
	}
	for _, id := range r.Ids {
		call.Request = &tuttiv1.UpdateRequest{Id: id, Key: r.Key, Held: r.Held, AsOwner: r.AsOwner, FreeTurn: r.FreeTurn, Rerun: r.Rerun, Priority: r.Priority, Limit: r.Limit}
		if r.Cancel {
			call.Request = &tuttiv1.CancelRequest{Id: id, OnlyQueued: r.OnlyQueued}
		}
		one, err := answer(call)
		if connect.CodeOf(err) == connect.CodeUnavailable || call.Err() != nil {
			return nil, cmp.Or(err, call.Err())
		} else if err != nil {
			response.Refusals = append(response.Refusals, jobspec.Refusal(id, err))
		} else if job := one.(interface{ GetJob() *tuttiv1.Summary }).GetJob(); job != nil && r.Describe {
			response.Jobs = append(response.Jobs, job)
		}
	}
	return response, nil
}

// StartVerbatim is like Start, but passes a Change on as it is.
func StartVerbatim(t testing.TB, answer func(Call) (proto.Message, error)) *Site {
	s := &Site{Servers: map[core.Addr]*httptest.Server{}}
	for group, name := range []string{"parent", "basalt", "corvid"} {
		scheduler := pki.Scheduler{Name: name, Group: group}
		for replica := 1; replica <= 3; replica++ {
			server := httptest.NewUnstartedServer(handler(group, replica, answer))
			s.Servers[core.Addr{Peer: core.Peer{Group: group}, Replica: replica}] = server
			scheduler.Addresses = append(scheduler.Addresses, server.Listener.Addr().String())
		}
		s.Directory.Schedulers = append(s.Directory.Schedulers, scheduler)
	}
	authority := must(pki.NewAuthority(s.Directory))
	for addr, server := range s.Servers {
		server.TLS = must(pki.Parse(must(authority.IssueProcess(addr)))).ServerTLS()
		server.EnableHTTP2, server.Config.ErrorLog = true, log.New(io.Discard, "", 0)
		server.StartTLS()
		t.Cleanup(func() {
			server.CloseClientConnections()
			server.Close()
		})
	}
	s.Credential = Issue(t, authority)
	return s
}

// Issue writes a credential for the user ann, and returns its path.
func Issue(t testing.TB, authority *pki.Authority) string {
	path := filepath.Join(t.TempDir(), pki.CredentialFile)
	if err := os.WriteFile(path, must(authority.IssueUser("ann", false, pki.UserLife)), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func handler(group, replica int, answer func(Call) (proto.Message, error)) http.Handler {
	requests := map[string]proto.Message{
		"Submit": &tuttiv1.SubmitRequest{}, "SubmitBatch": &tuttiv1.SubmitBatchRequest{}, "Plan": &tuttiv1.PlanRequest{},
		"Get": &tuttiv1.GetRequest{}, "List": &tuttiv1.ListRequest{}, "Cancel": &tuttiv1.CancelRequest{},
		"Status": &tuttiv1.StatusRequest{}, "Share": &tuttiv1.ShareRequest{}, "Update": &tuttiv1.UpdateRequest{},
		"History": &tuttiv1.HistoryRequest{}, "Nodes": &tuttiv1.NodesRequest{}, "Drain": &tuttiv1.DrainRequest{},
		"Maintain": &tuttiv1.MaintainRequest{}, "Reserve": &tuttiv1.ReserveRequest{}, "Details": &tuttiv1.DetailsRequest{}, "Signal": &tuttiv1.SignalRequest{},
		"Change": &tuttiv1.ChangeRequest{}, "Usage": &tuttiv1.UsageRequest{}, "Partners": &tuttiv1.PartnersRequest{}, "Visit": &tuttiv1.VisitRequest{},
	}
	server := connect.NewServer()
	for method, empty := range requests {
		server.Register(connect.Method{
			Spec: connect.Spec{StreamType: connect.StreamTypeUnary, Procedure: "/" + tuttiv1connect.SchedulerName + "/" + method},
			Handler: func(ctx context.Context, _ connect.Spec, stream connect.ServerStream) error {
				request := proto.Clone(empty)
				if err := stream.Receive(request); err != nil {
					return err
				}
				info, _ := connect.CallInfoForServerContext(ctx)
				response, err := answer(Call{ctx, group, replica, request, info.ResponseHeader()})
				if err != nil {
					return err
				}
				return stream.Send(response)
			},
		})
	}
	serveEvents(server)
	mux := http.NewServeMux()
	connecthttp.Mount(mux, server)
	return mux
}

// serveEvents has every job that a reader names change each few milliseconds, so that a wait goes by the answers to Get.
func serveEvents(server *connect.Server) {
	server.Register(connect.Method{
		Spec: connect.Spec{StreamType: connect.StreamTypeUnary, Procedure: tuttiv1connect.SchedulerEventsProcedure},
		Handler: func(_ context.Context, _ connect.Spec, stream connect.ServerStream) error {
			request, page := &tuttiv1.EventsRequest{}, &tuttiv1.EventsResponse{Position: "mock-0", More: true}
			if err := stream.Receive(request); err != nil {
				return err
			}
			for _, id := range request.Ids {
				page.Events = append(page.Events, &tuttiv1.JobEvent{Id: id})
			}
			time.Sleep(5 * time.Millisecond)
			return stream.Send(page)
		},
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
