package vfs_test

import (
	"testing"

	"leasefs/internal/testing/edgetest"
)

// TestScenarios runs the cases that involve several components, and use only the calls of applications.
func TestScenarios(t *testing.T) {
	t.Parallel()
	edgetest.RunScenarios(t)
}
