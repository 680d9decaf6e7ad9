package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connectproto"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tutti/internal/contract/endpoint"
	"tutti/internal/server/admit"
)

// A codec decodes requests warily, and encodes responses in the usual way.
type codec struct {
	connect.Codec
	workers *admit.Pool
	// count says how many messages data holds, without decoding it. An empty one
	// takes two bytes to send and over a hundred to hold, so a limit on a request's
	// size does not by itself bound its memory.
	count  func(data []byte, kind protoreflect.MessageDescriptor) int
	decode func(data []byte, request proto.Message) error
}

func newCodecs(workers *admit.Pool) []connect.Codec {
	return []connect.Codec{
		// Unknown fields would be stored with a job, past every check on its contents.
		codec{connectproto.NewBinaryCodec(), workers, countBinary, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal},
		codec{connectproto.NewJSONCodec(), workers, countJSON, decodeJSON},
	}
}

// longMessage is the size in bytes from which a message waits for a worker. Less takes about a millisecond.
const longMessage = 128 << 10

func (c codec) inTurn(ctx context.Context, size int, work func() error) (err error) {
	if size < longMessage {
		return work()
	} else if !c.workers.Run(ctx, visitOf(ctx).caller.User, func() { err = work() }) {
		return ctx.Err()
	}
	return err
}

// MarshalWrite is given a buffer, so no worker waits for a client.
func (c codec) MarshalWrite(ctx context.Context, out io.Writer, answer any) error {
	return c.inTurn(ctx, visitOf(ctx).sending, func() error { return c.Codec.MarshalWrite(ctx, out, answer) })
}

func (c codec) UnmarshalRead(ctx context.Context, in io.Reader, request any) error {
	var data bytes.Buffer
	if _, err := io.Copy(&data, in); err != nil {
		return err
	}
	return c.inTurn(ctx, data.Len(), func() error { return c.decodeWarily(data.Bytes(), request.(proto.Message)) })
}

func (c codec) decodeWarily(data []byte, message proto.Message) error {
	if n := c.count(data, message.ProtoReflect().Descriptor()); n >= tooDeep {
		return errors.New("the request has alternatives within alternatives")
	} else if n > endpoint.MaxMessages {
		return fmt.Errorf("the request has %d jobs, pieces and scripts, and the limit is %d", n, endpoint.MaxMessages)
	}
	return c.decode(data, message)
}

// A piece may hold pieces, so a request could nest deeply enough to use up the stack. One that is
// deeper than mostDepth counts as tooDeep, which no request has bytes enough to reach otherwise.
const (
	mostDepth = 16
	tooDeep   = 1 << 30
)

// countBinary stops at malformed data, as the decoder will.
func countBinary(data []byte, kind protoreflect.MessageDescriptor) int {
	return countWithin(data, kind, mostDepth)
}

func countWithin(data []byte, kind protoreflect.MessageDescriptor, depth int) (n int) {
	if depth == 0 {
		return tooDeep
	}
	for len(data) > 0 && n < tooDeep {
		number, wireType, length := protowire.ConsumeField(data)
		if length < 0 {
			break
		}
		if field := kind.Fields().ByNumber(number); wireType == protowire.BytesType && field != nil && field.Message() != nil {
			_, _, tag := protowire.ConsumeTag(data)
			inner, _ := protowire.ConsumeBytes(data[tag:])
			n += 1 + countWithin(inner, field.Message(), depth-1)
		}
		data = data[length:]
	}
	return n
}

// countJSON counts the objects inside the outermost one.
func countJSON(data []byte, _ protoreflect.MessageDescriptor) int {
	n, quoted := -1, false
	for i := 0; i < len(data); i++ {
		switch c := data[i]; {
		case c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case c == '{' && !quoted:
			n++
		}
	}
	return n
}

// decodeJSON takes what people type. An unknown key is refused, since it is most
// likely a misspelt wish that the job would otherwise run without.
func decodeJSON(data []byte, request proto.Message) error {
	data = bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff")))
	if len(data) == 0 {
		return nil
	}
	return protojson.Unmarshal(data, request)
}
