package smb

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func TestLibreOfficeTakingTurnsMakesNoVisibleCopy(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	editors := []func(...string) string{startCalc(t), startCalc(t)}
	editors[0]("create", cluster.Path(0, sheet), "Calc MS Excel 2007 XML")
	editors[0]("close")
	for turn := 1; turn <= 5; turn++ {
		cluster.WaitCommitted()
		calc := editors[turn%2]
		require.Equal(t, "writable", calc("open", cluster.Path(turn%2, sheet)))
		for _, column := range []string{"A", "B"} {
			calc("set", fmt.Sprint(column, turn), "x")
			calc("save")
		}
		calc("close")
	}
	cluster.WaitCommitted()
	editors[0]("open", cluster.Path(0, sheet))
	require.Equal(t, "x|x|x|x|x", editors[0]("get", "B1", "B2", "B3", "B4", "B5"))
	editors[0]("close")
	require.Empty(t, getAccount(cluster, 0, "alice").connect(t).listConflictCopies(""))
}

func TestPlottingInTurnOverSMBMakesNoVisibleCopy(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, harness.Options{})
	for turn := range 6 {
		share := getAccount(cluster, turn%2, []string{"alice", "bob"}[turn%2]).connect(t)
		_, _ = share.Stat("sheet.pdf") // a program asks whether to overwrite the file
		require.NoError(t, share.WriteFile("sheet.pdf", fmt.Append(nil, "plot ", turn), 0o666))
		cluster.WaitCommitted()
		require.Empty(t, share.listConflictCopies(""))
	}
}
