package archive

import (
	"context"
	"errors"
	"fmt"

	"leasefs/api"
	"leasefs/internal/storage/objectstore"
)

// chain is the newest snapshot of a group, and the increments that continue it.
type chain struct {
	snapshot       objectName // its generation is 0 if there is none
	increments     []objectName
	sequence       uint64 // of the last state
	hasGap         bool   // a later increment does not continue the chain
	partCount      uint32
	snapshotBytes  int64
	incrementBytes int64
	lastGeneration uint64 // the highest that has been claimed
}

// isSnapshotDue reports whether the increments outweigh the snapshot, in bytes or in the time that a restore
// takes. One more request costs a restore about as much as requestCostBytes.
func (c *chain) isSnapshotDue() bool {
	const minIncrementBytes, minIncrementCount, requestCostBytes = 1 << 20, 2000, 64 << 10
	return c.incrementBytes > max(c.snapshotBytes, minIncrementBytes) ||
		int64(len(c.increments)) >= max(c.snapshotBytes/requestCostBytes, minIncrementCount)
}

// isComplete reports whether a restore can read the chain, given the manifest of its snapshot or nil.
func (c *chain) isComplete(manifest *api.ArchiveObject) bool {
	return manifest != nil && manifest.PartCount == c.partCount && !c.hasGap
}

func findChain(listed []listedObject) (found chain) {
	for _, object := range listed {
		if found.lastGeneration = object.generation; object.kind == kindSnapshot {
			found.snapshot, found.sequence = object.objectName, object.sequence
		}
	}
	for _, object := range listed {
		switch {
		case object.generation != found.snapshot.generation:
		case object.kind == kindPart && object.sequence == found.snapshot.sequence:
			found.partCount++
			found.snapshotBytes += object.byteCount
		case object.kind == kindIncrement && object.sequence > found.sequence:
			if found.hasGap = object.number > found.sequence; !found.hasGap {
				found.increments, found.sequence = append(found.increments, object.objectName), object.sequence
				found.incrementBytes += object.byteCount
			}
		}
	}
	return found
}

// loadChain returns a chain without a snapshot only for a group that has never had one.
func (s groupStore) loadChain() (chain, error) {
	// The marker is read first, because it is written last.
	_, markerErr := s.getObject(s.formatMarkerKey())
	listed, err := s.listObjects()
	found := findChain(listed)
	switch {
	case err != nil:
	case found.hasGap:
		err = fmt.Errorf("%w: %s%06d lacks the increment after sequence %d", ErrDamaged, s.formatPrefix(), found.snapshot.generation, found.sequence)
	case found.snapshot.generation > 0:
	case markerErr == nil:
		err = fmt.Errorf("%w: %s has no snapshot", ErrDamaged, s.formatPrefix())
	case !errors.Is(markerErr, objectstore.ErrNotFound):
		err = markerErr
	}
	return found, err
}

func listParts(snapshot objectName, partCount uint32) (names []objectName) {
	for index := range partCount {
		names = append(names, objectName{snapshot.generation, kindPart, snapshot.sequence, uint64(index)})
	}
	return names
}

// readChain calls apply with the writes that turn an empty state into the chain's last one.
func (s groupStore) readChain(found chain, apply func([]*api.ArchiveWrite) error) (manifest *api.ArchiveObject, err error) {
	if found.snapshot.generation == 0 {
		return nil, nil
	}
	if manifest, err = s.getObject(s.formatKey(found.snapshot)); err != nil {
		return nil, err
	}
	for _, name := range append(listParts(found.snapshot, manifest.PartCount), found.increments...) {
		object, err := s.getObject(s.formatKey(name))
		if err == nil {
			err = apply(object.Writes)
		}
		if err != nil {
			return nil, err
		}
	}
	return manifest, nil
}

// Read calls apply with the writes that turn an empty state into the last archived state of group.
// It can fail if a hub prunes the archive meanwhile.
func Read(ctx context.Context, objects objectstore.Store, group, groupCount uint32, apply func([]*api.ArchiveWrite) error) error {
	found, err := LoadChain(ctx, objects, group, groupCount)
	if err == nil {
		_, err = found.store.readChain(found.chain, apply)
	}
	return err
}
