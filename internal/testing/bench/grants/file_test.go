package grants

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
	"leasefs/internal/testing/bench/report"
)

func TestGrantFileDetectsWrongGrants(t *testing.T) {
	file, first, second := &grantFile{key: &api.Key{Name: "plan.dwg"}}, &grantOffice{}, &grantOffice{}
	newGrant := func(fence uint64, versionID string) *api.Grant {
		return &api.Grant{Key: file.key, Fence: fence, Entry: &api.Entry{VersionId: versionID}}
	}
	require.NoError(t, file.acceptGrant(first, newGrant(5, "")))
	file.startVersion("v1")
	requireViolation(t, report.ViolationDoubleGrant, file.acceptGrant(second, newGrant(6, "v1")))

	require.True(t, file.acceptRecall(first, 4))
	require.Same(t, first, file.getHolder(), "the recall of an earlier fence releases nothing")
	require.True(t, file.acceptRecall(first, 5))
	requireViolation(t, report.ViolationDoubleGrant, file.acceptGrant(second, newGrant(5, "v1")))
	requireViolation(t, report.ViolationStaleOpen, file.acceptGrant(second, newGrant(6, "")))
	require.NoError(t, file.acceptGrant(second, newGrant(6, "v1")))
}

func requireViolation(t *testing.T, expectedKind string, err error) {
	v, ok := errors.AsType[*report.Violation](err)
	require.True(t, ok, "error: %v", err)
	require.Equal(t, expectedKind, v.Kind)
}
