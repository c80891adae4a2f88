package state

import (
	"leasefs/api"
	"leasefs/internal/kv"
	"leasefs/internal/lease"
	"leasefs/internal/namespace"
)

// maxHintBytes is the value size above which a read costs less than a longer log entry.
const maxHintBytes = 1 << 10

// hintRecorder is a kv.Reader that keeps what Get returns.
type hintRecorder struct {
	kv.Reader
	hints []*api.ReadHint
}

func (r *hintRecorder) Get(key string) ([]byte, bool) {
	value, found := r.Reader.Get(key)
	if len(value) <= maxHintBytes {
		r.hints = append(r.hints, &api.ReadHint{Key: []byte(key), Value: value, Found: found})
	}
	return value, found
}

// FindLeaseWithHints returns the lease that covers key, and the reads that a grant of key needs.
func (v View) FindLeaseWithHints(key namespace.Key) (lease.Lease, []*api.ReadHint) {
	recorder := &hintRecorder{Reader: v.reader}
	held, isHeld := lease.Find(NewView(recorder), key)
	if isHeld {
		return held, nil
	}
	recorder.hints = recorder.hints[:1] // the directory's lease is usually cached
	recorder.Get(joinKey(prefixName, key))
	return held, recorder.hints
}
