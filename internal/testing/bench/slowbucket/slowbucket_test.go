package slowbucket

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"leasefs/internal/storage/objectstore"
)

func TestSlowBucketThrottlesBeyondItsLimit(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	arrived, released := make(chan struct{}), make(chan struct{})
	service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		close(arrived)
		<-released
		_, _ = io.WriteString(writer, "data")
	}))
	defer service.Close()
	handler, err := (&Proxy{TargetURLs: []string{service.URL}, MaxRequestCount: 1}).NewHandler()
	require.NoError(t, err)
	proxy := httptest.NewServer(handler)
	defer proxy.Close()
	store, err := objectstore.Open("s3://bucket?endpoint=" + proxy.URL)
	require.NoError(t, err)

	var first errgroup.Group
	var data []byte
	first.Go(func() (err error) {
		data, err = store.Get(t.Context(), "first", 0, 4)
		return err
	})
	<-arrived
	err = store.Put(t.Context(), "second", nil)
	close(released)
	require.ErrorIs(t, err, objectstore.ErrThrottled)
	require.NoError(t, first.Wait())
	require.Equal(t, "data", string(data))
}

func TestSlowBucketSpreadsOnlyPacksOverItsTargets(t *testing.T) {
	var targetURLs []string
	for _, name := range []string{"first", "second"} {
		service := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, name)
		}))
		defer service.Close()
		targetURLs = append(targetURLs, service.URL)
	}
	handler, err := (&Proxy{TargetURLs: targetURLs}).NewHandler()
	require.NoError(t, err)
	getTarget := func(method, path string) string {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), method, path, http.NoBody))
		return recorder.Body.String()
	}

	packTargets := map[string]bool{}
	for index := range 20 {
		packPath := "/bucket/run/packs/" + strconv.Itoa(index)
		packTargets[getTarget(http.MethodPut, packPath)] = true
		require.Equal(t, getTarget(http.MethodPut, packPath), getTarget(http.MethodGet, packPath))
		require.Equal(t, "first", getTarget(http.MethodGet, "/bucket/run/archive/"+strconv.Itoa(index)))
	}
	require.Len(t, packTargets, 2)
}
