package node

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/sys/unix"

	"leasefs/api"
)

const (
	witnessStampBytes = 16
	// witnessTimeoutSeconds removes the keys of data directories that no longer exist.
	witnessTimeoutSeconds = 2 * 60 * 60
)

// keyringWitness implements localstore.Witness with the user keyring of keyrings(7). Where the kernel refuses that, it keeps no stamp.
type keyringWitness struct{}

func formatWitnessDescription(diskID uint64) string { return fmt.Sprintf("leasefs:disk:%016x", diskID) }

func findWitnessKey(diskID uint64) (keyID int, err error) {
	return unix.KeyctlSearch(unix.KEY_SPEC_USER_KEYRING, "user", formatWitnessDescription(diskID), 0)
}

func (keyringWitness) LoadStamp(diskID uint64) *api.PairStamp {
	keyID, err := findWitnessKey(diskID)
	if err != nil {
		return nil
	}
	payload := make([]byte, witnessStampBytes)
	if byteCount, err := unix.KeyctlBuffer(unix.KEYCTL_READ, keyID, payload, 0); err != nil || byteCount != witnessStampBytes {
		return nil
	}
	return &api.PairStamp{Writer: binary.BigEndian.Uint64(payload), Position: binary.BigEndian.Uint64(payload[8:])}
}

// StoreStamp ignores failures, after which LoadStamp returns nil.
func (keyringWitness) StoreStamp(diskID uint64, stamp *api.PairStamp) {
	if stamp != nil {
		payload := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, stamp.GetWriter()), stamp.GetPosition())
		if keyID, err := unix.AddKey("user", formatWitnessDescription(diskID), payload, unix.KEY_SPEC_USER_KEYRING); err == nil {
			_, _ = unix.KeyctlInt(unix.KEYCTL_SET_TIMEOUT, keyID, witnessTimeoutSeconds, 0, 0)
			return
		}
	}
	if keyID, err := findWitnessKey(diskID); err == nil {
		_, _ = unix.KeyctlInt(unix.KEYCTL_UNLINK, keyID, unix.KEY_SPEC_USER_KEYRING, 0, 0)
	}
}
