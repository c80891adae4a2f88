// Package objectstore stores immutable objects in a directory or an S3 bucket.
//
// Invariant: an object is durable before Put or Create returns, and a reader sees either a whole
// object or none, also when several processes share the store.
package objectstore

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"
	"time"
)

// Limits of every store.
const (
	MaxKeyLength = 200
	MaxPageSize  = 1000
)

// Errors that callers distinguish. After any other error a retry may succeed.
var (
	ErrNotFound        = errors.New("object not found")
	ErrExists          = errors.New("object already exists")
	ErrInvalidArgument = errors.New("invalid argument")
	// ErrThrottled reports that the store works, but requires a lower rate of requests.
	ErrThrottled = errors.New("the object store is throttling requests")
)

// Store is safe for concurrent use. A key consists of segments separated by "/". A segment consists of
// ASCII letters, digits, "_", "-" and ".", and does not start with ".". No key may be a proper
// prefix of another key at a "/".
type Store interface {
	// Put creates or atomically replaces an object. It does not use data after it returns.
	Put(ctx context.Context, key string, data []byte) error
	// Create is Put, except that it returns ErrExists if a durable object has the key.
	Create(ctx context.Context, key string, data []byte) error
	// Get returns length bytes at offset, or fewer if the object ends earlier. length must be positive. The caller owns the result.
	Get(ctx context.Context, key string, offset, length int64) ([]byte, error)
	// List returns, in byte order, the first objects whose keys start with prefix and sort after startAfter.
	// It returns fewer than pageSize objects only if there are no more.
	List(ctx context.Context, prefix, startAfter string, pageSize int) ([]Object, error)
	// Delete removes an object. Deleting a missing object succeeds.
	Delete(ctx context.Context, key string) error
}

// Object describes a stored object.
type Object struct {
	Key        string
	Size       int64
	ModifiedAt time.Time
}

// ListPages calls visit with each page of the objects whose keys start with prefix.
func ListPages(ctx context.Context, store Store, prefix string, visit func(page []Object) error) error {
	for startAfter := ""; ; {
		page, err := store.List(ctx, prefix, startAfter, MaxPageSize)
		if err != nil {
			return fmt.Errorf("list %s: %w", prefix, err)
		}
		if err := visit(page); err != nil || len(page) < MaxPageSize {
			return err
		}
		startAfter = page[len(page)-1].Key
	}
}

// Open returns the store at location, which is a directory path, file:///PATH, or
// s3://BUCKET/PREFIX?endpoint=URL&region=REGION&credentials_file=PATH.
// It creates a missing directory, and does not contact an S3 service.
func Open(location string) (Store, error) {
	if location == "" {
		return nil, fmt.Errorf("%w: object store location is empty", ErrInvalidArgument)
	}
	if !strings.Contains(location, "://") {
		return openDirectory(location)
	}
	parsed, err := ParseURL(location)
	if err != nil {
		return nil, err
	} else if parsed.Scheme == "s3" {
		return openS3(parsed, s3StallTimeout)
	}
	return openDirectory(parsed.Path)
}

// ParseURL checks the syntax of a location that is a URL, without any I/O.
func ParseURL(location string) (*url.URL, error) {
	parsed, err := url.Parse(location)
	if err != nil {
		// The url.Error is dropped because it quotes the URL, which may contain a password.
		return nil, fmt.Errorf("%w: object store URL: %w", ErrInvalidArgument, errors.Unwrap(err))
	}
	switch {
	case parsed.User != nil:
		return nil, fmt.Errorf("%w: object store URL must not contain credentials", ErrInvalidArgument)
	case parsed.Scheme == "s3":
		return parsed, checkS3URL(parsed)
	case parsed.Scheme == "file" && parsed.Host == "" && parsed.Path != "":
		return parsed, nil
	}
	return nil, fmt.Errorf("%w: object store URL %q is neither file:///PATH nor s3://BUCKET/PREFIX",
		ErrInvalidArgument, location)
}

// OpenWriteOnce is Open for a store whose objects are never replaced or deleted. In a versioned bucket it reads each object as it was created.
func OpenWriteOnce(location string) (Store, error) {
	store, err := Open(location)
	if bucket, isS3 := store.(*s3Store); isS3 {
		return &s3WriteOnceStore{s3Store: bucket}, nil
	}
	return store, err
}

var keyPattern = regexp.MustCompile(`^[\w-][\w.-]*(/[\w-][\w.-]*)*$`)

func validateKey(key string) error {
	if len(key) > MaxKeyLength || !keyPattern.MatchString(key) {
		return fmt.Errorf("%w: key %q must match %s and have at most %d bytes", ErrInvalidArgument, key, keyPattern, MaxKeyLength)
	}
	return nil
}

func validateRange(key string, offset, length int64) error {
	if offset < 0 || length <= 0 || offset+length < 0 {
		return fmt.Errorf("%w: range of %q has offset %d and length %d", ErrInvalidArgument, key, offset, length)
	}
	return validateKey(key)
}

func validatePageSize(pageSize int) error {
	if pageSize < 1 || pageSize > MaxPageSize {
		return fmt.Errorf("%w: pageSize %d is not between 1 and %d", ErrInvalidArgument, pageSize, MaxPageSize)
	}
	return nil
}
