// Package node assembles the processes `leasefs hub` and `leasefs edge` from their parts.
//
// Invariant: a process claims its data directory, ports and socket before it contacts another node or
// mounts anything, and it undoes every completed step, in reverse order, however it ends.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/gofrs/flock"

	"leasefs/internal/admin"
	"leasefs/internal/admin/metrics"
	"leasefs/internal/core/channel"
	"leasefs/internal/core/sched"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
	"leasefs/internal/node/config"
	"leasefs/internal/storage/kv/pebblekv"
)

// The entries of a data directory.
const (
	lockFile          = "lock"
	identityFile      = "identity"
	metadataDirectory = "metadata"
	contentDirectory  = "content"
	sambaDirectory    = "samba"
)

const scrapeTimeout = 10 * time.Second

// process holds what both roles need.
type process struct {
	ctx    context.Context // ends with a signal or with the failure of a task
	cancel context.CancelCauseFunc
	tasks  sync.WaitGroup
	undo   cleanupStack

	config          *config.Node
	logger          *slog.Logger
	startTime       time.Time
	credentials     *pki.Credentials
	scheduler       *sched.System
	listener        net.Listener
	metricsListener net.Listener // nil without metrics_listen
	admin           *admin.Server
	conns           []*transport.Conn
	metrics         *metrics.Registry
}

// taskError distinguishes a failure from a requested shutdown.
type taskError struct{ error }

// cleanupStack runs functions in the reverse of the order in which they were pushed.
type cleanupStack []func()

func (s *cleanupStack) push(cleanup func()) { *s = append(*s, cleanup) }

func (s *cleanupStack) run() {
	for _, cleanup := range slices.Backward(*s) {
		cleanup()
	}
}

// release is the newest one in CHANGELOG.md.
const release = "0.7.0"

// GetVersion returns the release, followed by the time and the commit of the build if it has recorded them.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok {
		if _, revision, isPseudoVersion := strings.Cut(info.Main.Version, "-"); isPseudoVersion {
			return release + "+" + strings.NewReplacer("-", ".", "+", ".").Replace(revision)
		}
	}
	return release
}

// runProcess claims the node's resources, calls start, and serves until ctx ends or a task fails.
func runProcess(ctx context.Context, nodeConfig *config.Node, identity pki.Identity, start func(*process) error) error {
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: nodeConfig.LogLevel})).With("node", nodeConfig.Name)
	p := &process{config: nodeConfig, logger: logger, startTime: time.Now()}
	p.ctx, p.cancel = context.WithCancelCause(ctx)
	defer func() {
		p.cancel(nil)
		p.undo.run()
		p.tasks.Wait()
	}()
	if err := p.claimResources(identity); err != nil {
		return err
	}
	if err := start(p); err != nil {
		return err
	}
	p.startTask("serve admin socket", p.admin.Serve)
	if p.metricsListener != nil {
		p.serveMetrics()
	}
	logger.Info("started", "role", identity.Role, "listen", nodeConfig.Listen, "version", GetVersion())
	if _, err := daemon.SdNotify(true, daemon.SdNotifyReady); err != nil {
		return fmt.Errorf("notify the service manager: %w", err)
	}
	<-p.ctx.Done()
	logger.Info("stopping")
	if failure, ok := errors.AsType[taskError](context.Cause(p.ctx)); ok {
		return failure.error
	}
	return nil
}

func (p *process) claimResources(identity pki.Identity) (err error) {
	if p.credentials, err = loadCredentials(p.config, identity); err != nil {
		return err
	}
	if p.scheduler, err = sched.NewSystem(); err != nil {
		return err
	}
	if err := p.claimDataDirectory(identity); err != nil {
		return err
	}
	if p.listener, err = transport.Listen(p.config.Listen, identity.Role == pki.RoleHub); err != nil {
		return err
	}
	p.undo.push(func() { p.listener.Close() })
	if p.admin, err = admin.Listen(p.config.AdminSocket); err != nil {
		return err
	}
	p.undo.push(p.admin.Close)
	if p.config.Profiling {
		p.admin.ServeProfiles()
	}
	p.metrics = metrics.NewRegistry(identity)
	if p.config.MetricsListen == "" {
		return nil
	}
	if p.metricsListener, err = transport.Listen(p.config.MetricsListen, false); err != nil {
		return fmt.Errorf("metrics_listen: %w", err)
	}
	p.undo.push(func() { p.metricsListener.Close() })
	return nil
}

func (p *process) serveMetrics() {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", p.metrics.NewHandler())
	p.serveHTTP("serve metrics", p.metricsListener, &http.Server{Handler: mux, ReadTimeout: scrapeTimeout, WriteTimeout: scrapeTimeout})
}

