package objectstore

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func startVersionedMinIO(t *testing.T) string {
	location := startMinIO(t)
	_, err := openStore(t, location).(*s3Store).client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: new("bucket"), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	require.NoError(t, err)
	return location
}

func TestVersionedBucketKeepsNoReplacedOrDeletedObject(t *testing.T) {
	store := openStore(t, startVersionedMinIO(t)).(*s3Store)
	for _, key := range []string{"a", "ab", "a", "ab", "abc"} {
		require.NoError(t, store.Put(t.Context(), key, []byte(key)))
	}
	require.NoError(t, store.Delete(t.Context(), "a"))
	require.NoError(t, store.Delete(t.Context(), "missing"))
	output, err := store.client.ListObjectVersions(t.Context(), &s3.ListObjectVersionsInput{Bucket: new("bucket")})
	require.NoError(t, err)
	require.Len(t, output.Versions, 2)
	require.Empty(t, output.DeleteMarkers)
	requireObject(t, store, "ab", 0, 10, "ab")
	requireObject(t, store, "abc", 0, 10, "abc")
}

func TestDeleteKeepsTheMarkerOfALockedVersion(t *testing.T) {
	store := openScriptedStore(t, respondWithBody("", "X-Amz-Delete-Marker", "true"),
		respondWithBody(`<ListVersionsResult><DeleteMarker><Key>prefix/a</Key><VersionId>2</VersionId><IsLatest>true</IsLatest></DeleteMarker>
			<Version><Key>prefix/a</Key><VersionId>1</VersionId><IsLatest>false</IsLatest></Version></ListVersionsResult>`),
		func(writer http.ResponseWriter, request *http.Request) {
			assert.Equal(t, "1", request.URL.Query().Get("versionId"))
			respondWithError(http.StatusForbidden, "AccessDenied")(writer, request)
		})
	require.NoError(t, store.Delete(t.Context(), "a"))
}

func TestWriteOnceStoreReadsFirstVersions(t *testing.T) {
	location := startVersionedMinIO(t)
	store, err := OpenWriteOnce(location)
	require.NoError(t, err)
	other := openStore(t, location).(*s3Store)
	const keyCount = MaxPageSize/3 + 20 // a response ends among the versions of one key
	for index := range keyCount {
		key := fmt.Sprintf("key%03d", index)
		require.NoError(t, store.Create(t.Context(), key, []byte("first")))
		for range 2 {
			_, err := other.write(t.Context(), key, []byte("overwritten"), nil)
			require.NoError(t, err)
		}
	}
	_, err = other.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("bucket"), Key: new(other.prefix + "key350")})
	require.NoError(t, err)

	requireObject(t, store, "key000", 0, 100, "first")
	requireObject(t, store, "key350", 1, 100, "irst")
	_, err = store.Get(t.Context(), "key", 0, 1)
	require.ErrorIs(t, err, ErrNotFound)
	firstPage, err := store.List(t.Context(), "key", "", MaxPageSize/3+1)
	require.NoError(t, err)
	secondPage, err := store.List(t.Context(), "key", firstPage[len(firstPage)-1].Key, MaxPageSize)
	require.NoError(t, err)
	require.Equal(t, keyCount, len(firstPage)+len(secondPage))
	for index, object := range append(firstPage, secondPage...) {
		require.Equal(t, fmt.Sprintf("key%03d", index), object.Key)
		require.EqualValues(t, len("first"), object.Size, object.Key)
	}
}

func TestS3NamesTheChecksumAlgorithmForObjectLock(t *testing.T) {
	store := openScriptedStore(t, func(_ http.ResponseWriter, request *http.Request) {
		assert.Equal(t, "SHA256", request.Header.Get("X-Amz-Sdk-Checksum-Algorithm"))
		assert.Equal(t, "47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=", request.Header.Get("X-Amz-Checksum-Sha256"))
	})
	require.NoError(t, store.Create(t.Context(), "a", nil))
}

func TestBackoffStoreRepeatsOnlyWhileTheServiceIsUnavailable(t *testing.T) {
	unavailable := respondWithError(http.StatusServiceUnavailable, "ServiceUnavailable")
	store := openScriptedStore(t, unavailable, unavailable, unavailable, respondWithBody(""), respondWithError(http.StatusForbidden, "AccessDenied"), respondWithBody(""))
	store = NewBackoffStore(store, time.Minute)
	require.NoError(t, store.Create(t.Context(), "a", nil))
	require.ErrorContains(t, store.Create(t.Context(), "b", nil), "AccessDenied")
}
