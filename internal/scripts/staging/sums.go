package staging

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"os"

	"golang.org/x/sync/errgroup"

	"tutti/internal/contract/wire"
)

type hash = [sha256.Size]byte

// hashOf covers a block's place in its file too.
func hashOf(number int64, data []byte) (sum hash) {
	h := sha256.New()
	h.Write(data)
	h.Write(binary.BigEndian.AppendUint64(nil, uint64(number)))
	h.Sum(sum[:0])
	return sum
}

func blocksIn(size int64) int64 { return (size + blockSize - 1) / blockSize }

// blockOf returns as much of a buffer as a file's block takes.
func blockOf(buffer []byte, size, number int64) []byte {
	return buffer[:min(blockSize, size-number*blockSize)]
}

// mix adds a block's hash to a file's sum, in any order.
func mix(sum *hash, block []byte) { subtle.XORBytes(sum[:], sum[:], block) }

func sumOfLink(target []byte) hash { return hashOf(-1, target) }

// sumOf returns the sum of a link, or of as many of a file's bytes as an entry has.
func (t *try) sumOf(in *tree, name string, e *wire.CopyFrame_Entry) (sum hash, _ error) {
	if modeOf(e).Type() == os.ModeSymlink {
		target, err := in.root.Readlink(name)
		if carried, outer := in.carried(name, target); outer == nil {
			return sumOfLink(carried), err
		}
		return sumOfLink([]byte(target)), err
	} else if !modeOf(e).IsRegular() {
		return sum, errSpecial
	}
	var stripes errgroup.Group
	blocks := blocksIn(e.Size)
	sums := make([]hash, min(hashers, blocks))
	for i := range int64(len(sums)) {
		stripes.Go(func() error {
			var source reader
			defer source.close()
			buffer, count := make([]byte, min(blockSize, e.Size)), int64(len(sums))
			for number := blocks * i / count; number < blocks*(i+1)/count && t.over.Err() == nil; number++ {
				data := blockOf(buffer, e.Size, number)
				if err := source.read(in.root, name, number, data); err != nil {
					return err
				}
				block := hashOf(number, data)
				mix(&sums[i], block[:])
				t.steps.Add(1)
			}
			return t.over.Err()
		})
	}
	err := stripes.Wait()
	for _, part := range sums {
		mix(&sum, part[:])
	}
	return sum, err
}

// digestOf is short, since a baseline has one for each file.
func digestOf(text string, numbers ...int64) uint64 {
	data := append([]byte(text), 0)
	for _, n := range numbers {
		data = binary.BigEndian.AppendUint64(data, uint64(n))
	}
	sum := sha256.Sum256(data)
	return binary.BigEndian.Uint64(sum[:])
}
