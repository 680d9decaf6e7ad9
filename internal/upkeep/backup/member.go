package backup

import (
	"archive/zip"
	"errors"
	"hash/crc32"
	"io"
	"os"

	"github.com/klauspost/compress/zstd"
)

// packers bounds the cores, and so the memory, that compressing one scheduler's rows takes.
const packers = 4

// A member is one scheduler's rows, which are compressed as they come, into a file that has no name.
type member struct {
	file *os.File
	size uint64
	sum  uint32
}

// Write counts what is compressed.
func (m *member) Write(data []byte) (int, error) {
	m.size, m.sum = m.size+uint64(len(data)), crc32.Update(m.sum, crc32.IEEETable, data)
	return len(data), nil
}

// refill replaces the contents with what fill writes.
func (m *member) refill(fill func(io.Writer) error) error {
	m.size, m.sum = 0, 0
	packer, err := zstd.NewWriter(io.NewOffsetWriter(m.file, 0), zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithWindowSize(batchBytes), zstd.WithEncoderConcurrency(packers), zstd.WithConcurrentBlocks(true))
	if err := errors.Join(err, m.file.Truncate(0)); err != nil {
		return err
	}
	return errors.Join(fill(io.MultiWriter(packer, m)), packer.Close())
}

func (m *member) addTo(archive *zip.Writer, name string) error {
	info, err := m.file.Stat()
	if err != nil {
		return err
	}
	raw, err := archive.CreateRaw(&zip.FileHeader{
		Name: name, Method: zstd.ZipMethodWinZip, CRC32: m.sum, CompressedSize64: uint64(info.Size()), UncompressedSize64: m.size,
	})
	if err == nil {
		_, err = io.CopyBuffer(raw, io.NewSectionReader(m.file, 0, info.Size()), make([]byte, batchBytes))
	}
	return err
}

func unpack(r io.Reader) io.ReadCloser {
	unpacker, _ := zstd.NewReader(r, zstd.WithDecoderConcurrency(packers), zstd.WithDecoderMaxWindow(maxBatch)) // Only a bad option fails.
	return unpacker.IOReadCloser()
}
