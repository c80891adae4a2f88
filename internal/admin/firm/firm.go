// Package firm keeps a filer's copy of the settings that apply to every office, and changes them at the hub.
//
// Invariant: the last settings that a filer has received stay in force through outages and restarts.
package firm

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/profile"
	"leasefs/internal/hub/state"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/wire"
)

const (
	// RefreshInterval is how often to call Refresh.
	RefreshInterval = 2 * time.Second
	hubTimeout      = 5 * time.Second
	maxAttempts     = 8
)

// Config holds the collaborators of a Service.
type Config struct {
	Hub  control.Caller
	Path string // of the local copy
	// FindUIDs returns the UID of each account of that name: a local SMB user's, a Unix account's and a domain user's.
	FindUIDs     func(name string) []uint32
	FindUserName func(uid uint32) string // returns the UID in decimal if it has no name
	// LocalProfiles and Companions, which may be nil, come from this filer's configuration.
	LocalProfiles []*profile.Profile
	Companions    *namepattern.Override
	Domain        Domain // nil without one
	Logger        *slog.Logger
}

// DirectoryLocator returns the spelled path and the ID of a committed directory.
type DirectoryLocator func(sharePath string) (spelledPath, directoryID string, err error)

// Service is safe for concurrent use.
type Service struct {
	config       Config
	settings     atomic.Pointer[api.FirmSettings]
	patterns     *namepattern.Patterns
	refreshMutex sync.Mutex                 // keeps an earlier response from replacing a later one
	replaceMutex sync.Mutex                 // held while the settings are replaced, and never during a call of the hub
	sharesMutex  sync.Mutex                 // held during ApplyShares
	answers      map[string]*api.SessionEnd // by ID: those that the hub may not have stored yet
}

// Open reads the local copy.
func Open(config Config) (*Service, error) {
	settings := &api.FirmSettings{}
	data, err := pki.ReadPrivateFile(config.Path)
	if err == nil {
		err = proto.Unmarshal(data, settings)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the firm's settings: %w; delete %s to fetch them from the hub", err, config.Path)
	}
	s := &Service{config: config, patterns: namepattern.NewPatterns(nil, config.Companions)}
	s.applyProfiles(settings)
	s.settings.Store(settings)
	return s, nil
}

// Settings returns the settings in force, which are read-only.
func (s *Service) Settings() *api.FirmSettings { return s.settings.Load() }

func (s *Service) inspectHub(request *api.InspectRequest) (*api.InspectResponse, error) {
	response, err := control.Call(s.config.Hub, &api.HubRequest{Body: &api.HubRequest_Inspect{Inspect: request}}, hubTimeout)
	if err != nil {
		return nil, fmt.Errorf("the hub does not respond: %w", err)
	}
	return response.GetInspect(), nil
}

// Refresh fetches the settings if they have changed. They take effect even if the local copy cannot be written.
func (s *Service) Refresh() error {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	response, err := s.inspectHub(&api.InspectRequest{Body: &api.InspectRequest_SettingsUnlessRevision{SettingsUnlessRevision: s.settings.Load().Revision}})
	if response.GetSettings() == nil {
		return err
	}
	s.replaceMutex.Lock()
	defer s.replaceMutex.Unlock()
	return s.replaceLocked(response.Settings)
}

// AdoptIfNewer puts the settings that the partner has received in force, unless this filer has later ones.
func (s *Service) AdoptIfNewer(settings *api.FirmSettings) error {
	s.replaceMutex.Lock()
	defer s.replaceMutex.Unlock()
	if settings.Revision <= s.Settings().Revision {
		return nil
	}
	return s.replaceLocked(settings)
}

func (s *Service) replaceLocked(settings *api.FirmSettings) error {
	s.applyProfiles(settings)
	s.settings.Store(settings)
	return pki.WritePrivateFile(s.config.Path, wire.MustMarshal(settings))
}

// updateSettings is storeSettings for a change that must outlast the hub. It succeeds only once the result is archived,
// also if an earlier command has made the change.
func (s *Service) updateSettings(update func(*api.FirmSettings) (hasChanged bool, err error)) error {
	if err := s.storeSettings(update); err != nil {
		return err
	}
	confirmation := &api.HubRequest_ConfirmArchive{ConfirmArchive: &api.ConfirmArchiveRequest{Shard: state.SettingsShard}}
	if _, err := control.Call(s.config.Hub, &api.HubRequest{Body: confirmation}, hubTimeout); err != nil {
		return fmt.Errorf("the change is in force, but a rebuilt hub would lack it; repeat the command when the object store works: %w", err)
	}
	return nil
}

// storeSettings stores the result of update until update finds nothing to change.
func (s *Service) storeSettings(update func(*api.FirmSettings) (hasChanged bool, err error)) error {
	var storeErr error
	for range maxAttempts {
		if err := s.Refresh(); err != nil {
			return err
		}
		settings := proto.CloneOf(s.settings.Load())
		if hasChanged, err := update(settings); err != nil || !hasChanged {
			return err
		}
		_, storeErr = control.Call(s.config.Hub, &api.HubRequest{Body: &api.HubRequest_StoreSettings{StoreSettings: settings}}, hubTimeout)
		if control.GetCode(storeErr) == api.HubError_INVALID {
			break
		}
	}
	return cmp.Or(storeErr, errors.New("other administrators keep changing the settings; repeat the command"))
}
