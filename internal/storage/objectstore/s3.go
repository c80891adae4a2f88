package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"leasefs/internal/core/bufferpool"
)

var s3Parameters = []string{"endpoint", "region", "credentials_file"}

var errIncompleteBody = errors.New("the response body is incomplete")

type s3Store struct {
	client *s3.Client
	bucket string
	prefix string // empty, or ends in "/"
	// isVersioned is set once a write has created a version.
	isVersioned atomic.Bool
}

func checkS3URL(location *url.URL) error {
	query, err := url.ParseQuery(location.RawQuery)
	if err != nil {
		return fmt.Errorf("%w: S3 URL query: %w", ErrInvalidArgument, err)
	}
	for name := range query {
		if !slices.Contains(s3Parameters, name) {
			return fmt.Errorf("%w: S3 URL parameter %q is not one of %q", ErrInvalidArgument, name, s3Parameters)
		}
	}
	if location.Host == "" {
		return fmt.Errorf("%w: S3 URL %q has no bucket", ErrInvalidArgument, location)
	}
	if prefix := strings.Trim(location.Path, "/"); prefix != "" {
		if err := validateKey(prefix); err != nil {
			return fmt.Errorf("S3 URL prefix: %w", err)
		}
	}
	if endpoint := query.Get("endpoint"); endpoint != "" {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return fmt.Errorf("%w: S3 endpoint %q is not an http or https URL", ErrInvalidArgument, endpoint)
		}
	}
	return nil
}

// openS3 builds the client from explicit options. The SDK's default configuration would query
// instance metadata. checkS3URL must have accepted location.
func openS3(location *url.URL, stallTimeout time.Duration) (_ Store, err error) {
	query := location.Query()
	store := &s3Store{bucket: location.Host, prefix: strings.Trim(location.Path, "/")}
	if store.prefix != "" {
		store.prefix += "/"
	}
	options := s3.Options{
		Region:                     cmp.Or(query.Get("region"), "us-east-1"),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
		Retryer:                    newRetryer(),
		HTTPClient:                 newHTTPClient(stallTimeout),
	}
	if endpoint := query.Get("endpoint"); endpoint != "" {
		options.BaseEndpoint, options.UsePathStyle = &endpoint, true
	}
	if options.Credentials, err = newCredentialsProvider(query.Get("credentials_file"), credentialsLifetime); err != nil {
		return nil, err
	}
	store.client = s3.New(options)
	return store, nil
}

func (s *s3Store) Put(ctx context.Context, key string, data []byte) error {
	if s.isVersioned.Load() { // most keys are new, and need no search for earlier versions
		if err := s.Create(ctx, key, data); !errors.Is(err, ErrExists) {
			return err
		}
	}
	isVersioned, err := s.write(ctx, key, data, nil)
	if !isVersioned {
		return err
	}
	s.isVersioned.Store(true)
	return s.deleteNoncurrentVersions(ctx, key)
}

func (s *s3Store) Create(ctx context.Context, key string, data []byte) error {
	_, err := s.write(ctx, key, data, new("*"))
	return err
}

func (s *s3Store) write(ctx context.Context, key string, data []byte, ifNoneMatch *string) (isVersioned bool, err error) {
	if err := validateKey(key); err != nil {
		return false, err
	}
	checksum, body := sha256.Sum256(data), &revocableReader{reader: bytes.NewReader(data)}
	defer body.revoke()
	output, err := s.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &s.bucket, Key: new(s.prefix + key), Body: io.NewSectionReader(body, 0, int64(len(data))), IfNoneMatch: ifNoneMatch,
		// A bucket with Object Lock requires the algorithm's header.
		ChecksumAlgorithm: types.ChecksumAlgorithmSha256, ChecksumSHA256: new(base64.StdEncoding.EncodeToString(checksum[:])),
	})
	return err == nil && output.VersionId != nil, s.convertError(key, err)
}

// revocableReader keeps the HTTP transport from reading the body of a request that has returned, whose buffer may be in use again.
type revocableReader struct {
	mutex  sync.Mutex
	reader io.ReaderAt // nil after revoke
}

func (r *revocableReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reader == nil {
		return 0, io.ErrClosedPipe
	}
	return r.reader.ReadAt(buffer, offset)
}

func (r *revocableReader) revoke() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.reader = nil
}

func (s *s3Store) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := validateRange(key, offset, length); err != nil {
		return nil, err
	}
	return s.readVersion(ctx, key, nil, offset, length)
}

// readVersion reads the current version if versionID is nil.
func (s *s3Store) readVersion(ctx context.Context, key string, versionID *string, offset, length int64) ([]byte, error) {
	// The SDK's retries end when the response's header has arrived.
	for attempt := 1; ; attempt++ {
		data, err := s.readRange(ctx, key, versionID, offset, length)
		if !errors.Is(err, errIncompleteBody) || attempt == retry.DefaultMaxAttempts {
			return data, err
		}
	}
}

