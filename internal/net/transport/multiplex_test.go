package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func FuzzResponsesAreSplitAndReassembled(f *testing.F) {
	f.Add(uint16(0), uint16(1))
	f.Add(uint16(maxPartBytes), uint16(maxPartBytes+1))
	f.Add(uint16(3*maxPartBytes), uint16(65535))
	f.Fuzz(func(t *testing.T, firstBytes, secondBytes uint16) {
		client, responses, payloads := newMultiplexClient(), newBatchQueue(), map[*pendingCall][]byte{}
		for index, byteCount := range []uint16{firstBytes, secondBytes} {
			call := &pendingCall{result: make(chan error, 1)}
			id, err := client.addCall(call)
			require.NoError(t, err)
			payloads[call] = bytes.Repeat([]byte{byte(index), 2, 3}, int(byteCount))[:byteCount]
			responses.push(&api.CallPart{Id: id, Payload: bytes.Clone(payloads[call])})
		}
		for batch := responses.takeBatch(); len(batch.Parts) > 0; batch = responses.takeBatch() {
			client.deliverParts(batch.Parts...)
		}
		require.Empty(t, client.calls)
		for call, expected := range payloads {
			require.NoError(t, <-call.result)
			require.True(t, bytes.Equal(expected, call.payload))
		}
	})
}

func TestSmallResponseOvertakesLargeOne(t *testing.T) {
	queue, small := newBatchQueue(), &api.CallPart{Id: 2}
	queue.push(&api.CallPart{Id: 1, Payload: make([]byte, 1<<20)})
	queue.push(small)
	require.Contains(t, queue.takeBatch().Parts, small)
}
