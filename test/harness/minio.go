package harness

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// StartMinIO starts an S3 server with one bucket, and returns the bucket's location and the server's process.
func StartMinIO(t testing.TB) (location string, process *os.Process) {
	t.Helper()
	program, err := exec.LookPath("minio")
	if err != nil {
		program, err = exec.LookPath(filepath.Join(FindModuleRoot(), ".tools", "bin", "minio"))
	}
	if err != nil {
		t.Skip("minio is missing; scripts/install-test-tools.sh installs it")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address, directory := listener.Addr().String(), t.TempDir()
	credentialsPath := filepath.Join(directory, "credentials.toml")
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "data", "bucket"), 0o755))
	require.NoError(t, os.WriteFile(credentialsPath, []byte("access_key_id = 'test-user'\nsecret_access_key = 'test-password'\n"), 0o600))
	server := exec.Command(program, "server", "--quiet", "--address", address, "--certs-dir", directory, filepath.Join(directory, "data"))
	server.Env = []string{"HOME=" + directory, "MINIO_ROOT_USER=test-user", "MINIO_ROOT_PASSWORD=test-password", "MINIO_UPDATE=off", "MINIO_BROWSER=off"}
	require.NoError(t, listener.Close())
	exited := startChild(t, server, syscall.SIGKILL)
	t.Cleanup(func() {
		_ = server.Process.Kill() // fails only if it has ended
		<-exited
	})
	WaitUntil(t, "MinIO serves", func() bool {
		response, err := http.Get("http://" + address + "/minio/health/cluster")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	return fmt.Sprintf("s3://bucket/prefix?endpoint=http://%s&credentials_file=%s", address, credentialsPath), server.Process
}
