package registry_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	"leasefs/api"
	"leasefs/internal/hub/registry"
	"leasefs/internal/hub/registry/registrytest"
	"leasefs/internal/storage/kv/memkv"
)

// TestScenarios runs files whose commands are office names, each with a RegistryRequest in text format.
func TestScenarios(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		store := memkv.New(nil)
		datadriven.RunTest(t, path, func(t *testing.T, data *datadriven.TestData) string {
			request := &api.RegistryRequest{}
			require.NoError(t, prototext.Unmarshal([]byte(data.Input), request))
			if list := request.GetList(); list != nil {
				return formatResponse(registry.ListRecords(store, data.Cmd, list))
			}
			return formatResponse(registrytest.Apply(store, registry.EncodeCommand(data.Cmd, request)))
		})
	})
}

func formatResponse(response *api.RegistryResponse) string {
	if response == nil {
		return "out of order"
	}
	text := fmt.Sprintf("accepted=%t", response.GetIsAccepted())
	if entry := response.GetEntry(); entry != nil {
		floor := entry.GetFloor()
		text += fmt.Sprintf(" epoch=%d holder=%s revision=%d floor=%d.%d.%d drained=%t", entry.GetEpoch(), entry.GetHolder(),
			entry.GetRevision(), floor.GetEpoch(), floor.GetRound(), floor.GetPosition(), entry.GetIsDrained())
	}
	for _, record := range response.GetRecords() {
		text += fmt.Sprintf(" %s=%s", record.GetKey(), record.GetValue())
	}
	return text
}

func TestServeRejectsInvalidRequests(t *testing.T) {
	for text, expected := range map[string]string{
		``:                                   "no body",
		`claim {machine: "a"}`:               "claim ID 0",
		`update {epoch: 2 floor {epoch: 1}}`: "floor of epoch 1",
		`update {epoch: 1 floor {epoch: 1} is_paired: true is_drained: true}`: "both paired and drained",
		`list {cursor: "` + strings.Repeat("x", 17<<20) + `"}`:                "exceeds the limit",
	} {
		request := &api.RegistryRequest{}
		require.NoError(t, prototext.Unmarshal([]byte(text), request))
		_, err := registry.NewServer(nil).Serve(nil, "leeds", request, time.Second)
		require.ErrorContains(t, err, expected)
	}
}
