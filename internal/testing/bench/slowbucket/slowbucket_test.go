package slowbucket

import (
	"io"
	"net/http"
	"net/http/httptest"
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
	handler, err := Proxy{TargetURL: service.URL, MaxRequestCount: 1}.NewHandler()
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