func (p *process) serveHTTP(taskName string, listener net.Listener, server *http.Server) {
	p.undo.push(func() { server.Close() })
	p.startTask(taskName, func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
}

// loadCredentials reads the node's credentials and checks that they are those of identity.
func loadCredentials(nodeConfig *config.Node, identity pki.Identity) (*pki.Credentials, error) {
	credentials, err := pki.LoadCredentials(nodeConfig.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	if credentials.Identity() != identity {
		return nil, fmt.Errorf("the certificate in %s is for %s, but the configuration is for %s",
			nodeConfig.CredentialsDirectory, credentials.Identity(), identity)
	}
	return credentials, nil
}

func (p *process) claimDataDirectory(identity pki.Identity) error {
	directory := p.config.DataDirectory
	// Ordinary users pass through the directory to reach the admin socket.
	if err := os.MkdirAll(directory, 0o711); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	lock := flock.New(filepath.Join(directory, lockFile))
	if isLocked, err := lock.TryLock(); err != nil {
		return fmt.Errorf("lock data directory: %w", err)
	} else if !isLocked {
		return fmt.Errorf("data directory %s is in use by another process", directory)
	}
	p.undo.push(func() { lock.Close() })

	owner, err := p.bindDataDirectory(identityFile, identity.String())
	if err == nil && owner != identity.String() {
		err = fmt.Errorf("data directory %s belongs to %s, but the configuration is for %s", directory, owner, identity)
	}
	return err
}

// makePrivateDirectory returns a subdirectory of the data directory that only the node's user can enter.
func (p *process) makePrivateDirectory(name string) (string, error) {
	path := filepath.Join(p.config.DataDirectory, name)
	return path, os.MkdirAll(path, 0o700)
}

// openMetadata opens the key-value store. If other nodes can rebuild it, a corrupt one is quarantined.
func (p *process) openMetadata(open func(string, *slog.Logger) (*pebblekv.Store, error), isReplicated bool) (*pebblekv.Store, error) {
	directory, err := p.makePrivateDirectory(metadataDirectory)
	if err != nil {
		return nil, err
	}
	store, err := open(directory, p.logger)
	if errors.Is(err, pebblekv.ErrCorrupt) && isReplicated {
		corruptDirectory := formatQuarantinePath(directory, "corrupt")
		p.logger.Error("metadata is corrupt; starting empty to catch up from other nodes", "error", err, "moved_to", corruptDirectory)
		if err := os.Rename(directory, corruptDirectory); err != nil {
			return nil, err
		}
		return p.openMetadata(open, false)
	}
	if err != nil {
		return nil, fmt.Errorf("open metadata in %s: %w", directory, err)
	}
	p.pushClose("metadata", store.Close)
	return store, nil
}

// formatQuarantinePath returns a new name beside directory, under which it is kept for an administrator.
func formatQuarantinePath(directory, reason string) string {
	return directory + "." + reason + "-" + time.Now().UTC().Format("20060102T150405.000")
}

func (p *process) pushClose(name string, closeResource func() error) {
	p.undo.push(func() {
		if err := closeResource(); err != nil {
			p.logger.Error("close failed", "resource", name, "error", err)
		}
	})
}

// dial connects to other nodes until the process ends.
func (p *process) dial(purpose string, options transport.DialOptions) *transport.Conn {
	conn := p.newConn(purpose, options)
	p.conns = append(p.conns, conn)
	p.undo.push(conn.Close)
	return conn
}

// newConn returns a connection that the caller closes.
func (p *process) newConn(purpose string, options transport.DialOptions) *transport.Conn {
	options.Credentials, options.Logger = p.credentials, p.logger.With("connection", purpose)
	return transport.Dial(options)
}

// startTask runs task, which must return once p.ctx has ended and p.undo has run. Its error ends the process.
func (p *process) startTask(name string, task func() error) {
	p.tasks.Go(func() {
		if err := task(); err != nil {
			p.cancel(taskError{fmt.Errorf("%s: %w", name, err)})
		}
	})
}

// serve starts server. On shutdown closeHandlers fails the calls that are blocked in its handlers,
// and the earlier steps are undone only when all handlers have returned.
func (p *process) serve(server *transport.Server, closeHandlers func()) {
	p.startTask("serve "+p.config.Listen, func() error { return server.Serve(p.listener) })
	p.undo.push(func() {
		var closing sync.WaitGroup
		closing.Go(server.Close)
		closing.Go(p.admin.Close)
		closeHandlers()
		closing.Wait()
	})
}

// runPeriodically calls step after firstDelay, and then every interval until the process ends.
func (p *process) runPeriodically(firstDelay, interval time.Duration, step func()) {
	var task sync.WaitGroup
	p.undo.push(task.Wait)
	task.Go(func() {
		for delay := firstDelay; p.sleep(delay); delay = interval {
			step()
		}
	})
}

// sleep returns false if the process ends first.
func (p *process) sleep(duration time.Duration) bool {
	return channel.Sleep(p.ctx, duration) == nil
}

// serveStatus serves the status with the role's part filled in by describe.
func (p *process) serveStatus(describe func(*admin.Status)) {
	version := GetVersion()
	getStatus := func() admin.Status {
		status := admin.Status{
			Identity: p.credentials.Identity(), Version: version, ProcessID: os.Getpid(), StartTime: p.startTime,
			CertificateExpiryTime: p.credentials.Certificate().NotAfter,
		}
		describe(&status)
		return status
	}
	admin.GetStatus.Handle(p.admin, func(_ context.Context, caller admin.Caller, _ admin.Empty) (admin.Status, error) {
		status := getStatus()
		if status.Edge != nil && !caller.IsAdministrator() {
			for index, save := range status.Edge.Quarantined { // its path and cause may name a private file
				status.Edge.Quarantined[index] = admin.QuarantinedSave{SaveTime: save.SaveTime, Cause: "only root sees the path and the cause"}
			}
		}
		return status, nil
	})
	p.metrics.ExportStatus(getStatus)
}
