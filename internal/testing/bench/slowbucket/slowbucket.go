// Package slowbucket is a proxy that delays and throttles the requests to an S3 service.
package slowbucket

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"
)

const maxIdleBucketConnections = 1024

// Proxy describes a proxy that gives an S3 service the latency and the throttling of a cloud service.
type Proxy struct {
	TargetURL       string
	Delay           time.Duration // before each request
	MaxRequestCount int64         // concurrent; further requests get SlowDown; 0 is unlimited
}

// NewHandler returns the proxy. It keeps the Host header, which the signature of a request covers.
func (b Proxy) NewHandler() (http.Handler, error) {
	target, err := url.Parse(b.TargetURL)
	if err != nil || target.Scheme != "http" || target.Host == "" {
		return nil, fmt.Errorf("--target %q is not an http URL", b.TargetURL)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{MaxIdleConnsPerHost: maxIdleBucketConnections, DisableCompression: true}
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
		proxy.ServeHTTP(writer, request)
	}), nil
}
