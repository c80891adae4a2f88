package admin

import (
	"compress/gzip"
	"context"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func contendForMutex(ctx context.Context, mutex *sync.Mutex) {
	for ctx.Err() == nil {
		mutex.Lock()
		time.Sleep(blockSampleInterval)
		mutex.Unlock()
	}
}

func TestMutexAndBlockProfilesShowASaturatedMutex(t *testing.T) {
	socketPath := filepath.Join(t.TempDir(), "admin.sock")
	server, err := Listen(socketPath)
	require.NoError(t, err)
	server.ServeProfiles()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { assert.NoError(t, server.Serve()) })
	defer server.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var mutex sync.Mutex
	for range 4 {
		tasks.Go(func() { contendForMutex(ctx, &mutex) })
	}

	client := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return dial(ctx, socketPath) }}}
	for _, name := range []string{"mutex", "block"} {
		require.EventuallyWithT(t, func(t *assert.CollectT) { // the sampling is random
			response, err := client.Get("http://node/debug/pprof/" + name + "?seconds=1")
			require.NoError(t, err)
			defer response.Body.Close()
			reader, err := gzip.NewReader(response.Body)
			require.NoError(t, err)
			profile, err := io.ReadAll(reader)
			require.NoError(t, err)
			require.Contains(t, string(profile), "contendForMutex")
		}, 20*time.Second, time.Millisecond, "%s profile", name)
	}
}
