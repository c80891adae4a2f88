package node

import (
	"fmt"
	"path/filepath"

	"leasefs/internal/admin/enroll"
)

// checkDeployment binds the data directory to the deployment that the node has joined, once that is known. Its catalog,
// chunk references or Raft log would be taken for those of another deployment that has a node of the same name.
func (p *process) checkDeployment() error {
	joined, err := enroll.ReadDeploymentID(p.config.CredentialsDirectory)
	if err != nil || joined == "" {
		return err
	}
	bound, err := p.bindDataDirectory(enroll.DeploymentFile, joined)
	if err == nil && bound != joined {
		err = fmt.Errorf("data directory %s is of deployment %s, but the credentials in %s are of deployment %s; "+
			"if the credentials are damaged, keep the data and run 'leasefs join' with a new token; "+
			"if the node has joined a deployment with another bucket key, empty the data directory or restore the former credentials",
			filepath.Clean(p.config.DataDirectory), bound, p.config.CredentialsDirectory, joined)
	}
	return err
}
