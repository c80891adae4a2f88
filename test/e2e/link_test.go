package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/dev/editor"
	"leasefs/test/harness"
)

// With only the replies cut, the hub may apply a commit and renewals that the office never hears of.
func TestOneWayCutWithinTheTermCausesNoConflict(t *testing.T) {
	t.Parallel()
	for _, cut := range []devcluster.Cut{devcluster.CutUp, devcluster.CutDown} {
		t.Run(string(cut), func(t *testing.T) {
			f := startCluster(t, harness.Options{})
			f.createDocument("plan.dwg")
			document := f.open(0, "plan.dwg", editor.Excel, alice)
			f.CutPath(0, cut)
			f.save(document)
			harness.WaitUntil(t, "the office notices the cut", func() bool { return !f.Office(0).IsConnected })
			saved := f.save(document)
			require.NoError(t, document.Close())
			f.requireWriteProtection(1, "plan.dwg", bob)
			f.Heal(0)
			f.requireConverged("plan.dwg", f.edit(1, "plan.dwg", bob, saved))
		})
	}
}

func TestOneWayCutBeyondTheTermFreesTheFile(t *testing.T) {
	t.Parallel()
	for _, cut := range []devcluster.Cut{devcluster.CutUp, devcluster.CutDown} {
		t.Run(string(cut), func(t *testing.T) {
			f := startCluster(t, harness.Options{LeaseTerm: shortTerm})
			original := f.createDocument("plan.dwg")
			document := f.open(0, "plan.dwg", editor.InPlace, alice)
			f.CutPath(0, cut)
			latest := f.edit(1, "plan.dwg", bob, original)
			saved := f.save(document)
			require.NoError(t, document.Close())
			f.Heal(0)
			f.WaitCommitted()
			f.waitForContent(0, "plan.dwg", latest)
			copies := f.listCopies(1, ".")
			require.Len(t, copies, 1)
			f.requireContent(1, copies[0], saved)
		})
	}
}

func TestUploadResumesAcrossAFlappingLink(t *testing.T) {
	const size = 24 << 20
	f := startCluster(t, harness.Options{LinkRate: "50Mbit"})
	saved := f.writeFile(0, "model.rvt", size)
	for index, outage := range []time.Duration{300 * time.Millisecond, 6 * time.Second, time.Second} {
		harness.WaitUntil(t, "the upload progresses", func() bool { return f.Office(0).WANBytesUp > uint64(index+1)*size/4 })
		f.Cut(0)
		time.Sleep(outage)
		f.Send(devcluster.Request{Action: devcluster.ActionHeal, Target: "office0", Cut: devcluster.CutWAN, NoWait: true})
	}
	f.requireConverged("model.rvt", saved)
	require.Less(t, f.Office(0).WANBytesUp, uint64(size*7/4), "starting over after each cut would send 2.5 times the size")
}

func TestHandOffUnderPacketLoss(t *testing.T) {
	requireRoot(t)
	f := startCluster(t, harness.Options{RTT: 50 * time.Millisecond, LinkRate: "50Mbit"})
	f.createDocument("plan.dwg")
	document := f.open(0, "plan.dwg", editor.InPlace, alice)
	for _, office := range []string{"office0", "office1"} {
		f.Send(devcluster.Request{Action: devcluster.ActionLink, Target: office, Link: devcluster.LinkChange{Loss: new(0.02)}})
	}
	require.True(t, f.Office(0).UsesPackets)
	saved := generateContent(4 << 20)
	_, err := document.Save(saved)
	require.NoError(t, err)
	require.NoError(t, document.Close())
	f.Cut(0)
	time.Sleep(time.Second)
	f.Heal(0)
	f.requireConverged("plan.dwg", f.edit(1, "plan.dwg", bob, saved))
}

// The upload keeps the link busy for two terms. A lapse in the renewals would put the later saves on a branch.
func TestLeaseSurvivesASaturatedLossyLink(t *testing.T) {
	requireRoot(t)
	const term = 10 * time.Second
	f := startCluster(t, harness.Options{RTT: 250 * time.Millisecond, LinkRate: "10Mbit", LeaseTerm: term, Flags: []string{"--loss", "1%"}})
	saved := f.createDocument("plan.dwg")
	document := f.open(0, "plan.dwg", editor.InPlace, alice)
	f.writeFile(0, "model.rvt", 24<<20)
	for startTime := time.Now(); time.Since(startTime) < 2*term; time.Sleep(2 * time.Second) {
		saved = f.save(document)
		f.requireRefusal(1, "plan.dwg", bob)
	}
	f.requireConverged("plan.dwg", saved)
}
