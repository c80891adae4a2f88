package editor_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/dev/editor"
	"leasefs/internal/dev/editor/program"
)

const documentName = "plan.dwg"

func createDocument(t *testing.T) (path string) {
	path = filepath.Join(t.TempDir(), documentName)
	require.NoError(t, os.WriteFile(path, []byte("the first version"), 0o666))
	return path
}

func TestEveryStyleSavesAndLeavesNoTemporaryFile(t *testing.T) {
	for _, style := range append([]editor.Style{
		program.SolidWorks, program.Word, program.Word97, program.Handleless, program.Notepad, program.Vim,
	}, editor.LockingStyles...) {
		t.Run(string(style), func(t *testing.T) {
			path := createDocument(t)
			document, err := editor.Open(path, style, 0)
			require.NoError(t, err)
			for _, expected := range []string{"short", "a version that is longer"} {
				isAcknowledged, err := document.Save([]byte(expected))
				require.NoError(t, err)
				require.True(t, isAcknowledged)
				actual, err := os.ReadFile(path)
				require.NoError(t, err)
				require.Equal(t, expected, string(actual))
			}
			require.NoError(t, document.Close())
			entries, err := os.ReadDir(filepath.Dir(path))
			require.NoError(t, err)
			for _, entry := range entries {
				require.Contains(t, []string{documentName, "plan.bak"}, entry.Name())
			}
		})
	}
}

func TestRefusedRenameIsNoRemoval(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("saving as another user needs root")
	}
	for mode, isAllowed := range map[os.FileMode]bool{0o777: true, 0o777 | os.ModeSticky: false} {
		path := createDocument(t)
		directory := filepath.Dir(path)
		require.NoError(t, errors.Join(os.Chmod(path, 0o666), os.Chmod(directory, mode), os.Chmod(filepath.Dir(directory), 0o755)))
		document, err := editor.Open(path, program.AutoCAD, 1234)
		require.NoError(t, err)
		isAcknowledged, _ := document.Save([]byte("the second version"))
		require.Equal(t, isAllowed, isAcknowledged)
		require.Equal(t, isAllowed, document.MayBeRemoved())
		require.NoError(t, document.Close())
	}
}

// localHost runs an uncooperative editor on a local directory, and becomes a new client at random calls.
type localHost struct {
	*testing.T
	path      string
	random    *rand.Rand
	client    *editor.Directory
	saveCount int
}

func (h *localHost) Connect(bool) program.Connection {
	return &localHost{T: h.T, path: h.path, random: h.random}
}
func (*localHost) IsRemote() bool                 { return true }
func (*localHost) Close()                         {}
func (*localHost) Sleep(time.Duration)            {}
func (*localHost) Stall()                         {}
func (*localHost) IsRunning() bool                { return true }
func (*localHost) RunExclusively(function func()) { function() }
func (*localHost) Load([]byte) bool               { return true }

func (h *localHost) Run(function func(program.Client) error) error {
	if h.client == nil || h.random.IntN(20) == 0 {
		client, err := editor.OpenDirectory(filepath.Dir(h.path))
		require.NoError(h, err)
		h.Cleanup(func() { require.NoError(h, client.Close()) })
		h.client = client
	}
	return function(h.client)
}

func (h *localHost) Save(write func(data []byte, acknowledge func(known []byte)) error) {
	expected := fmt.Sprint("version ", h.random.Uint32())
	err := write([]byte(expected), func([]byte) {
		h.saveCount++
		actual, err := os.ReadFile(h.path)
		require.NoError(h, err)
		require.Equal(h, expected, string(actual))
	})
	if err != nil {
		require.ErrorIs(h, err, program.ErrDisconnected)
	}
}

func TestEachSaveThatAnUncooperativeEditorReportsIsInTheDocument(t *testing.T) {
	saveCount := 0
	for seed := range uint64(40) {
		host := &localHost{T: t, path: createDocument(t), random: rand.New(rand.NewPCG(seed, 0))}
		program.RunUncooperativeEditor(host, documentName, host.random)
		saveCount += host.saveCount
	}
	require.Greater(t, saveCount, 50)
}
