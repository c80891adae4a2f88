package comparison

import (
	"context"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

func TestSMBClientSavesAndReconnects(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("Samba needs root")
	}
	_, err := bench.Run(t.Context(), "test", smbClientScenario{t}, bench.Options{Executable: "unused", ScratchDirectory: t.TempDir(), Progress: t.Output()})
	require.NoError(t, err)
}

type smbClientScenario struct{ t *testing.T }

func (s smbClientScenario) Run(ctx context.Context, e *bench.Environment) error {
	t := s.t
	systems, err := startCentralSamba(ctx, e)
	require.NoError(t, err)
	first := systems[0].first.(*workload.SMBClient)
	o, d := &workload.Office{Name: "office0", SMB: first.Server, BitsPerSecond: 1}, workload.NewDocument(1, "a/b.dwg", (workload.ReadAheadCount+2)*workload.BlockBytes)
	require.NoError(t, d.CopyIn(first))

	for _, kind := range []workload.SaveKind{workload.SaveInPlace, workload.SaveInserted, workload.SaveReplaced} {
		_, err := d.Edit(o, kind)
		require.NoError(t, err)
		require.NoError(t, first.Connection.Close())
	}
	session, result, err := d.OpenForEditing(o)
	require.NoError(t, err)
	require.Equal(t, 3, result.Version)
	require.ErrorIs(t, o.GetClient(1).Remove(d.Path), syscall.EACCES, "a sharing violation is a refusal")
	return session.Close()
}
