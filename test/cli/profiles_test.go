package cli

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

const surveyProfile = "description = 'Survey jobs'\n[[sets]]\nprimary = '.job'\nmembers = ['.pts']\n"

func TestProfileOfTheHubReachesEveryFilerAndOutlastsAnOutage(t *testing.T) {
	c, s := startWithJob(t)
	directory := t.TempDir()
	writeProfile := func(name, text string) string {
		writeFile(t, filepath.Join(directory, name), text)
		return filepath.Join(directory, name)
	}
	formatConfigFlag := func(node string) string { return "--config=" + c.Node(node).Config }
	office := formatConfigFlag(c.Office(0).Primary)
	// isSetLocked reports whether an open member in office 1 keeps another member from office 0.
	isSetLocked := func(stem string) bool {
		open := openForWriting(t, c.Path(1, stem+".pts"))
		defer open.Close()
		other, err := os.OpenFile(c.Path(0, stem+".job"), os.O_WRONLY, 0)
		return err != nil || other.Close() != nil
	}
	for _, name := range []string{"job/dale.job", "job/dale.pts", "job/hill.job", "job/hill.pts"} {
		writeFile(t, c.Path(1, name), name)
	}
	c.WaitCommitted()
	require.False(t, isSetLocked("job/dale"))

	survey := writeProfile("Survey.toml", "\ufeff"+surveyProfile)
	require.Contains(t, s.run("profiles", "check", survey), "add it at the hub")
	s.requireFailure("typo.toml:2: unknown key", "profiles", "add", writeProfile("typo.toml", "\r\nowner = []"), office)
	s.run("profiles", "add", survey, office)
	s.run("profiles", "add", survey, office)
	require.True(t, isSetLocked("job/hill"))
	s.requireFailure(`cloud.toml:3: sets[0].members: ".pts" overlaps`, "profiles", "add",
		writeProfile("cloud.toml", "[[sets]]\nprimary = '.las'\nmembers = ['.pts']"), office)
	changedText := "temporary = ['*.part']\n" + surveyProfile
	s.requireFailure("--replace", "profiles", "add", writeProfile("Survey.toml", changedText), office)
	s.run("profiles", "add", survey, "--replace", office)

	filers := []string{c.Office(1).Standby, c.Office(1).Primary}
	for _, node := range filers {
		require.Equal(t, changedText, s.run("profiles", "show", "survey", formatConfigFlag(node)))
	}
	c.Cut(1)
	for _, node := range filers {
		c.Kill(node)
		c.StartNode(node)
		c.WaitPaired(1)
	}
	c.WaitServing(1)
	listed := runJSON[admin.ProfilesResponse](s, "profiles", "list", formatConfigFlag(c.Office(1).Primary))
	require.NotEmpty(t, listed.HubError)
	require.True(t, slices.ContainsFunc(listed.Profiles, func(stored admin.Profile) bool { return stored.Text == changedText && stored.Error == "" }))
	c.Heal(1)

	s.requireFailure(`no profile named "gis"`, "profiles", "remove", "gis", office)
	s.run("profiles", "remove", "survey", office)
	harness.WaitUntil(t, "the removal arrives", func() bool { return !isSetLocked("job/hill") })
}
