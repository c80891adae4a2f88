package kernelcompat_test

import (
	"testing"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/kernelcompat"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t,
		(*kernelcompat.Retries).ExpectRetry, (*kernelcompat.Retries).NoteRetry, (*kernelcompat.Retries).FinishRetry, (*kernelcompat.Retries).ExpectPathRetry,
		(*kernelcompat.Retries).NotePathRetry, (*kernelcompat.Retries).CheckReadOpen, (*kernelcompat.Retries).HasCheckedNode,
		edgetest.Commands{
			"expects-retry": func(retries *kernelcompat.Retries, key namespace.Key) bool {
				return retries.FindExpectedRetry(key) != nil
			},
			"expects-stale-read": func(retries *kernelcompat.Retries, op *call.Operation) bool { return retries.GetStaleRead(op) != nil },
		})
}
