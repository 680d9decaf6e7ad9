package client

import (
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"strconv"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tutti/internal/contract/endpoint"
)

// A verdict is what came of one try.
type verdict struct {
	err *connect.Error
	// heard is set if err came from the replica, and not from the network.
	heard bool
	// answered is set if the scheduler gave its last word.
	answered bool
	// harmless is set if the try surely changed nothing.
	harmless bool
	// distrust is set if one end refused the other's certificate.
	distrust bool
	// pause is how long an overloaded leader asks to be left alone.
	pause time.Duration
	// leader is the replica to try next, counting from 1, or 0 if none is known.
	leader int
	// proven is set if that replica has itself answered as the leader.
	proven bool
}

// stated is an error that is as good as an HTTP error from the scheduler: one
// job's result in a batch, or a refusal that the client can make for it.
type stated struct{ error }

func (s stated) Unwrap() error { return s.error }

func judge(err error, info *connect.CallInfo) verdict {
	if err == nil {
		return verdict{answered: true}
	}
	failure, ok := errors.AsType[*connect.Error](err)
	if !ok {
		failure = connect.NewError(connect.CodeUnavailable, err.Error())
	}
	// Connect gives a code to a broken connection too, and marks it as remote. So
	// only the HTTP status shows that the code is the scheduler's own.
	exchange, _ := info.TransportInfo.(*connecthttp.ClientInfo)
	_, inBatch := errors.AsType[stated](err)
	v := verdict{err: failure, heard: inBatch || exchange.ResponseStatus() >= http.StatusBadRequest && !cutShort(failure, exchange, info)}
	if !v.heard {
		op, _ := errors.AsType[*net.OpError](err)
		_, stranger := errors.AsType[*tls.CertificateVerificationError](err)
		v.distrust = stranger || op != nil && op.Op == "remote error"
		return v
	}
	switch failure.Code() {
	case connect.CodeUnavailable, connect.CodeUnknown, connect.CodeInternal, connect.CodeAborted,
		connect.CodeCanceled, connect.CodeDeadlineExceeded:
		v.leader, _ = strconv.Atoi(info.ResponseHeader().Get(endpoint.LeaderHeader))
		v.harmless = info.ResponseHeader().Get(endpoint.UnseenHeader) != ""
	case connect.CodeResourceExhausted:
		v.harmless = true
		if after := info.ResponseHeader().Get(endpoint.RetryHeader); after != "" {
			seconds, _ := strconv.Atoi(after)
			v.pause = max(time.Duration(seconds)*time.Second, 100*time.Millisecond)
		}
		v.answered = v.pause == 0
	default:
		v.answered, v.harmless = true, true
	}
	return v
}

// cutShort reports whether a refusal lost its body. Connect then guesses a code from
// the status, and takes "no such job" for "no such method", which is never in JSON.
func cutShort(failure *connect.Error, exchange *connecthttp.ClientInfo, info *connect.CallInfo) bool {
	return failure.Code() == connect.CodeUnimplemented && exchange.ResponseStatus() == http.StatusNotFound &&
		info.ResponseHeader().Get("Content-Type") == "application/json"
}

// weight ranks failed tries by how much they tell a user: a scheduler's own
// words most, and a redirect or a try that this client broke off not at all.
func (v verdict) weight() int {
	switch {
	case v.err == nil || v.leader > 0 || v.err.Code() == connect.CodeCanceled || v.err.Code() == connect.CodeDeadlineExceeded:
		return 0
	case !v.heard:
		return 1
	}
	return 2
}
