package gateway

import (
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect/v2"

	"tutti/api/tuttiv1/tuttiv1connect"
	"tutti/internal/contract/endpoint"
	"tutti/internal/contract/pki"
)

// A follower vouches for the caller in these headers.
const (
	userHeader       = "Tutti-User"
	adminHeader      = "Tutti-Admin"
	generationHeader = "Tutti-Generation"
	expiresHeader    = "Tutti-Expires"
)

const (
	// electionWait is how long a request that is to be forwarded waits for a leader.
	electionWait = 2 * time.Second
	electionPoll = 10 * time.Millisecond
)

func (g *Gateway) newForwarders() []*httputil.ReverseProxy {
	group := g.credential.Addr.Group
	transport := &http.Transport{
		TLSClientConfig:       g.credential.ClientTLS(group),
		ForceAttemptHTTP2:     true,
		DisableCompression:    true,
		ResponseHeaderTimeout: 30 * time.Second,
		HTTP2:                 &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 2 * time.Second, MaxReceiveBufferPerStream: 2 * largeWrite},
		TLSHandshakeTimeout:   2 * time.Second,
		DialContext:           (&net.Dialer{Timeout: 2 * time.Second}).DialContext,
		IdleConnTimeout:       10 * time.Second,
	}
	var forwarders []*httputil.ReverseProxy
	for i := range g.credential.Schedulers[group].Addresses {
		forwarders = append(forwarders, &httputil.ReverseProxy{
			Transport: transport,
			Rewrite: func(r *httputil.ProxyRequest) {
				r.SetURL(&url.URL{Scheme: "https", Host: g.addressOf(i + 1)})
				caller := visitOf(r.In.Context()).caller
				r.Out.Header.Set(userHeader, url.QueryEscape(caller.User))
				r.Out.Header.Set(adminHeader, strconv.FormatBool(caller.Admin))
				r.Out.Header.Set(generationHeader, strconv.FormatUint(caller.Generation, 10))
				r.Out.Header.Set(expiresHeader, r.In.TLS.PeerCertificates[0].NotAfter.Format(time.RFC3339))
			},
			ErrorHandler: func(w http.ResponseWriter, r *http.Request, err error) {
				g.refuse(w, r, connect.Errorf(connect.CodeUnavailable, "the leader at %s did not answer: %v", g.addressOf(i+1), err))
			},
		})
	}
	return forwarders
}

func forwardedCaller(header http.Header) pki.Identity {
	user, _ := url.QueryUnescape(header.Get(userHeader)) // An error leaves no user.
	generation, _ := strconv.ParseUint(header.Get(generationHeader), 10, 64)
	return pki.Identity{User: user, Admin: header.Get(adminHeader) == "true", Generation: generation}
}

// forwardedExpiry returns pki.ErrExpired or nil.
func forwardedExpiry(header http.Header) error {
	if expires, err := time.Parse(time.RFC3339, header.Get(expiresHeader)); err == nil && time.Now().After(expires) {
		return pki.ErrExpired
	}
	return nil
}

func isCall(r *http.Request) bool {
	return strings.HasPrefix(r.URL.Path, "/"+tuttiv1connect.SchedulerName+"/")
}

// forward passes a call to the leader, if that is another replica, so that a client
// as simple as curl may ask any. It reports whether it did.
func (g *Gateway) forward(w http.ResponseWriter, r *http.Request) bool {
	if r.Header.Get(endpoint.ForwardHeader) == endpoint.ForwardNo || !isCall(r) {
		return false
	}
	for waited := time.Duration(0); g.leader.Load() == 0 && waited < electionWait; waited += electionPoll {
		time.Sleep(electionPoll)
	}
	leader := int(g.leader.Load())
	if leader == 0 || leader == g.credential.Addr.Replica {
		return false
	}
	g.forwarders[leader-1].ServeHTTP(w, r)
	return true
}
