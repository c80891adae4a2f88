// Package config reads and writes the TOML file of a node.
//
// Invariant: a configuration returned by a Load function is valid, has its defaults filled in and has
// only absolute paths. Every error names the file, and the line if the key is present.
package config

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/profile"
	"leasefs/internal/net/pki"
	"leasefs/internal/storage/objectstore"
)

// DefaultPath is the configuration of an installed node.
const DefaultPath = "/etc/leasefs/leasefs.toml"

// Defaults and limits.
const (
	DefaultShardCount         = 16
	DefaultLeaseTerm          = Duration(30 * time.Minute)
	DefaultHistoryRetention   = Duration(30 * 24 * time.Hour)
	DefaultHistoryMinVersions = 5
	DefaultCollectionInterval = Duration(7 * 24 * time.Hour)
	DefaultCacheSize          = Size(10 << 30)
	DefaultLinkRate           = Rate(50_000_000)

	MaxShardCount = 1024
	MaxHubCount   = 9
	MinLeaseTerm  = Duration(time.Second)
	MaxLeaseTerm  = Duration(7 * 24 * time.Hour)
	MaxRetention  = Duration(100 * 365 * 24 * time.Hour)
	MinCacheSize  = Size(16 << 20)
	MinLinkRate   = Rate(100_000)
)

// Node holds the keys of both roles. Save leaves out zero values, which then take their defaults.
type Node struct {
	Role                 pki.Role   `toml:"role" comment:"Check changes with: leasefs config check"` // set by Save
	Name                 string     `toml:"name" comment:"Must match the node's certificate."`
	Listen               string     `toml:"listen" comment:"Other nodes connect here."`
	DataDirectory        string     `toml:"data_directory" comment:"On a local disk."`
	CredentialsDirectory string     `toml:"credentials_directory,omitempty"` // default: "credentials" beside the file
	AdminSocket          string     `toml:"admin_socket,omitempty"`          // default: "admin.sock" in DataDirectory
	MetricsListen        string     `toml:"metrics_listen,omitempty"`        // default: no metrics port
	LogLevel             slog.Level `toml:"log_level,omitempty"`
	Profiling            bool       `toml:"profiling,omitempty"` // serve /debug/pprof on AdminSocket
}

// Hub is the configuration of `leasefs hub`.
type Hub struct {
	Node
	ObjectStore        string            `toml:"object_store" comment:"A directory that all hub nodes share, or an s3:// URL."`
	Region             string            `toml:"region,omitempty" comment:"If the hub spans several regions: the name of this node's."`
	ShardCount         uint32            `toml:"shard_count,omitempty" comment:"The same on every hub node. It cannot change later."`
	LeaseTerm          Duration          `toml:"lease_term,omitempty" comment:"An office works this long without its link."`
	HistoryRetention   Duration          `toml:"history_retention,omitempty" comment:"A replaced or deleted version can be restored this long."`
	HistoryMinVersions *uint32           `toml:"history_min_versions,omitempty"` // a pointer, because 0 is not the default
	CollectionInterval Duration          `toml:"collection_interval,omitempty"`
	Hubs               map[string]string `toml:"hubs,inline" comment:"Every hub node, including this one. Change it with: leasefs hub add, leasefs hub remove"`
}

// Edge is the configuration of `leasefs edge`. Listen is the address at which the partner reaches it.
type Edge struct {
	Node
	Office         string                `toml:"office"`
	PartnerName    string                `toml:"partner_name" comment:"The office's other filer."`
	PartnerAddress string                `toml:"partner_address"`
	HubAddresses   []string              `toml:"hub_addresses"`
	MountPoint     string                `toml:"mount_point" comment:"A dangling symlink while this machine does not serve."`
	CacheSize      Size                  `toml:"cache_size,omitempty" comment:"Uncommitted saves do not count."`
	SMB            *SMB                  `toml:"smb,omitempty"`        // nil: no SMB export
	Console        *Console              `toml:"console,omitempty"`    // nil: no web console
	Companions     *namepattern.Override `toml:"companions,omitempty"` // nil: those of the built-in profiles

	ProfilesDirectory string             `toml:"profiles_directory,omitempty"` // default: "profiles" beside the file, if it exists
	Profiles          []*profile.Profile `toml:"-"`                            // the files in ProfilesDirectory
}

// Identity returns what the node's certificate must say.
func (h *Hub) Identity() pki.Identity { return pki.Identity{Role: pki.RoleHub, Node: h.Name} }

// Identity returns what the node's certificate must say.
func (e *Edge) Identity() pki.Identity {
	return pki.Identity{Role: pki.RoleEdge, Office: e.Office, Node: e.Name}
}

// PartnerIdentity returns what the partner's certificate must say.
func (e *Edge) PartnerIdentity() pki.Identity {
	return pki.Identity{Role: pki.RoleEdge, Office: e.Office, Node: e.PartnerName}
}

// Save writes the configuration to path.
func (h Hub) Save(path string) error {
	h.Role = pki.RoleHub
	return writeFile(path, h)
}

// Save writes the configuration to path.
func (e Edge) Save(path string) error {
	e.Role = pki.RoleEdge
	return writeFile(path, e)
}

