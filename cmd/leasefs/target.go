package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"leasefs/internal/admin"
	"leasefs/internal/frontend/fuse"
	"leasefs/internal/net/pki"
	"leasefs/internal/node/config"
)

const (
	defaultClusterDirectory = ".leasefs-dev"
	defaultOffice           = "office0"
	// queryTimeout covers a few hub requests over a slow link.
	queryTimeout = time.Minute
)

// targetFlags select the node that a command asks.
type targetFlags struct {
	configPath, clusterDirectory, office string
}

func (f *targetFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.configPath, "config", "", "ask the node with this configuration `file`")
	command.Flags().StringVar(&f.clusterDirectory, "directory", "", "ask the local cluster in this `directory` (default "+defaultClusterDirectory+")")
	command.Flags().StringVar(&f.office, "office", "", "ask this `office` of the local cluster (default "+defaultOffice+")")
	command.MarkFlagsMutuallyExclusive("config", "directory")
	command.MarkFlagsMutuallyExclusive("config", "office")
}

func addPageFlags(command *cobra.Command, defaultLimit int) *admin.PageRequest {
	var page admin.PageRequest
	command.Flags().StringVar(&page.Filter, "filter", "", "list only the rows whose path, user or office contains this `text`")
	command.Flags().IntVar(&page.Limit, "limit", defaultLimit, "the `number` of rows")
	command.Flags().StringVar(&page.After, "after", "", "continue after the page that printed this `cursor`")
	return &page
}

func addVersionFlags(command *cobra.Command) *admin.VersionSelector {
	var selector admin.VersionSelector
	command.Flags().Uint64Var(&selector.Version, "version", 0, "a version `number` that 'leasefs history' lists")
	command.Flags().StringVar(&selector.VersionID, "version-id", "", "the `ID` of a version whose number is not unique")
	command.MarkFlagsMutuallyExclusive("version", "version-id")
	return &selector
}

// target is a node, and a path of its share.
type target struct {
	client    *admin.Client
	sharePath string
}

// query describes a command that calls one method of the admin API and prints the response.
type query[Request, Response any] struct {
	method admin.Method[Request, Response]
	// newRequest receives the share's path of the argument, or "" without one.
	newRequest func(sharePath string) (Request, error)
	print      func(*printer, *Response)
	// export, if set, may replace the call and its output.
	export func(*cobra.Command, *admin.Client, Request) (isExported bool, err error)
	// follow, if set, runs before the response is printed and may update it.
	follow func(context.Context, *admin.Client, *Response) error
	// check, if set, makes the command fail after it has printed the response.
	check       func(*Response) error
	isUnbounded bool // the method may run for longer than queryTimeout
}

// attach makes command run the query.
func (q query[Request, Response]) attach(command *cobra.Command) *cobra.Command {
	var flags targetFlags
	flags.register(command)
	isJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		target, err := flags.findTarget(arguments)
		if err != nil {
			return err
		}
		request, err := q.newRequest(target.sharePath)
		if err != nil {
			return err
		}
		if q.export != nil {
			if isExported, err := q.export(command, target.client, request); isExported {
				return err
			}
		}
		ctx := command.Context()
		if !q.isUnbounded {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, queryTimeout)
			defer cancel()
		}
		progressCtx, stopProgress := ctx, func() {}
		if q.isUnbounded {
			progressCtx, stopProgress = followProgress(ctx, target.client, command.ErrOrStderr())
		}
		response, err := q.method.Call(progressCtx, target.client, request)
		stopProgress()
		if err == nil && q.follow != nil {
			err = q.follow(ctx, target.client, response)
		}
		if err != nil {
			return err
		}
		if *isJSON {
			err = printJSON(command.OutOrStdout(), response)
		} else {
			err = printText(command.OutOrStdout(), func(output *printer) { q.print(output, response) })
		}
		if err != nil || q.check == nil {
			return err
		}
		return q.check(response)
	}
	return command
}

