package transport

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"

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

var innerPad, outerPad = bytes.Repeat([]byte{0x36}, sha256.BlockSize), bytes.Repeat([]byte{0x5c}, sha256.BlockSize)

// sharedKeys are known to one replica and one agent. Any goroutine may use them.
type sharedKeys struct {
	parcels cipher.AEAD
	answers [keySize / 2]byte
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
	return &sharedKeys{parcels: parcels, answers: [keySize / 2]byte(key[keySize/2:])}, err
}

// tag returns the tag of the i-th of some answers, which is their HMAC-SHA256. The state that
// crypto/hmac keeps for a key is spread over memory, and fetching it took most of an idle leader's time.
func (k *sharedKeys) tag(answers *wire.Answers, i int) [tagSize]byte {
	var buffer [sha256.BlockSize + sha256.Size]byte
	padded := func(pad []byte) []byte {
		copy(buffer[:], pad)
		subtle.XORBytes(buffer[:], pad, k.answers[:])
		return buffer[:sha256.BlockSize]
	}
	inner := sha256.Sum256(appendAnswer(padded(innerPad), answers, i))
	outer := sha256.Sum256(append(padded(outerPad), inner[:]...))
	return [tagSize]byte(outer[:])
}

func appendAnswer(text []byte, answers *wire.Answers, i int) []byte {
	for _, number := range [...]uint64{answers.Term, answers.Nonce, answers.Owed[i]} {
		text = binary.BigEndian.AppendUint64(text, number)
	}
	if answers.InSession {
		text = append(text, 1)
	}
	return text
}
