package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// isRefused reports that the service lacks an operation, or that a policy or a lock forbids it.
func isRefused(err error) bool {
	return !isThrottled(err) && getErrorCode(err) != "RequestTimeout" && slices.Contains([]int{
		http.StatusBadRequest, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented,
	}, getStatusCode(err))
}

// visitVersionPages calls visit until it returns false. The keys ascend, and the versions of a key are newest first.
func (s *s3Store) visitVersionPages(ctx context.Context, input *s3.ListObjectVersionsInput, visit func(*s3.ListObjectVersionsOutput) bool) error {
	for input.Bucket = &s.bucket; ; {
		output, err := s.client.ListObjectVersions(ctx, input)
		if err != nil || !visit(output) || !aws.ToBool(output.IsTruncated) {
			return err
		}
		if aws.ToString(output.NextKeyMarker) == "" {
			return errors.New("a truncated listing of versions has no key marker")
		}
		input.KeyMarker, input.VersionIdMarker = output.NextKeyMarker, output.NextVersionIdMarker
	}
}

// listVersions returns the versions and the delete markers of key, newest first.
func (s *s3Store) listVersions(ctx context.Context, key string) (versions []types.ObjectVersion, markers []types.DeleteMarkerEntry, err error) {
	fullKey := s.prefix + key
	err = s.visitVersionPages(ctx, &s3.ListObjectVersionsInput{Prefix: &fullKey}, func(output *s3.ListObjectVersionsOutput) bool {
		versions, markers = append(versions, output.Versions...), append(markers, output.DeleteMarkers...)
		return len(versions) == 0 || aws.ToString(versions[len(versions)-1].Key) == fullKey
	})
	versions = slices.DeleteFunc(versions, func(version types.ObjectVersion) bool { return aws.ToString(version.Key) != fullKey })
	markers = slices.DeleteFunc(markers, func(marker types.DeleteMarkerEntry) bool { return aws.ToString(marker.Key) != fullKey })
	return versions, markers, err
}

// deleteNoncurrentVersions frees the space of a replaced or deleted object, unless the bucket's owner forbids that.
// The delete markers go last, because the deletion of one makes the previous version current.
func (s *s3Store) deleteNoncurrentVersions(ctx context.Context, key string) error {
	versions, markers, err := s.listVersions(ctx, key)
	var versionIDs []*string
	for _, version := range versions {
		if version.IsLatest != nil && !*version.IsLatest {
			versionIDs = append(versionIDs, version.VersionId)
		}
	}
	for _, marker := range markers {
		versionIDs = append(versionIDs, marker.VersionId)
	}
	for _, versionID := range versionIDs {
		if err != nil || aws.ToString(versionID) == "" {
			break
		}
		_, err = s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key), VersionId: versionID})
	}
	if isRefused(err) {
		return nil
	}
	return s.convertError(key, err)
}

// s3WriteOnceStore reads the first version of each key in a versioned bucket. Object Lock protects that
// version, but lets anybody who can write hide it behind a newer version or a delete marker.
type s3WriteOnceStore struct {
	*s3Store
	mutex       sync.Mutex
	hasVersions *bool // nil until the service has answered
}

// detectVersioning returns false for a service or credentials that do not allow the question.
func (s *s3WriteOnceStore) detectVersioning(ctx context.Context) (bool, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasVersions == nil {
		output, err := s.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: &s.bucket})
		if err != nil && !isRefused(err) {
			return false, s.convertError("", err)
		}
		s.hasVersions = new(err == nil && output.Status != "")
	}
	return *s.hasVersions, nil
}

func (s *s3WriteOnceStore) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := validateRange(key, offset, length); err != nil {
		return nil, err
	}
	if hasVersions, err := s.detectVersioning(ctx); err != nil {
		return nil, err
	} else if !hasVersions {
		return s.readVersion(ctx, key, nil, offset, length)
	}
	versions, _, err := s.listVersions(ctx, key)
	if err == nil && len(versions) == 0 {
		err = ErrNotFound
	}
	if err != nil {
		return nil, s.convertError(key, err)
	}
	return s.readVersion(ctx, key, versions[len(versions)-1].VersionId, offset, length)
}

func (s *s3WriteOnceStore) List(ctx context.Context, prefix, startAfter string, pageSize int) (page []Object, err error) {
	if err := validatePageSize(pageSize); err != nil {
		return nil, err
	}
	if hasVersions, err := s.detectVersioning(ctx); err != nil {
		return nil, err
	} else if !hasVersions {
		return s.s3Store.List(ctx, prefix, startAfter, pageSize)
	}
	input := &s3.ListObjectVersionsInput{Prefix: new(s.prefix + prefix)}
	if startAfter != "" && strings.HasPrefix(startAfter, prefix) {
		input.KeyMarker = new(s.prefix + startAfter)
	} else if startAfter > prefix {
		return nil, nil
	}
	var orderErr error
	err = s.visitVersionPages(ctx, input, func(output *s3.ListObjectVersionsOutput) bool {
		for _, version := range output.Versions {
			key := strings.TrimPrefix(aws.ToString(version.Key), s.prefix)
			object := Object{Key: key, Size: aws.ToInt64(version.Size), ModifiedAt: aws.ToTime(version.LastModified)}
			switch last := len(page) - 1; {
			case validateKey(key) != nil || key <= startAfter:
			case last < 0 || key > page[last].Key:
				page = append(page, object)
			case key == page[last].Key:
				page[last] = object
			default:
				orderErr = fmt.Errorf("the listing is not in byte order: %q follows %q", key, page[last].Key)
			}
		}
		return orderErr == nil && len(page) <= pageSize // the next response may have older versions of the last key
	})
	if err = errors.Join(err, orderErr); err != nil {
		return nil, s.convertError(prefix, err)
	}
	return page[:min(len(page), pageSize)], nil
}