// findTarget takes a path inside a mount as that file, and any other as relative to the share's root.
func (f *targetFlags) findTarget(arguments []string) (target, error) {
	localPath := "."
	if len(arguments) > 0 {
		localPath = arguments[0]
	}
	socketPath, sharePath, err := findMount(localPath)
	if err != nil {
		return target{}, err
	}
	if len(arguments) == 0 {
		sharePath = ""
	} else if socketPath == "" {
		sharePath = localPath
		if cleanPath := filepath.Clean(localPath); cleanPath == ".." || strings.HasPrefix(cleanPath, "../") {
			return target{}, fmt.Errorf("%q is not inside a leasefs mount", localPath)
		}
	}
	if !utf8.ValidString(sharePath) {
		return target{}, fmt.Errorf("%q is not UTF-8", sharePath)
	}
	if socketPath == "" || f.configPath != "" || f.office != "" || f.clusterDirectory != "" && len(arguments) == 0 {
		if socketPath, err = f.findSocket(); err != nil {
			return target{}, err
		}
	}
	return target{client: admin.NewClient(socketPath), sharePath: sharePath}, nil
}

func (f *targetFlags) findSocket() (string, error) {
	isClusterSelected := f.clusterDirectory != "" || f.office != ""
	if f.configPath == "" && (isClusterSelected || pathExists(defaultClusterDirectory)) {
		return findClusterSocket(cmp.Or(f.clusterDirectory, defaultClusterDirectory), cmp.Or(f.office, defaultOffice))
	}
	if f.configPath == "" && !pathExists(config.DefaultPath) {
		return "", fmt.Errorf("no node found: the path is not inside a leasefs mount, and neither %s nor %s exists; give --directory or --config",
			defaultClusterDirectory, config.DefaultPath)
	}
	nodeConfig, err := config.Load(cmp.Or(f.configPath, config.DefaultPath))
	if err != nil {
		return "", err
	}
	return nodeConfig.AdminSocket, nil
}

func findClusterSocket(directory, office string) (string, error) {
	if err := pki.ValidateName(office); err != nil {
		return "", fmt.Errorf("--office: %w", err)
	}
	socketPath := readAdminSocket(filepath.Join(directory, "offices", office))
	if socketPath == "" {
		return "", fmt.Errorf("the local cluster in %s has no mounted office %q; see 'leasefs dev status'", directory, office)
	}
	return socketPath, nil
}

// findMount returns the admin socket of the mount that holds localPath, or "" if there is none.
// The path need not exist, and a symlink inside the mount is followed unless it is the last component.
func findMount(localPath string) (socketPath, sharePath string, err error) {
	// Not filepath.Abs, which would apply ".." to the symlinks in $PWD.
	if !filepath.IsAbs(localPath) {
		workingDirectory, err := unix.Getwd()
		if err != nil {
			return "", "", fmt.Errorf("read working directory: %w", err)
		}
		localPath = workingDirectory + "/" + localPath
	}
	directory, remainder := localPath, ""
	if info, err := os.Lstat(localPath); err == nil && info.Mode().Type() == fs.ModeSymlink {
		if parent, name := filepath.Split(localPath); readAdminSocket(parent) != "" {
			directory, remainder = parent, name
		}
	}
	for {
		resolved, err := filepath.EvalSymlinks(directory)
		if err == nil {
			return findMountRoot(filepath.Join(resolved, remainder))
		}
		if errors.Is(err, unix.ENOTCONN) {
			return "", "", fmt.Errorf("the filer of this mount has stopped: %w", err)
		}
		parent, name := filepath.Split(strings.TrimRight(directory, "/"))
		directory, remainder = parent, filepath.Join(name, remainder)
	}
}

func findMountRoot(resolvedPath string) (socketPath, sharePath string, err error) {
	root := "/"
	for name := range strings.SplitSeq(resolvedPath, "/") {
		root = filepath.Join(root, name)
		if socketPath = readAdminSocket(root); socketPath != "" {
			sharePath, err = filepath.Rel(root, resolvedPath)
			return socketPath, sharePath, err
		}
	}
	return "", "", nil
}

// readAdminSocket returns "" if directory is not in a leasefs mount.
func readAdminSocket(directory string) string {
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(directory, &fileSystem); err != nil || fileSystem.Type != unix.FUSE_SUPER_MAGIC {
		return ""
	}
	value := make([]byte, unix.PathMax)
	length, err := unix.Getxattr(directory, fuse.XattrAdminSocket, value)
	if err != nil {
		return ""
	}
	return string(value[:length])
}

func pathExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