// LoadHub reads the configuration of a hub node.
func LoadHub(path string) (*Hub, error) {
	hub := &Hub{
		ShardCount: DefaultShardCount, LeaseTerm: DefaultLeaseTerm, HistoryRetention: DefaultHistoryRetention,
		HistoryMinVersions: new(uint32(DefaultHistoryMinVersions)), CollectionInterval: DefaultCollectionInterval,
	}
	source, err := decodeFile(path, pki.RoleHub, hub)
	if err != nil {
		return nil, err
	}
	hub.complete(source)
	source.Check("shard_count", checkRange(hub.ShardCount, 1, MaxShardCount))
	if hub.Region != "" {
		source.Check("region", pki.ValidateName(hub.Region))
	}
	source.Check("lease_term", checkRange(hub.LeaseTerm, MinLeaseTerm, MaxLeaseTerm))
	source.Check("history_retention", checkRange(hub.HistoryRetention, Duration(time.Second), MaxRetention))
	source.Check("collection_interval", checkRange(hub.CollectionInterval, Duration(time.Second), MaxRetention))
	if IsURL(hub.ObjectStore) {
		_, err := objectstore.ParseURL(hub.ObjectStore)
		source.Check("object_store", err)
	} else {
		source.resolvePath("object_store", &hub.ObjectStore)
	}
	if _, found := hub.Hubs[hub.Name]; !found {
		source.Check("hubs", fmt.Errorf("the table has no address for this node, %q", hub.Name))
	}
	checkHubs(hub.Hubs, source.Check)
	// A line below the header [hubs] belongs to that table.
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Hub]()) {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		for name := range hub.Hubs {
			if key != "" && strings.EqualFold(strings.ReplaceAll(name, "-", "_"), key) {
				source.Check("hubs."+name, fmt.Errorf("%q is a setting, not a hub node; move its line above [hubs]", key))
			}
		}
	}
	return hub, source.JoinErrors()
}

// CheckHubs checks the names and addresses of hub nodes.
func CheckHubs(addresses map[string]string) (firstErr error) {
	checkHubs(addresses, func(key string, err error) {
		if firstErr == nil && err != nil {
			firstErr = fmt.Errorf("%s: %w", key, err)
		}
	})
	return firstErr
}

func checkHubs(addresses map[string]string, check func(key string, err error)) {
	if len(addresses) > MaxHubCount {
		check("hubs", fmt.Errorf("%d hub nodes exceed the limit of %d", len(addresses), MaxHubCount))
	}
	namesByAddress := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(addresses)) {
		address := addresses[name]
		check("hubs."+name, pki.ValidateName(name))
		check("hubs."+name, checkAddress(address, true))
		if otherName, found := namesByAddress[address]; found {
			check("hubs."+name, fmt.Errorf("%q is also the address of %q", address, otherName))
		}
		namesByAddress[address] = name
	}
}

// LoadEdge reads the configuration of a filer.
func LoadEdge(path string) (*Edge, error) {
	edge := &Edge{CacheSize: DefaultCacheSize}
	source, err := decodeFile(path, pki.RoleEdge, edge)
	if err != nil {
		return nil, err
	}
	edge.complete(source)
	source.Check("office", pki.ValidateName(edge.Office))
	source.Check("partner_name", pki.ValidateName(edge.PartnerName))
	if edge.PartnerName != "" && edge.PartnerName == edge.Name {
		source.Check("partner_name", fmt.Errorf("%q is the name of this node", edge.Name))
	}
	source.Check("partner_address", checkAddress(edge.PartnerAddress, true))
	if count := len(edge.HubAddresses); count == 0 || count > MaxHubCount {
		source.Check("hub_addresses", fmt.Errorf("has %d addresses, expected 1 to %d", count, MaxHubCount))
	}
	for _, address := range edge.HubAddresses {
		source.Check("hub_addresses", checkAddress(address, true))
	}
	source.resolvePath("mount_point", &edge.MountPoint)
	for _, path := range []string{edge.DataDirectory, edge.CredentialsDirectory, edge.AdminSocket} {
		if relative, err := filepath.Rel(edge.MountPoint, path); err == nil && edge.MountPoint != "" && filepath.IsLocal(relative) {
			source.Check("mount_point", fmt.Errorf("a mount at %q would hide %q", edge.MountPoint, path))
		}
	}
	source.Check("cache_size", checkRange(edge.CacheSize, MinCacheSize, 1<<60))
	if edge.Companions != nil {
		source.Check("companions", edge.Companions.Validate())
	}
	if edge.Console != nil {
		edge.Console.complete(source)
	}
	if edge.SMB != nil {
		edge.SMB.complete(source)
	}
	profilesErr := edge.loadProfiles(source)
	return edge, errors.Join(source.JoinErrors(), profilesErr)
}

// Load reads a configuration of either role and returns its common keys.
func Load(path string) (*Node, error) {
	source, err := readSource(path)
	if err != nil {
		return nil, err
	}
	if source.role == pki.RoleHub {
		hub, err := LoadHub(path)
		if err != nil {
			return nil, err
		}
		return &hub.Node, nil
	}
	edge, err := LoadEdge(path)
	if err != nil {
		return nil, err
	}
	return &edge.Node, nil
}

// complete fills in the defaults and records the errors of the common keys.
func (n *Node) complete(source *source) {
	source.Check("name", pki.ValidateName(n.Name))
	source.Check("listen", checkAddress(n.Listen, false))
	if n.MetricsListen != "" {
		source.Check("metrics_listen", checkAddress(n.MetricsListen, false))
	}
	source.resolvePath("data_directory", &n.DataDirectory)
	if n.CredentialsDirectory == "" {
		n.CredentialsDirectory = "credentials"
	}
	source.resolvePath("credentials_directory", &n.CredentialsDirectory)
	if n.AdminSocket == "" {
		n.AdminSocket = filepath.Join(n.DataDirectory, "admin.sock")
	}
	source.resolvePath("admin_socket", &n.AdminSocket)
}
