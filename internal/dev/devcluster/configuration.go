package devcluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"leasefs/internal/net/pki"
	"leasefs/internal/node/config"
	"leasefs/internal/storage/bucket"
)

// The share of a cluster with SMB, and the UID of its first user.
const (
	SMBShareName = "projects"
	FirstSMBUID  = 61001
)

// SMBUserNames are the first users of the share. All users have consecutive UIDs and the same password.
var SMBUserNames = []string{"alice", "bob"}

// listSMBUsers returns SMBUserNames, followed by user2, user3 and so on.
func (o *Options) listSMBUsers() []string {
	names := slices.Clone(SMBUserNames)
	for len(names) < o.SMBUserCount {
		names = append(names, "user"+strconv.Itoa(len(names)))
	}
	return names
}

// CreateAuthority creates the keys of the cluster in directory unless they exist, and returns the
// subdirectory that holds them.
func CreateAuthority(directory string) (string, error) {
	_, _, err := layout(directory).loadOrCreateKeys()
	return layout(directory).authorityPath(), err
}

func (l layout) loadOrCreateKeys() (authority *pki.Authority, bucketKey bucket.Key, err error) {
	if authority, err = pki.LoadAuthority(l.authorityPath()); errors.Is(err, fs.ErrNotExist) {
		if authority, err = pki.NewAuthority(); err == nil {
			err = authority.Save(l.authorityPath())
		}
	}
	if err != nil {
		return nil, bucketKey, err
	}
	if bucketKey, err = bucket.LoadKey(l.authorityPath()); errors.Is(err, fs.ErrNotExist) {
		bucketKey = bucket.GenerateKey()
		err = bucketKey.Save(l.authorityPath())
	}
	return authority, bucketKey, err
}

// writeConfigurations writes the configuration and the certificate of every node. Addresses differ
// from one start of the cluster to the next.
func (c *Cluster) writeConfigurations() error {
	authority, bucketKey, err := c.layout.loadOrCreateKeys()
	if err != nil {
		return err
	}
	c.consolePassword = rand.Text()
	if err := os.WriteFile(c.layout.consolePasswordPath(), []byte(c.consolePassword), 0o600); err != nil {
		return err
	}
	if c.options.SMB {
		c.smbPassword = rand.Text()
		if err := os.WriteFile(c.layout.smbPasswordPath(), []byte(c.smbPassword), 0o600); err != nil {
			return err
		}
	}
	for index, hub := range c.hubs {
		hubAddresses := make(map[string]string)
		for peerIndex, peer := range c.hubs {
			hubAddresses[peer.name] = c.getPeerAddress(index, peerIndex).String()
		}
		err := hub.writeConfiguration(authority, &config.Hub{
			Node:        hub.describeNode(c.getHubAddress(index)),
			ObjectStore: cmp.Or(c.options.ObjectStore, c.layout.join("objects")),
			Region:      c.formatRegion(index),
			ShardCount:  c.options.ShardCount,
			LeaseTerm:   c.options.LeaseTerm,
			Hubs:        hubAddresses,

			HistoryRetention:   c.options.HistoryRetention,
			HistoryMinVersions: &c.options.HistoryMinVersions,
			CollectionInterval: c.options.CollectionInterval,
		})
		// A hub node renews certificates, so it holds the authority's key.
		if err := errors.Join(err, authority.Save(hub.getPath("credentials")), bucketKey.Save(hub.getPath("credentials"))); err != nil {
			return err
		}
	}
	for _, o := range c.offices {
		for index, machine := range o.machines {
			if err := machine.writeConfiguration(authority, o.describeEdge(index)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *office) describeEdge(machineIndex int) *config.Edge {
	machine, options := o.machines[machineIndex], o.cluster.options
	listenAddress, _ := o.getFilerAddresses(machineIndex)
	_, partnerAddress := o.getFilerAddresses(1 - machineIndex)
	edge := &config.Edge{
		Node:           machine.describeNode(listenAddress),
		Office:         o.name,
		PartnerName:    o.machines[1-machineIndex].name,
		PartnerAddress: partnerAddress.String(),
		MountPoint:     machine.mountPoint,
		CacheSize:      options.CacheSize,
		Console:        &config.Console{Listen: o.getConsoleAddress(machineIndex).String(), PasswordFile: o.cluster.layout.consolePasswordPath()},
	}
	for index := range options.HubCount {
		edge.HubAddresses = append(edge.HubAddresses, o.getHubAddress((o.index+index)%options.HubCount).String())
	}
	if options.SMB {
		edge.SMB = &config.SMB{Listen: o.getSMBAddress(machineIndex).String(), Share: SMBShareName, AdmitUnixAccounts: true}
		for index, name := range options.listSMBUsers() {
			edge.SMB.Users = append(edge.SMB.Users, config.SMBUser{
				Name: name, UID: uint32(FirstSMBUID + index), PasswordFile: o.cluster.layout.smbPasswordPath(),
			})
		}
	}
	return edge
}

func (n *node) describeNode(listenAddress netip.AddrPort) config.Node {
	return config.Node{
		Name:                 n.name,
		Listen:               listenAddress.String(),
		DataDirectory:        n.getPath("data"),
		CredentialsDirectory: n.getPath("credentials"),
		AdminSocket:          n.getPath("admin.sock"),
		Profiling:            true,
	}
}

type nodeConfiguration interface {
	Identity() pki.Identity
	Save(path string) error
}

func (n *node) writeConfiguration(authority *pki.Authority, configuration nodeConfiguration) error {
	if err := makeSearchableDirectory(n.getPath("")); err != nil {
		return err
	}
	credentials, err := authority.Issue(configuration.Identity())
	if err != nil {
		return err
	}
	// The file is private from the start, because it can hold passwords.
	path := n.getPath("leasefs.toml")
	return errors.Join(credentials.Save(n.getPath("credentials")), os.WriteFile(path, nil, 0o600), configuration.Save(path))
}
