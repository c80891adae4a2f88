package admin

import (
	"net/http"
	"net/http/pprof"
	"runtime"
	"sync"
	"time"
)

const (
	// defaultProfileSeconds equals that of pprof.Profile.
	defaultProfileSeconds = "30"
	// mutexSampleInterval is the mean number of contended unlocks for each sample.
	mutexSampleInterval = 100
	// blockSampleInterval is the mean blocked time for each sample.
	blockSampleInterval = 100 * time.Microsecond
)

// blockSampling counts the requests for the block profile. Its sampling rate belongs to the process, not to a Server.
var blockSampling struct {
	mutex        sync.Mutex
	requestCount int
}

// ServeProfiles adds /debug/pprof for administrators.
func (s *Server) ServeProfiles() {
	// This sampling cannot start with a request: the runtime omits a mutex whose queue has not been empty since it started.
	runtime.SetMutexProfileFraction(mutexSampleInterval)
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace, "block": serveBlockProfile} {
		s.mux.HandleFunc("/debug/pprof/"+name, func(writer http.ResponseWriter, request *http.Request) {
			if err := request.Context().Value(callerKey{}).(Caller).RequireAdministrator(); err != nil {
				http.Error(writer, err.Error(), http.StatusForbidden)
				return
			}
			handler(writer, request)
		})
	}
}

// serveBlockProfile samples only for the period in the parameter "seconds", because sampling slows down every wait.
func serveBlockProfile(writer http.ResponseWriter, request *http.Request) {
	if query := request.URL.Query(); query.Get("seconds") == "" {
		query.Set("seconds", defaultProfileSeconds)
		query.Del("debug") // the links of pprof.Index have it, and pprof.Handler refuses it for a period
		request.URL.RawQuery = query.Encode()
	}
	addBlockRequests(1)
	defer addBlockRequests(-1)
	pprof.Handler("block").ServeHTTP(writer, request)
}

func addBlockRequests(delta int) {
	blockSampling.mutex.Lock()
	defer blockSampling.mutex.Unlock()
	if blockSampling.requestCount += delta; blockSampling.requestCount > 0 {
		runtime.SetBlockProfileRate(int(blockSampleInterval))
	} else {
		runtime.SetBlockProfileRate(0)
	}
}