func (s *s3Store) readRange(ctx context.Context, key string, versionID *string, offset, length int64) ([]byte, error) {
	output, err := s.client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: &s.bucket, Key: new(s.prefix + key), VersionId: versionID, Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
	})
	if getErrorCode(err) == "InvalidRange" {
		return []byte{}, nil
	}
	if err != nil {
		return nil, s.convertError(key, err)
	}
	defer output.Body.Close()
	if output.ContentLength == nil || *output.ContentLength < 0 || *output.ContentLength > length {
		return nil, s.convertError(key, fmt.Errorf("response to a range of %d bytes has length %d",
			length, aws.ToInt64(output.ContentLength)))
	}
	if contentRange := aws.ToString(output.ContentRange); offset > 0 && !strings.HasPrefix(contentRange, fmt.Sprintf("bytes %d-", offset)) {
		return nil, s.convertError(key, fmt.Errorf("response to a range at offset %d has Content-Range %q", offset, contentRange))
	}
	data := bufferpool.Get(int(*output.ContentLength))
	if _, err := io.ReadFull(output.Body, data); err != nil {
		return nil, s.convertError(key, fmt.Errorf("%w: %w", errIncompleteBody, err))
	}
	return data, nil
}

func (s *s3Store) List(ctx context.Context, prefix, startAfter string, pageSize int) ([]Object, error) {
	if err := validatePageSize(pageSize); err != nil {
		return nil, err
	}
	input := &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: new(s.prefix + prefix), MaxKeys: new(int32(pageSize))}
	// Some services reject a StartAfter that is outside the prefix.
	if strings.HasPrefix(startAfter, prefix) {
		input.StartAfter = new(s.prefix + startAfter)
	} else if startAfter > prefix {
		return nil, nil
	}
	var page []Object
	// S3 may return a short page before the end of the listing.
	for paginator := s3.NewListObjectsV2Paginator(s.client, input); paginator.HasMorePages() && len(page) < pageSize; {
		output, err := paginator.NextPage(ctx)
		if err != nil {
			return nil, s.convertError(prefix, err)
		}
		if aws.ToBool(output.IsTruncated) && !paginator.HasMorePages() {
			return nil, s.convertError(prefix, errors.New("a truncated listing has no continuation token"))
		}
		for _, object := range output.Contents {
			key := strings.TrimPrefix(aws.ToString(object.Key), s.prefix)
			if validateKey(key) != nil {
				continue // such as the empty "PREFIX/" with which web consoles represent a directory
			}
			if key <= startAfter {
				return nil, s.convertError(prefix, fmt.Errorf("the listing is not in byte order: %q follows %q", key, startAfter))
			}
			page, startAfter = append(page, Object{Key: key, Size: aws.ToInt64(object.Size), ModifiedAt: aws.ToTime(object.LastModified)}), key
		}
	}
	return page[:min(len(page), pageSize)], nil
}

func (s *s3Store) Delete(ctx context.Context, key string) error {
	if err := validateKey(key); err != nil {
		return err
	}
	output, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key)})
	if getErrorCode(err) == "NoSuchKey" { // Amazon S3 reports success; other services need not
		return nil
	}
	if err == nil && aws.ToBool(output.DeleteMarker) {
		return s.deleteNoncurrentVersions(ctx, key)
	}
	return s.convertError(key, err)
}

func (s *s3Store) convertError(key string, err error) error {
	if err == nil {
		return nil
	}
	switch getErrorCode(err) {
	case "NoSuchKey":
		err = ErrNotFound
	case "PreconditionFailed":
		err = ErrExists
	}
	if isThrottled(err) {
		err = fmt.Errorf("%w: %w", ErrThrottled, err)
	}
	return fmt.Errorf("s3://%s/%s%s: %w", s.bucket, s.prefix, key, err)
}

// isThrottled knows the codes of Amazon S3, MinIO's SlowDownRead and SlowDownWrite, and other services' status 429.
func isThrottled(err error) bool {
	code := getErrorCode(err)
	_, isThrottleCode := retry.DefaultThrottleErrorCodes[code]
	return isThrottleCode || strings.HasPrefix(code, "SlowDown") || getStatusCode(err) == http.StatusTooManyRequests
}

// getStatusCode returns 0 if err has no HTTP response.
func getStatusCode(err error) int {
	if response, hasResponse := errors.AsType[*smithyhttp.ResponseError](err); hasResponse {
		return response.HTTPStatusCode()
	}
	return 0
}

func getErrorCode(err error) string {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		return apiError.ErrorCode()
	}
	return ""
}
