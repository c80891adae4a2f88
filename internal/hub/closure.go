package hub

import (
	"fmt"
	"strings"

	"leasefs/api"
)

// closureVersion is the first control version with CloseOffice.
const closureVersion = 4

// CheckNodesAreUpgraded returns an error if a hub node may be unable to apply the log entry of CloseOffice, which would stop it.
func (n *Node) CheckNodesAreUpgraded() error {
	if nodes := n.host.ListNodesBelowVersion(closureVersion); len(nodes) > 0 {
		return fmt.Errorf("these hub nodes run an older version or have not answered: %s; upgrade or start them first", strings.Join(nodes, ", "))
	}
	return nil
}

// CheckOfficeIsDrained returns an error if office holds a lease, and so may have uncommitted saves.
func (n *Node) CheckOfficeIsDrained(office string) error {
	return n.callGroups(n.config.ShardCount, &api.ForwardRequest{
		Requester: &api.Requester{Office: office}, Body: &api.ForwardRequest_CheckDrained{CheckDrained: true},
	})
}

// CloseOffice makes the shards forget an office whose filers are revoked. It returns once the archive has that.
func (n *Node) CloseOffice(office string) error {
	return n.callGroups(n.config.ShardCount, &api.ForwardRequest{
		Requester: &api.Requester{Office: office, ControlVersion: closureVersion}, Body: &api.ForwardRequest_CloseOffice{CloseOffice: true},
	})
}

// listOlderNodes is the parameter of shard.New. A node reports no version below closureVersion.
func (n *Node) listOlderNodes(controlVersion uint32) []string {
	if controlVersion < closureVersion {
		return nil
	}
	return n.host.ListLivePeersBelowVersion(controlVersion)
}
