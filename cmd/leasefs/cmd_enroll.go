package main

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"leasefs/internal/admin"
	"leasefs/internal/admin/enroll"
	"leasefs/internal/net/pki"
	"leasefs/internal/node/config"
	"leasefs/internal/storage/bucket"
)

const (
	defaultDataDirectory = "/var/lib/leasefs"
	defaultMountPoint    = "/srv/projects"
	defaultEdgeListen    = ":7401"
)

func init() {
	commandConstructors = append(commandConstructors, newTokenCommand, newJoinCommand, newRevokeCommand)
}

func addNodeFlags(command *cobra.Command, nodeConfig *config.Node) {
	command.Flags().StringVar(&nodeConfig.DataDirectory, "data-directory", defaultDataDirectory, "the `directory` of the node's data")
	command.Flags().StringVar(&nodeConfig.Listen, "listen", "", "the `address` to listen on (default: the port of a hub node's address, or "+defaultEdgeListen+")")
}

// completeHub makes the paths independent of the working directory and derives the port.
func completeHub(hub *config.Hub) (err error) {
	if _, port, err := net.SplitHostPort(hub.Hubs[hub.Name]); err == nil && hub.Listen == "" {
		hub.Listen = ":" + port
	}
	hub.DataDirectory, err = filepath.Abs(hub.DataDirectory)
	if err == nil && hub.ObjectStore != "" && !config.IsURL(hub.ObjectStore) {
		hub.ObjectStore, err = filepath.Abs(hub.ObjectStore)
	}
	return err
}

// createNode writes and checks a new configuration, then calls addCredentials. A failure leaves no configuration.
func createNode(configPath string, save func(path string) error, addCredentials func(*config.Node) error) error {
	if pathExists(configPath) {
		return fmt.Errorf("%s exists already", configPath)
	}
	if err := os.MkdirAll(filepath.Dir(configPath), 0o755); err != nil {
		return err
	}
	if err := save(configPath); err != nil {
		return err
	}
	nodeConfig, err := config.Load(configPath)
	if err == nil {
		err = addCredentials(nodeConfig)
	}
	if err != nil {
		os.Remove(configPath)
	}
	return err
}

func newHubInitCommand() *cobra.Command {
	hub := config.Hub{LeaseTerm: config.DefaultLeaseTerm}
	command := newNodeCommand("init", "Create a deployment: its certificate authority and its first hub node", func(command *cobra.Command, configPath string) error {
		if _, found := hub.Hubs[hub.Name]; !found {
			return fmt.Errorf("--hub gives no address for this node, %q", hub.Name)
		}
		if err := completeHub(&hub); err != nil {
			return err
		}
		if err := createNode(configPath, hub.Save, createAuthority); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Start this node, then run 'leasefs token create' for each other node.\n", configPath)
		fmt.Fprintf(command.OutOrStdout(), "Keep a copy of %s elsewhere: without it the object store cannot be read.\n",
			bucket.GetKeyPath(filepath.Join(filepath.Dir(configPath), "credentials")))
		return nil
	})
	addNodeFlags(command, &hub.Node)
	command.Flags().StringVar(&hub.Name, "name", "", "this node's `name`")
	command.Flags().StringToStringVar(&hub.Hubs, "hub", nil, "`NAME=HOST:PORT` of a hub node; repeat for every one, including this one")
	command.Flags().StringVar(&hub.ObjectStore, "object-store", "", "an s3:// `URL`, or a directory that all hub nodes share")
	command.Flags().Uint32Var(&hub.ShardCount, "shards", config.DefaultShardCount, "the `number` of shards, which cannot change later")
	command.Flags().Var(&hub.LeaseTerm, "lease-term", "how long an office can work without its link")
	for _, name := range []string{"name", "hub", "object-store"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func createAuthority(nodeConfig *config.Node) error {
	directory := nodeConfig.CredentialsDirectory
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; a new authority would lock out the nodes of the present one", directory)
	}
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	credentials, err := authority.Issue(pki.NewIdentity("", nodeConfig.Name))
	if err != nil {
		return err
	}
	return errors.Join(authority.Save(directory), credentials.Save(directory), bucket.GenerateKey().Save(directory))
}

// newIssuerCommand returns a command that asks a hub node about the node named by its argument.
func newIssuerCommand(use, description string, run func(*cobra.Command, *admin.Client, admin.NodeRequest) error) *cobra.Command {
	var office string
	command := newNodeCommand(use, description, func(command *cobra.Command, configPath string) error {
		hub, err := config.LoadHub(configPath)
		if err != nil {
			return err
		}
		return run(command, admin.NewClient(hub.AdminSocket), admin.NodeRequest{Office: office, Node: command.Flags().Arg(0)})
	})
	command.Args = cobra.ExactArgs(1)
	command.Flags().StringVar(&office, "office", "", "the filer's `office`; omit it for a hub node")
	return command
}

func newTokenCommand() *cobra.Command {
	var lifetime time.Duration
	create := newIssuerCommand("create NODE", "Print a single-use token that enrolls one node (root only, on a hub node)",
		func(command *cobra.Command, client *admin.Client, node admin.NodeRequest) error {
			response, err := admin.CreateToken.Call(command.Context(), client, admin.TokenRequest{NodeRequest: node, Lifetime: lifetime})
			if err != nil {
				return err
			}
			fmt.Fprintln(command.OutOrStdout(), response.Token)
			command.PrintErrf("Give this token to 'leasefs join' on %s before %s.\n", node.Node, admin.FormatTime(response.ExpiryTime))
			return nil
		})
	create.Flags().DurationVar(&lifetime, "lifetime", time.Hour, "how long the token is valid")
	return newGroupCommand("token", "Create join tokens", create)
}

func newRevokeCommand() *cobra.Command {
	return newIssuerCommand("revoke NODE", "Revoke a node's certificates and tokens (root only, on a hub node)",
		func(command *cobra.Command, client *admin.Client, node admin.NodeRequest) error {
			response, err := admin.Revoke.Call(command.Context(), client, node)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Revoked %s.\n", pki.NewIdentity(node.Office, node.Node))
			if len(response.UnreachableNodes) > 0 {
				fmt.Fprintf(command.OutOrStdout(), "Unreachable, and told on their return: %s.\n", strings.Join(response.UnreachableNodes, ", "))
			}
			return nil
		})
}

func newJoinCommand() *cobra.Command {
	edge := config.Edge{CacheSize: config.DefaultCacheSize}
	var partner string
	command := newNodeCommand("join", "Enroll this machine with a token read from standard input", func(command *cobra.Command, configPath string) error {
		text, err := readInputText(command, 2*enroll.MaxTokenBytes)
		if err != nil {
			return fmt.Errorf("read token: %w", err)
		}
		token, err := enroll.ParseToken(string(text))
		if err != nil {
			return err
		}
		if pathExists(configPath) {
			err = rejoin(command, token, configPath)
		} else {
			err = join(command, token, configPath, edge, partner)
		}
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Enrolled %s. Its configuration is %s.\n", token.Identity(), configPath)
		}
		return err
	})
	command.Long = command.Short + ".\nIt writes the configuration, or keeps an existing one and replaces only the credentials."
	addNodeFlags(command, &edge.Node)
	command.Flags().StringVar(&partner, "partner", "", "`NAME=HOST:PORT` of the office's other filer")
	command.Flags().StringVar(&edge.MountPoint, "mount-point", defaultMountPoint, "the `directory` at which a filer mounts the share")
	command.Flags().Var(&edge.CacheSize, "cache-size", "the limit of a filer's cache")
	return command
}

