// Package slowbucket is a proxy that delays and throttles the requests to an S3 service, and spreads its packs over several.
package slowbucket

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"leasefs/internal/hub/blob"
)

const maxIdleBucketConnections = 1024

// Proxy describes a proxy that gives an S3 service the latency and the throttling of a cloud service.
type Proxy struct {
	// Each pack goes to one of TargetURLs, by the hash of its key. All other requests go to the first, so with
	// several targets a listing omits packs, and neither garbage collection nor fsck is complete.
	TargetURLs      []string
	Delay           time.Duration // before each request
	MaxRequestCount int64         // concurrent; further requests get SlowDown; 0 is unlimited
}

// NewHandler returns the proxy. It keeps the Host header, which the signature of a request covers.
func (b Proxy) NewHandler() (http.Handler, error) {
	if len(b.TargetURLs) == 0 {
		return nil, errors.New("--target is missing")
	}
	var proxies []http.Handler
	for _, targetURL := range b.TargetURLs {
		target, err := url.Parse(targetURL)
		if err != nil || target.Scheme != "http" || target.Host == "" {
			return nil, fmt.Errorf("--target %q is not an http URL", targetURL)
		}
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport = &http.Transport{MaxIdleConnsPerHost: maxIdleBucketConnections, DisableCompression: true}
		proxies = append(proxies, proxy)
	}
	var requestCount atomic.Int64
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer requestCount.Add(-1)
		if requestCount.Add(1) > b.MaxRequestCount && b.MaxRequestCount > 0 {
			_, _ = io.Copy(io.Discard, request.Body)
			writer.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(writer, "<Error><Code>SlowDown</Code></Error>") // the client reports a broken connection
			return
		}
		time.Sleep(b.Delay)
		targetIndex := 0
		if _, packName, isPack := strings.Cut(request.URL.Path, "/"+blob.PackKeyPrefix); isPack {
			targetIndex = int(crc32.ChecksumIEEE([]byte(packName))) % len(proxies)
		}
		proxies[targetIndex].ServeHTTP(writer, request)
	}), nil
}
