package objectstore

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// openScriptedStore returns a store whose service answers each request with the next of responses.
func openScriptedStore(t *testing.T, responses ...http.HandlerFunc) Store {
	return openScriptedStoreWithTimeout(t, s3StallTimeout, responses...)
}

func openScriptedStoreWithTimeout(t *testing.T, stallTimeout time.Duration, responses ...http.HandlerFunc) Store {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		responses[min(int(requestCount.Add(1)), len(responses))-1](writer, request)
	}))
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "identifier")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	store, err := openS3(&url.URL{Host: "bucket", Path: "/prefix", RawQuery: "endpoint=" + server.URL}, stallTimeout)
	require.NoError(t, err)
	return store
}

func respondWithError(statusCode int, code string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(statusCode)
		fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
	}
}

func respondWithBody(body string, headers ...string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		for ; len(headers) > 0; headers = headers[2:] {
			writer.Header().Set(headers[0], headers[1])
		}
		fmt.Fprint(writer, body)
	}
}

func respondWithListing(elements string, keys ...string) http.HandlerFunc {
	for _, key := range keys {
		elements += "<Contents><Key>prefix/" + key + "</Key></Contents>"
	}
	return respondWithBody("<ListBucketResult>" + elements + "</ListBucketResult>")
}

func TestS3RepeatsAWriteAfterATransientFailure(t *testing.T) {
	for name, failure := range map[string]http.HandlerFunc{
		"conflict":   respondWithError(http.StatusConflict, "ConditionalRequestConflict"),
		"throttling": respondWithError(http.StatusServiceUnavailable, "SlowDown"),
		"status 429": respondWithError(http.StatusTooManyRequests, ""),
		"stall":      func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
	} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		require.NoError(t, openScriptedStoreWithTimeout(t, 2*time.Second, failure, respondWithBody("")).Create(ctx, "a", nil), name)
		cancel()
	}
}

func TestS3KeepsRetryingUnderSustainedThrottling(t *testing.T) {
	const requestCount = 300
	var attemptCount atomic.Int32
	store := openScriptedStore(t, func(writer http.ResponseWriter, request *http.Request) {
		attemptCount.Add(1)
		respondWithError(http.StatusServiceUnavailable, "SlowDown")(writer, request)
	})
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() { assert.ErrorContains(t, store.Put(t.Context(), "a", nil), "SlowDown") })
	}
	requests.Wait()
	require.EqualValues(t, 3*requestCount, attemptCount.Load())
}

func TestS3RepeatsAReadWhoseBodyEndsEarly(t *testing.T) {
	headers := []string{"Content-Length", "4", "Content-Range", "bytes 2-5/6"}
	requireObject(t, openScriptedStore(t, respondWithBody("23", headers...), respondWithBody("2345", headers...)), "a", 2, 10, "2345")
}

func TestS3RefusesAResponseThatIgnoresTheRange(t *testing.T) {
	_, err := openScriptedStore(t, respondWithBody("012345")).Get(t.Context(), "a", 2, 10)
	require.ErrorContains(t, err, "Content-Range")
}

func TestS3DeletesAMissingObject(t *testing.T) {
	require.NoError(t, openScriptedStore(t, respondWithError(http.StatusNotFound, "NoSuchKey")).Delete(t.Context(), "a"))
	require.Error(t, openScriptedStore(t, respondWithError(http.StatusNotFound, "NoSuchBucket")).Delete(t.Context(), "a"))
}

func TestS3ListingIsCompleteOrFails(t *testing.T) {
	const truncated = "<IsTruncated>true</IsTruncated>"
	continueAt := func(token string) string {
		return truncated + "<NextContinuationToken>" + token + "</NextContinuationToken>"
	}
	page, err := openScriptedStore(t, respondWithListing(continueAt("1"), "", "a/"), respondWithListing(continueAt("2")),
		respondWithListing("", "a/b", "a/c", "a/d")).List(t.Context(), "", "", 2)
	require.NoError(t, err)
	require.Equal(t, []Object{{Key: "a/b"}, {Key: "a/c"}}, page)

	for expected, response := range map[string]http.HandlerFunc{
		"continuation token": respondWithListing(truncated, "a"),
		"order":              respondWithListing("", "b", "a"),
	} {
		_, err := openScriptedStore(t, response).List(t.Context(), "", "", 5)
		require.ErrorContains(t, err, expected)
	}
}

func TestCredentialsFileIsPrivateAndReadAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "credentials.toml")
	writeToken := func(token string) {
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "access_key_id = 'a'\nsecret_access_key = 'b'\nsession_token = %q", token), 0o600))
	}
	writeToken("")
	provider, err := newCredentialsProvider(path, 0)
	require.NoError(t, err)
	for _, token := range []string{"first", "second"} {
		writeToken(token)
		credentials, err := provider.Retrieve(t.Context())
		require.NoError(t, err)
		require.Equal(t, token, credentials.SessionToken)
	}
	require.NoError(t, os.Chmod(path, 0o644))
	_, err = newCredentialsProvider(path, 0)
	require.ErrorContains(t, err, "mode 0644")
}

func TestCredentialsFileSavedOnWindows(t *testing.T) {
	const text = "access_key_id = 'a'\r\nsecret_access_key = 'b'\r\n"
	path := filepath.Join(t.TempDir(), "credentials.toml")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, encoded := range []string{"\ufeff" + text, utf16Text} {
		require.NoError(t, os.WriteFile(path, []byte(encoded), 0o600))
		credentials, err := readCredentials(path)
		require.NoError(t, err)
		require.Equal(t, []string{"a", "b"}, []string{credentials.AccessKeyID, credentials.SecretAccessKey})
	}
	require.NoError(t, os.WriteFile(path, []byte(text+"ACCESS_KEY_ID = 'c'"), 0o600))
	_, err = readCredentials(path)
	require.ErrorContains(t, err, `repeated, as "ACCESS_KEY_ID" and "access_key_id"`)
}

// FuzzOpenS3 sends no request.
func FuzzOpenS3(f *testing.F) {
	f.Setenv("AWS_ACCESS_KEY_ID", "identifier")
	f.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	f.Add("/some/prefix", "http://127.0.0.1:1")
	f.Fuzz(func(t *testing.T, path, endpoint string) {
		location := &url.URL{Host: "bucket", Path: path, RawQuery: url.Values{"endpoint": {endpoint}}.Encode()}
		if store, err := openS3(location, time.Second); err == nil && checkS3URL(location) == nil {
			require.Regexp(t, keyPattern, store.(*s3Store).prefix+"a")
		}
	})
}
