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

// deploymentCopyFile reveals damage to a filer's DeploymentFile. Earlier releases wrote none.
const deploymentCopyFile = DeploymentFile + ".copy"

// ReadDeploymentID returns the deployment of a credentials directory, or "" if a filer has not learned it yet,
// or has to learn it again because its record is damaged.
func ReadDeploymentID(credentialsDirectory string) (string, error) {
	key, err := bucket.LoadKey(credentialsDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return readLearnedDeploymentID(credentialsDirectory)
	} else if err != nil {
		return "", err
	}
	return key.DeriveDeploymentID(), nil
}

// readLearnedDeploymentID returns "" if DeploymentFile is absent or differs from its copy.
func readLearnedDeploymentID(credentialsDirectory string) (string, error) {
	id, err := readDeploymentFile(filepath.Join(credentialsDirectory, DeploymentFile))
	copiedID, copyErr := readDeploymentFile(filepath.Join(credentialsDirectory, deploymentCopyFile))
	if err = errors.Join(err, copyErr); err != nil || copiedID != "" && copiedID != id {
		return "", err
	}
	return id, nil
}

// readDeploymentFile returns "" if path does not exist.
func readDeploymentFile(path string) (string, error) {
	text, err := os.ReadFile(path)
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
	for _, name := range []string{deploymentCopyFile, DeploymentFile} {
		path := filepath.Join(credentialsDirectory, name)
		storedID, err := readDeploymentFile(path)
		if err == nil && storedID != id {
			err = pki.WritePrivateFile(path, []byte(id+"\n"))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
