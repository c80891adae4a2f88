package central

import (
	"fmt"
	"maps"
	"slices"

	"leasefs/internal/admin/enroll"
	"leasefs/internal/hub/blob"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
	"leasefs/internal/node/config"
	"leasefs/internal/storage/bucket"
)

// Dial connects with a hub node's configuration, whose authority key signs a certificate that stays in memory.
func Dial(hubConfig *config.Hub) (store *Store, closeStore func(), err error) {
	authority, err := pki.LoadAuthority(hubConfig.CredentialsDirectory)
	if err != nil {
		return nil, nil, fmt.Errorf("read the hub node's credentials: %w", err)
	}
	credentials, err := authority.Issue(pki.NewIdentity(Office, hubConfig.Name))
	if err != nil {
		return nil, nil, err
	}
	objects, err := bucket.Open(hubConfig)
	if err != nil {
		return nil, nil, err
	}
	hubs, err := enroll.LoadHubs(hubConfig.CredentialsDirectory, hubConfig.Hubs)
	if err != nil {
		return nil, nil, err
	}
	conn := transport.Dial(transport.DialOptions{Credentials: credentials, Addresses: slices.Sorted(maps.Values(hubs.List().GetAddresses())), Peer: transport.AnyHub})
	return New(transport.NewControlCaller(conn), blob.NewLocal(objects)), conn.Close, nil
}
