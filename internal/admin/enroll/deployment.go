package enroll

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"leasefs/internal/net/pki"
	"leasefs/internal/storage/bucket"
)

// DeploymentFile holds a bucket.Key's deployment ID, in a data directory or a filer's credentials directory.
const DeploymentFile = "deployment-id"

// ReadDeploymentID returns the deployment of a credentials directory, or "" if a filer has not learned it yet.
func ReadDeploymentID(credentialsDirectory string) (string, error) {
	key, err := bucket.LoadKey(credentialsDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return readDeploymentFile(credentialsDirectory)
	} else if err != nil {
		return "", err
	}
	return key.DeriveDeploymentID(), nil
}

// readDeploymentFile returns "" if directory has no DeploymentFile.
func readDeploymentFile(directory string) (string, error) {
	text, err := os.ReadFile(filepath.Join(directory, DeploymentFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	return strings.TrimSpace(string(text)), nil
}

// saveDeploymentID records in a filer's credentials directory what an authenticated hub node has said.
func saveDeploymentID(credentialsDirectory, id string) error {
	if id == "" {
		return nil
	}
	if boundID, err := readDeploymentFile(credentialsDirectory); err != nil || boundID == id {
		return err
	}
	return pki.WritePrivateFile(filepath.Join(credentialsDirectory, DeploymentFile), []byte(id+"\n"))
}
