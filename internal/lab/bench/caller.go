package bench

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
)

// A caller sends one user's requests as they are, whereas the Go client would divide the large ones.
type caller struct {
	credential *pki.Credential
	groups     []route
}

type route struct {
	transport *http.Transport
	// leader counts from 0.
	leader atomic.Int32
}

// errOverload marks a refusal that a client would try again.
var errOverload = errors.New("overload")

func newCaller(credential *pki.Credential) *caller {
	c := &caller{credential: credential, groups: make([]route, len(credential.Schedulers))}
	for group := range c.groups {
		c.groups[group].transport = &http.Transport{TLSClientConfig: credential.ClientTLS(group), ForceAttemptHTTP2: true}
	}
	return c
}

func (c *caller) close() {
	for group := range c.groups {
		c.groups[group].transport.CloseIdleConnections()
	}
}

func methodOf(request proto.Message) string {
	return strings.TrimSuffix(string(proto.MessageName(request).Name()), "Request")
}

// call goes on until a leader answers or refuses. It reads a stream to its end, and returns nothing of it.
func (c *caller) call(ctx context.Context, group int, method string, request proto.Message) (proto.Message, error) {
	body, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	r, addresses := &c.groups[group], c.credential.Schedulers[group].Addresses
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		tried := r.leader.Load()
		response, data, err := r.post(ctx, addresses[tried], method, body) //nolint:bodyclose // post has read and closed it
		next := int(tried+1) % len(addresses)
		switch {
		case err != nil:
		case response.StatusCode == http.StatusOK:
			return decode(method, data)
		case response.StatusCode == http.StatusTooManyRequests || response.Header.Get("Retry-After") != "" && response.StatusCode != http.StatusServiceUnavailable:
			return nil, fmt.Errorf("%w: %s", errOverload, data)
		case response.StatusCode != http.StatusServiceUnavailable:
			return nil, errors.New(string(data))
		default:
			if leader, _ := strconv.Atoi(response.Header.Get(endpoint.LeaderHeader)); leader > 0 {
				next = leader - 1
			}
		}
		r.leader.CompareAndSwap(tried, int32(next))
	}
	return nil, ctx.Err()
}

func (r *route) post(ctx context.Context, address, method string, body []byte) (*http.Response, []byte, error) {
	contentType, streams := "application/proto", method == "Follow"
	if streams {
		contentType, body = "application/connect+proto", append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(body))), body...)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+"/tutti.v1.Scheduler/"+method, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header = http.Header{"Content-Type": {contentType}, "Tutti-Forward": {"no"}}
	response, err := r.transport.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK && (streams || method == "List") {
		if _, err = io.Copy(io.Discard, response.Body); streams && err == nil {
			err = io.ErrUnexpectedEOF // Only a replica that does not lead ends one.
		}
		return response, nil, err
	}
	data, err := io.ReadAll(response.Body)
	return response, data, err
}

func decode(method string, data []byte) (proto.Message, error) {
	kind, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("tutti.v1." + method + "Response"))
	if err != nil {
		return nil, err
	}
	response := kind.New().Interface()
	return response, proto.Unmarshal(data, response)
}
