package stowage

import (
	"bytes"
	"cmp"

	"github.com/klauspost/compress/zstd"
)

// window reaches from the end of the longest text to the start of its base.
const window = 4 << 20

// A codec makes its encoder and decoder when they are first needed. Neither starts a goroutine.
type codec struct {
	encoder *zstd.Encoder
	decoder *zstd.Decoder
}

// subtract returns the difference of a text from a base.
func (c *codec) subtract(base, text []byte) (_ []byte, err error) {
	if c.encoder == nil {
		c.encoder, err = zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(window), zstd.WithLowerEncoderMem(true))
		if err != nil {
			return nil, err
		}
	}
	var difference bytes.Buffer
	if err := c.encoder.ResetWithOptions(&difference, zstd.WithEncoderDictRaw(1, base)); err != nil {
		return nil, err
	}
	_, err = c.encoder.Write(text)
	err = cmp.Or(err, c.encoder.Close())
	return difference.Bytes(), err
}

// add undoes subtract. A difference has a checksum of its text.
func (c *codec) add(base, difference []byte, size int) (_ []byte, err error) {
	if c.decoder == nil {
		if c.decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1)); err != nil {
			return nil, err
		}
	}
	if err := c.decoder.ResetWithOptions(nil, zstd.WithDecoderDictRaw(1, base)); err != nil {
		return nil, err
	}
	return c.decoder.DecodeAll(difference, make([]byte, 0, size))
}
