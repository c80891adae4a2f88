package peak

import (
	"bytes"
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/bench/report"
)

func TestCauseTableCountsTheSlowestPercentByLabel(t *testing.T) {
	var operations []operation
	for index := 200; index > 0; index-- {
		duration := time.Duration(index) * millisecond
		operations = append(operations, operation{duration, []time.Duration{duration}, "office0", []string{[]string{"even", "odd"}[index%2]}})
	}
	output, text := report.New("test"), &bytes.Buffer{}
	addCauseTable(output, "title", []string{"part"}, operations)
	require.NoError(t, output.WriteJSON(text))
	var decoded struct{ Tables []report.Table }
	require.NoError(t, json.Unmarshal(text.Bytes(), &decoded))
	expected := [][]report.Number{{21, 101, 111, 21, 101}, {200, 100, 198, 2, 199.5}, {100, 100, 198, 1, 200}, {100, 99, 197, 1, 199}, {200, 100, 198, 2, 199.5}}
	require.Len(t, decoded.Tables[0].Rows, len(expected))
	for index, row := range decoded.Tables[0].Rows {
		for column, value := range row.Values {
			require.InDelta(t, float64(expected[index][column]), float64(value), 1e-6, row.Name)
		}
	}
}
