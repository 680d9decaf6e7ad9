package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"hash"
	"sync"

	"tutti/internal/contract/wire"
)

const (
	// keySize holds a key for AES-256-GCM, and one for HMAC-SHA256.
	keySize = 64
	// tagSize is how much of its HMAC an answer carries, which is the least that RFC 2104 advises.
	tagSize = 10
)

// A direction is sealed into each parcel, so that none can be turned back on its writer.
type direction []byte

var toAgent, toReplica = direction("to the agent"), direction("to the replica")

// sharedKeys are known to one replica and one agent. Any goroutine may use them.
type sharedKeys struct {
	parcels cipher.AEAD

	mu      sync.Mutex
	answers hash.Hash
	scratch [sha256.Size]byte
}

// deriveKey returns the key that a replica gives to an agent. The replica need not remember
// it, so it still has it after a restart. A revocation changes it.
func deriveKey(secret []byte, agent int, generation uint64) []byte {
	key, _ := hkdf.Expand(sha256.New, secret, fmt.Sprintf("agent %d generation %d", agent, generation), keySize) // The size is in range.
	return key
}

func newSharedKeys(key []byte) (*sharedKeys, error) {
	if len(key) != keySize {
		return nil, fmt.Errorf("a key has %d bytes, and should have %d", len(key), keySize)
	}
	block, err := aes.NewCipher(key[:keySize/2])
	if err != nil {
		return nil, err
	}
	parcels, err := cipher.NewGCMWithRandomNonce(block)
	return &sharedKeys{parcels: parcels, answers: hmac.New(sha256.New, key[keySize/2:])}, err
}

// tag returns the tag of the i-th of some answers.
func (k *sharedKeys) tag(answers *wire.Answers, i int) (tag [tagSize]byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	text := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(k.scratch[:0], answers.Term), answers.Nonce)
	text = binary.BigEndian.AppendUint64(text, answers.Owed[i])
	if answers.InSession {
		text = append(text, 1)
	}
	k.answers.Reset()
	k.answers.Write(text)
	return [tagSize]byte(k.answers.Sum(k.scratch[:0]))
}
