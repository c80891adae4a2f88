package smb

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// protectionOptions make smbclient a client with each kind of protection.
var protectionOptions = map[string][]string{
	"HMAC": {"--max-protocol=SMB2_10"},
	"CMAC": {"--option=client smb encrypt=off", "--option=client smb3 signing algorithms=AES-128-CMAC"},
	"CCM":  {"--max-protocol=SMB3_02"},
	"GCM":  {},
}

func downloadFile(t testing.TB, config Config, options []string, destination string) {
	arguments := append([]string{"--user", "alice%" + testPassword, "--command", "get data " + destination}, options...)
	output, err := makeClient(t.Context(), config, arguments...).CombinedOutput()
	require.NoError(t, err, "%s: %s", options, output)
}

func TestClientsAreAdmittedWithAndWithoutEncryption(t *testing.T) {
	config := makeTestConfig(t)
	startServer(t, config)
	require.NoError(t, os.WriteFile(filepath.Join(config.MountPoint, "data"), []byte("contents"), 0o644))
	for _, options := range protectionOptions {
		destination := filepath.Join(t.TempDir(), "copy")
		downloadFile(t, config, options, destination)
		actual, err := os.ReadFile(destination)
		require.NoError(t, err)
		require.Equal(t, "contents", string(actual))
	}
}

func BenchmarkProtection(b *testing.B) {
	const fileBytes = 500_000_000
	config := makeTestConfig(b)
	startServer(b, config)
	require.NoError(b, os.WriteFile(filepath.Join(config.MountPoint, "data"), make([]byte, fileBytes), 0o644))
	for name, options := range protectionOptions {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(fileBytes)
			for b.Loop() {
				downloadFile(b, config, options, os.DevNull)
			}
		})
	}
}
