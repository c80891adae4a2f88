package report

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReportCountsFailureAsInfinite(t *testing.T) {
	r := New("a<b")
	for index := range 999 {
		r.RecordOperation("", "latency", time.Duration(index+1)*time.Second, nil)
	}
	require.NoError(t, r.CheckViolations())
	r.RecordOperation("open", "latency", 0, &Violation{ViolationWrongRefusal, os.ErrPermission})
	require.EqualError(t, r.CheckViolations(), "wrong refusals: 1")

	var table, text, svg bytes.Buffer
	require.NoError(t, errors.Join(r.WriteTable(&table), r.WriteJSON(&text), r.WriteSVG(&svg)))
	require.Regexp(t, `latency +1000 +500000.0 +990000.0 +999000.0 +\+Inf`, table.String())
	var decoded struct{ Series []json.RawMessage }
	require.NoError(t, json.Unmarshal(text.Bytes(), &decoded))
	require.JSONEq(t, `{"name":"latency","count":1000,"p50_seconds":500,"p99_seconds":990,"p99_9_seconds":999,"max_seconds":null}`, string(decoded.Series[0]))
	require.NoError(t, xml.Unmarshal(svg.Bytes(), new(struct{})))
}
