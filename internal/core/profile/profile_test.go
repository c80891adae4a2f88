package profile

import (
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"leasefs/api"
)

func TestErrors(t *testing.T) {
	datadriven.RunTest(t, "testdata/errors", func(_ *testing.T, data *datadriven.TestData) string {
		path := "/etc/added.toml"
		if argument, isFound := data.Arg("path"); isFound {
			path = argument.Vals[0]
		}
		added, err := Read(path, strings.NewReader(data.Input))
		if err == nil && data.Cmd == "read-on-filer" {
			err = added.CheckIsAdvice()
		}
		if err != nil {
			return err.Error()
		}
		return "valid"
	})
}

func TestEachApplicationHasABuiltInProfile(t *testing.T) {
	var names []string
	for _, builtIn := range ListBuiltIn() {
		names = append(names, builtIn.Name())
		require.NotEmpty(t, builtIn.Description, builtIn.Name())
	}
	require.Equal(t, []string{
		"autocad", "editors", "gis", "indesign", "libreoffice", "microstation", "office", "revit", "sketchup", "solidworks", "sqlite",
	}, names)
}

const sampleText = `description = "Größe"
temporary = ["*.tmp"]
[timeouts]
hand_off = "500ms"
[[documents]]
extensions = [".3dm"]
owners = ["{name}.rhl"]
[[sets]]
primary = ".job"
members = [".pts"]
`

func TestTypedVariantsEqualTheCleanFile(t *testing.T) {
	read := func(text string) *Profile {
		added, err := Read("added.toml", strings.NewReader(text))
		require.NoError(t, err, "%q", text)
		added.file = nil
		return added
	}
	windowsText := strings.ReplaceAll(sampleText, "\n", " \r\n\r\n")
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(windowsText)
	require.NoError(t, err)
	upperCaseText := strings.NewReplacer(".3dm", ".3DM", "{name}.rhl", "{NAME}.RHL", ".pts", ".PTS", "owners", "Owners").Replace(sampleText)
	for _, text := range []string{"\ufeff" + windowsText, utf16Text, upperCaseText, strings.TrimSpace(sampleText)} {
		require.Equal(t, read(sampleText), read(text))
	}
	_, err = Read("added.toml", strings.NewReader("\ufeff"+strings.ReplaceAll(windowsText, ".3dm", "3dm")))
	require.ErrorContains(t, err, "added.toml:11: documents[0].extensions")
}

func TestOversizedProfileIsRefused(t *testing.T) {
	_, err := Read("added.toml", strings.NewReader(strings.Repeat("#\n", MaxBytes)))
	require.EqualError(t, err, "added.toml: exceeds the limit of 16384 bytes")
}

func TestReadStoredSkipsOnlyTheInvalidProfile(t *testing.T) {
	profiles, errs := ReadStored([]*api.StoredProfile{
		{Name: "a", Text: sampleText}, {Name: "b", Text: "later_key = 1"}, {Name: "c", Text: "[[sets]]\nprimary = '.cloud'\nmembers = ['.pts']"},
		{Name: "d", Text: "temporary = ['*.new']"},
	})
	require.Len(t, profiles, 2)
	require.Equal(t, []string{"a", "d"}, []string{profiles[0].Name(), profiles[1].Name()})
	require.Len(t, errs, 2)
	require.ErrorContains(t, errs["b"], `b.toml:1: unknown key "later_key"`)
	require.ErrorContains(t, errs["c"], `c.toml:3: sets[0].members: ".pts" overlaps ".pts" in sets[0].members of the profile "a"`)
}

func FuzzRead(f *testing.F) {
	f.Add(sampleText)
	for _, builtIn := range ListBuiltIn() {
		f.Add(builtIn.Text())
	}
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := Read("added.toml", strings.NewReader(text)); err != nil {
			require.ErrorContains(t, err, "added.toml")
		}
	})
}
