package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"leasefs/internal/admin/fsck"
	"leasefs/internal/hub/archive"
	"leasefs/internal/hub/blob"
	"leasefs/internal/hub/collector"
	"leasefs/internal/storage/objectstore"
)

// generationGap exceeds the number of times that a hub can have been rebuilt since the repository last heard of it.
const generationGap = 64

// Restore copies the backup with id into destination, which holds no deployment. It skips the packs that an
// interrupted call has copied, and writes the metadata last.
func Restore(ctx context.Context, repository, destination objectstore.Store, id string) (damagedPackCount int64, err error) {
	manifests, damage, err := List(ctx, repository)
	if err != nil {
		return damagedPackCount, err
	}
	index := slices.IndexFunc(manifests, func(manifest *Manifest) bool { return manifest.ID == id })
	if index < 0 {
		return damagedPackCount, errors.Join(fmt.Errorf("the repository has no backup %q among its %d", id, len(manifests)), damage)
	}
	manifest := manifests[index]
	for _, prefix := range []string{archive.KeyPrefix, deploymentPrefix, manifestPrefix} {
		if err := requireNoObject(ctx, destination, prefix, "the object store to restore into is not empty"); err != nil {
			return damagedPackCount, err
		}
	}
	generation, err := claimGeneration(ctx, repository, manifests)
	if err != nil {
		return damagedPackCount, fmt.Errorf("record the restore in the repository: %w", err)
	}
	var metadataKeys []string
	for page := range manifest.PageCount {
		data, err := readObject(ctx, repository, manifest.formatPageKey(page))
		if err != nil {
			return damagedPackCount, err
		}
		storedKeys := strings.Fields(string(data))
		if len(storedKeys) > 0 && !strings.HasPrefix(getOriginalKey(storedKeys[0]), blob.PackKeyPrefix) {
			metadataKeys = append(metadataKeys, storedKeys...)
		} else if err := runConcurrently(len(storedKeys), maxConcurrency, func(index int) error {
			err := restorePack(ctx, repository, destination, storedKeys[index])
			if isDamage(err) {
				atomic.AddInt64(&damagedPackCount, 1)
				return nil
			}
			return err
		}); err != nil {
			return damagedPackCount, err
		}
	}
	// A plan of another deployment's unfinished round would remove restored chunks.
	if err := collector.ClearLedger(ctx, destination); err != nil {
		return damagedPackCount, err
	}
	// To the filers, whose caches name newer packs, the restore is a round of collection that has deleted those.
	collectionGeneration, err := collector.RecordLostPacks(ctx, destination, manifest.CollectionGeneration)
	if err != nil {
		return damagedPackCount, err
	}
	for _, prefix := range []string{archive.KeyPrefix, deploymentPrefix} { // 'hub restore' starts from the second
		if err := runConcurrently(len(metadataKeys), maxConcurrency, func(index int) error {
			key := getOriginalKey(metadataKeys[index])
			if !strings.HasPrefix(key, prefix) {
				return nil
			}
			data, err := readStored(ctx, repository, metadataKeys[index])
			if err != nil {
				return err
			} else if prefix == archive.KeyPrefix {
				return archive.Renumber(ctx, destination, key, data, generation, collectionGeneration)
			}
			return destination.Put(ctx, key, data)
		}); err != nil {
			return damagedPackCount, err
		}
	}
	return damagedPackCount, nil
}

// CheckRestored returns the versions in a restored store that lack a pack.
func CheckRestored(ctx context.Context, objects objectstore.Store, shardCount uint32) ([]fsck.Problem, error) {
	packs := newPackSet()
	if err := objectstore.ListPages(ctx, objects, blob.PackKeyPrefix, func(page []objectstore.Object) error {
		for _, object := range page {
			packs.add(object.Key)
		}
		return nil
	}); err != nil {
		return nil, err
	}
	return fsck.CheckPacks(ctx, objects, shardCount, func(packID string) error {
		if !packs.contains(blob.GetPackKey(packID)) {
			return fmt.Errorf("pack %s: %w", packID, objectstore.ErrNotFound)
		}
		return nil
	})
}

func restorePack(ctx context.Context, repository, destination objectstore.Store, storedKey string) error {
	key := getOriginalKey(storedKey)
	present, err := destination.List(ctx, key, "", 1)
	if err != nil || len(present) > 0 && present[0].Key == key && strconv.FormatInt(present[0].Size, 10) == parseCopy(objectstore.Object{Key: storedKey}).tag {
		return err
	}
	data, err := readStored(ctx, repository, storedKey)
	if err != nil {
		return err
	}
	return destination.Put(ctx, key, data)
}

// claimGeneration returns a generation above that of every hub that has been backed up to repository or restored from it.
func claimGeneration(ctx context.Context, repository objectstore.Store, manifests []*Manifest) (generation uint64, err error) {
	for _, manifest := range manifests {
		generation = max(generation, manifest.Generation)
	}
	if err := objectstore.ListPages(ctx, repository, restorePrefix, func(page []objectstore.Object) error {
		for _, object := range page {
			used, err := strconv.ParseUint(path.Base(object.Key), 10, 64)
			if err != nil {
				continue // no restore has written it
			}
			// A damaged record still counts if a restore can have written it. Any other was added without the bucket key.
			if _, err := readObject(ctx, repository, object.Key); err != nil && !isDamage(err) {
				return err
			} else if err == nil || used <= generation+generationGap {
				generation = max(generation, used)
			}
		}
		return nil
	}); err != nil {
		return 0, err
	}
	generation += generationGap
	return generation, repository.Create(ctx, fmt.Sprintf("%s%06d", restorePrefix, generation), nil)
}