func join(command *cobra.Command, token *enroll.Token, configPath string, edge config.Edge, partner string) (err error) {
	redeem := func(nodeConfig *config.Node) error {
		return token.Redeem(command.Context(), nodeConfig.CredentialsDirectory)
	}
	identity := token.Identity()
	edge.Name = identity.Node
	if identity.Role == pki.RoleHub {
		hub := config.Hub{
			Node: edge.Node, Hubs: token.GetHubs(), ObjectStore: token.GetObjectStore(),
			ShardCount: token.GetShardCount(), LeaseTerm: config.Duration(token.GetLeaseTerm()),
			HistoryRetention: config.Duration(token.GetHistoryRetention()), HistoryMinVersions: token.HistoryMinVersions,
			CollectionInterval: config.Duration(token.GetCollectionInterval()),
		}
		if err := completeHub(&hub); err != nil {
			return err
		}
		return createNode(configPath, hub.Save, redeem)
	}
	var isPartnerComplete bool
	if edge.PartnerName, edge.PartnerAddress, isPartnerComplete = strings.Cut(partner, "="); !isPartnerComplete {
		return fmt.Errorf("--partner is %q, and a filer needs NAME=HOST:PORT", partner)
	}
	edge.Office, edge.HubAddresses = identity.Office, slices.Sorted(maps.Values(token.GetHubs()))
	if edge.Listen == "" {
		edge.Listen = defaultEdgeListen
	}
	for _, path := range []*string{&edge.DataDirectory, &edge.MountPoint} {
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	return createNode(configPath, edge.Save, redeem)
}

func rejoin(command *cobra.Command, token *enroll.Token, configPath string) error {
	for _, name := range []string{"data-directory", "listen", "partner", "mount-point", "cache-size"} {
		if command.Flags().Changed(name) {
			return fmt.Errorf("--%s would have no effect, because %s exists already", name, configPath)
		}
	}
	nodeConfig, err := config.Load(configPath)
	if err != nil {
		return err
	}
	identity := pki.NewIdentity("", nodeConfig.Name)
	if nodeConfig.Role == pki.RoleEdge {
		edge, err := config.LoadEdge(configPath)
		if err != nil {
			return err
		}
		identity = edge.Identity()
	}
	if identity != token.Identity() {
		return fmt.Errorf("the token is for %s, but %s is for %s", token.Identity(), configPath, identity)
	}
	return token.Redeem(command.Context(), nodeConfig.CredentialsDirectory)
}
