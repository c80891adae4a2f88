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
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"github.com/pelletier/go-toml/v2"
)

var s3Parameters = []string{"endpoint", "region", "credentials_file"}

type s3Store struct {
	client *s3.Client
	bucket string
	prefix string // empty, or ends in "/"
}

// openS3 builds the client from explicit options. The SDK's default configuration would query
// instance metadata.
func openS3(location *url.URL) (Store, error) {
	query, err := url.ParseQuery(location.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("%w: S3 URL query: %w", ErrInvalidArgument, err)
	}
	for name := range query {
		if !slices.Contains(s3Parameters, name) {
			return nil, fmt.Errorf("%w: S3 URL parameter %q is not one of %q", ErrInvalidArgument, name, s3Parameters)
		}
	}
	store := &s3Store{bucket: location.Host, prefix: strings.Trim(location.Path, "/")}
	if store.bucket == "" {
		return nil, fmt.Errorf("%w: S3 URL %q has no bucket", ErrInvalidArgument, location)
	}
	if store.prefix != "" {
		if err := validateKey(store.prefix); err != nil {
			return nil, fmt.Errorf("S3 URL prefix: %w", err)
		}
		store.prefix += "/"
	}
	options := s3.Options{
		Region:                     cmp.Or(query.Get("region"), "us-east-1"),
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenRequired,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenRequired,
	}
	if endpoint := query.Get("endpoint"); endpoint != "" {
		parsed, err := url.Parse(endpoint)
		if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			return nil, fmt.Errorf("%w: S3 endpoint %q is not an http or https URL", ErrInvalidArgument, endpoint)
		}
		options.BaseEndpoint, options.UsePathStyle = &endpoint, true
	}
	if options.Credentials, err = loadCredentials(query.Get("credentials_file")); err != nil {
		return nil, err
	}
	store.client = s3.New(options)
	return store, nil
}

// loadCredentials reads the TOML file at path, or the environment if path is empty.
func loadCredentials(path string) (aws.CredentialsProvider, error) {
	var keys struct {
		AccessKeyID     string `toml:"access_key_id"`
		SecretAccessKey string `toml:"secret_access_key"`
		SessionToken    string `toml:"session_token"`
	}
	remedy := "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the URL parameter credentials_file"
	if path == "" {
		keys.AccessKeyID = os.Getenv("AWS_ACCESS_KEY_ID")
		keys.SecretAccessKey = os.Getenv("AWS_SECRET_ACCESS_KEY")
		keys.SessionToken = os.Getenv("AWS_SESSION_TOKEN")
	} else {
		remedy = "set access_key_id and secret_access_key in " + path
		text, err := os.ReadFile(path)
		if err == nil {
			err = toml.Unmarshal(text, &keys)
		}
		if err != nil {
			return nil, fmt.Errorf("read S3 credentials_file %s: %w", path, err)
		}
	}
	if keys.AccessKeyID == "" || keys.SecretAccessKey == "" {
		return nil, fmt.Errorf("%w: no S3 credentials: %s", ErrInvalidArgument, remedy)
	}
	return credentials.NewStaticCredentialsProvider(keys.AccessKeyID, keys.SecretAccessKey, keys.SessionToken), nil
}

func (s *s3Store) Put(ctx context.Context, key string, data []byte) error {
	return s.write(ctx, key, data, nil)
}

func (s *s3Store) Create(ctx context.Context, key string, data []byte) error {
	return s.write(ctx, key, data, new("*"))
}

func (s *s3Store) write(ctx context.Context, key string, data []byte, ifNoneMatch *string) error {
	if err := validateKey(key); err != nil {
		return err
	}
	checksum := sha256.Sum256(data)
	_, err := s.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &s.bucket, Key: new(s.prefix + key), Body: bytes.NewReader(data), IfNoneMatch: ifNoneMatch,
		ChecksumSHA256: new(base64.StdEncoding.EncodeToString(checksum[:])),
	})
	return s.convertError(key, err)
}

func (s *s3Store) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	if err := validateRange(key, offset, length); err != nil {
		return nil, err
	}
	output, err := s.client.GetObject(ctx, &s3.GetObjectInput{
		Bucket: &s.bucket, Key: new(s.prefix + key), Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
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
	data := make([]byte, *output.ContentLength)
	if _, err := io.ReadFull(output.Body, data); err != nil {
		return nil, s.convertError(key, err)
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
		for _, object := range output.Contents {
			page = append(page, Object{
				Key:  strings.TrimPrefix(aws.ToString(object.Key), s.prefix),
				Size: aws.ToInt64(object.Size), ModifiedAt: aws.ToTime(object.LastModified),
			})
		}
	}
	return page[:min(len(page), pageSize)], nil
}

func (s *s3Store) Delete(ctx context.Context, key string) error {
	if err := validateKey(key); err != nil {
		return err
	}
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: new(s.prefix + key)})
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
	return fmt.Errorf("s3://%s/%s%s: %w", s.bucket, s.prefix, key, err)
}

func getErrorCode(err error) string {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		return apiError.ErrorCode()
	}
	return ""
}
