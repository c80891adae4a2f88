// Package slowbucket is a proxy that delays, throttles and counts the requests to an S3 service, and spreads its packs over several.
package slowbucket

import (
	"context"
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

	"golang.org/x/time/rate"

	"leasefs/internal/hub/blob"
)

const (
	maxIdleBucketConnections = 1024
	// The requests in progress take turns at the rate limit, each with at most sliceBytes.
	sliceBytes = 32 << 10
)

// Proxy describes a proxy that gives an S3 service the latency and the throttling of a cloud service.
type Proxy struct {
	// Each pack goes to one of TargetURLs, by the hash of its key. All other requests go to the first, so with
	// several targets a listing omits packs, and neither garbage collection nor fsck is complete.
	TargetURLs      []string
	Delay           time.Duration // before each request
	MaxRequestCount int64         // concurrent; further requests get SlowDown; 0 is unlimited
	Megabits        uint          // a second in each direction, for all requests together; 0 is unlimited

	readCount, writeCount, refusalCount, readBytes, writtenBytes atomic.Int64
}

// FormatTotals describes the traffic since the start.
func (b *Proxy) FormatTotals() string {
	return fmt.Sprintf("reads=%d read_bytes=%d writes=%d written_bytes=%d refusals=%d",
		b.readCount.Load(), b.readBytes.Load(), b.writeCount.Load(), b.writtenBytes.Load(), b.refusalCount.Load())
}

// NewHandler returns the proxy. It keeps the Host header, which the signature of a request covers.
func (b *Proxy) NewHandler() (http.Handler, error) {
	if len(b.TargetURLs) == 0 {
		return nil, errors.New("--target is missing")
	}
	byteRate := rate.Inf
	if b.Megabits > 0 {
		byteRate = rate.Limit(b.Megabits * 1e6 / 8)
	}
	readLimiter, writeLimiter := rate.NewLimiter(byteRate, sliceBytes), rate.NewLimiter(byteRate, sliceBytes)
	var proxies []http.Handler
	for _, targetURL := range b.TargetURLs {
		target, err := url.Parse(targetURL)
		if err != nil || target.Scheme != "http" || target.Host == "" {
			return nil, fmt.Errorf("--target %q is not an http URL", targetURL)
		}
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.Transport = &http.Transport{MaxIdleConnsPerHost: maxIdleBucketConnections, DisableCompression: true}
		proxy.ModifyResponse = func(response *http.Response) error {
			response.Body = limitedBody{response.Body, response.Request.Context(), readLimiter, &b.readBytes}
			return nil
		}
		proxies = append(proxies, proxy)
	}
	var requestCount atomic.Int64
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		defer requestCount.Add(-1)
		request.Body = limitedBody{request.Body, request.Context(), writeLimiter, &b.writtenBytes}
		if requestCount.Add(1) > b.MaxRequestCount && b.MaxRequestCount > 0 {
			b.refusalCount.Add(1)
			_, _ = io.Copy(io.Discard, request.Body)
			writer.WriteHeader(http.StatusServiceUnavailable)
			_, _ = io.WriteString(writer, "<Error><Code>SlowDown</Code></Error>") // the client reports a broken connection
			return
		}
		if request.Method == http.MethodGet {
			b.readCount.Add(1)
		} else {
			b.writeCount.Add(1)
		}
		time.Sleep(b.Delay)
		targetIndex := 0
		if _, packName, isPack := strings.Cut(request.URL.Path, "/"+blob.PackKeyPrefix); isPack {
			targetIndex = int(crc32.ChecksumIEEE([]byte(packName))) % len(proxies)
		}
		proxies[targetIndex].ServeHTTP(writer, request)
	}), nil
}

// limitedBody counts the bytes of a request or a response, and delays them to the rate of limiter.
type limitedBody struct {
	io.ReadCloser
	ctx        context.Context
	limiter    *rate.Limiter
	totalBytes *atomic.Int64
}

func (b limitedBody) Read(buffer []byte) (int, error) {
	byteCount, err := b.ReadCloser.Read(buffer[:min(len(buffer), sliceBytes)])
	b.totalBytes.Add(int64(byteCount))
	if waitErr := b.limiter.WaitN(b.ctx, byteCount); waitErr != nil {
		return 0, waitErr
	}
	return byteCount, err
}
