package bucket

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"leasefs/internal/core/bufferpool"
	"leasefs/internal/core/chunk"
)

// A stored object is a sequence of blocks, so a ranged read is one request and needs no header.
//
//	block: format version uint8, random nonce [12]byte, AES-256-GCM ciphertext, tag [16]byte
//
// Each block holds blockBytes of plaintext, except the last, which holds fewer and may be empty.
// The cipher's key is HKDF-SHA256 of the bucket key with the object's key as context. The additional
// data is the format version and the block's index, a big-endian uint64.
const (
	formatVersion    = 1
	blockBytes       = 16 << 10
	overheadBytes    = 1 + 12 + 16
	storedBlockBytes = blockBytes + overheadBytes
)

type objectCipher struct {
	objectKey string
	aead      cipher.AEAD
}

func (k Key) newObjectCipher(objectKey string) (objectCipher, error) {
	secret, err := hkdf.Key(sha256.New, k.getSecret(), nil, "leasefs object "+objectKey, keyBytes)
	if err != nil {
		return objectCipher{}, err
	}
	block, err := aes.NewCipher(secret)
	if err != nil {
		return objectCipher{}, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	return objectCipher{objectKey, aead}, err
}

func encodeAdditionalData(blockIndex int64) []byte {
	return binary.BigEndian.AppendUint64([]byte{formatVersion}, uint64(blockIndex))
}

func (c objectCipher) encrypt(data []byte) []byte {
	blockCount := len(data)/blockBytes + 1
	stored := bufferpool.Get(len(data) + blockCount*overheadBytes)[:0]
	for index := range blockCount {
		plaintext := data[index*blockBytes : min((index+1)*blockBytes, len(data))]
		stored = c.aead.Seal(append(stored, formatVersion), nil, plaintext, encodeAdditionalData(int64(index)))
	}
	return stored
}

// decrypt returns the plaintext of blockCount blocks from firstIndex on, or fewer if the object ends, without the first skippedBytes.
func (c objectCipher) decrypt(stored []byte, firstIndex, blockCount int64, skippedBytes int) (data []byte, err error) {
	if len(stored) == 0 && firstIndex > 0 {
		return nil, nil
	}
	data = bufferpool.Get(len(stored))[:0]
	for index := firstIndex; index < firstIndex+blockCount; index++ {
		block := stored[:min(len(stored), storedBlockBytes)]
		stored = stored[len(block):]
		if len(block) < overheadBytes {
			return nil, fmt.Errorf("%w: object %s is truncated in block %d", chunk.ErrCorrupt, c.objectKey, index)
		}
		if block[0] != formatVersion {
			return nil, fmt.Errorf("%w: block %d of object %s has format version %d, expected %d",
				chunk.ErrCorrupt, index, c.objectKey, block[0], formatVersion)
		}
		if data, err = c.aead.Open(data, nil, block[1:], encodeAdditionalData(index)); err != nil {
			return nil, fmt.Errorf("%w: block %d of object %s fails authentication", chunk.ErrCorrupt, index, c.objectKey)
		}
		if index == firstIndex {
			data = append(data[:0], data[min(skippedBytes, len(data)):]...)
		}
		if len(block) < storedBlockBytes {
			break
		}
	}
	return data, nil
}

func computePlaintextSize(storedSize int64) int64 {
	return max(0, storedSize-(storedSize/storedBlockBytes+1)*overheadBytes)
}
