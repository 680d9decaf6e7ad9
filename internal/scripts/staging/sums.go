package staging

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	stdhash "hash"
	"os"
	"sync"
	"sync/atomic"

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

// mix adds a block's hash to others', in any order. That serves only to notice a change within one try.
func mix(all *hash, block []byte) { subtle.XORBytes(all[:], all[:], block) }

// A summer makes a file's sum, which is the SHA-256 of its blocks' hashes in their order. It takes them in any.
type summer struct {
	state stdhash.Hash
	next  int64
	early map[int64]hash
}

func (s *summer) add(number int64, block hash) {
	if number != s.next {
		if s.early == nil {
			s.early = map[int64]hash{}
		}
		s.early[number] = block
		return
	} else if s.state == nil {
		s.state = sha256.New()
	}
	for more := true; more; block, more = s.early[s.next] {
		s.state.Write(block[:])
		delete(s.early, s.next)
		s.next++
	}
}

// sum is zero for an empty file.
func (s *summer) sum() (sum hash) {
	if s.state != nil {
		s.state.Sum(sum[:0])
	}
	return sum
}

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
	var readers errgroup.Group
	var taken atomic.Int64
	var mu sync.Mutex
	var all summer
	blocks := blocksIn(e.Size)
	for range min(hashers, blocks) {
		readers.Go(func() error {
			var source reader
			defer source.close()
			buffer := make([]byte, min(blockSize, e.Size))
			for number := taken.Add(1) - 1; number < blocks && t.over.Err() == nil; number = taken.Add(1) - 1 {
				data := blockOf(buffer, e.Size, number)
				if err := source.read(in.root, name, number, data); err != nil {
					taken.Store(blocks)
					return err
				}
				block := hashOf(number, data)
				mu.Lock()
				all.add(number, block)
				mu.Unlock()
				t.steps.Add(1)
			}
			return t.over.Err()
		})
	}
	err := readers.Wait()
	return all.sum(), err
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
