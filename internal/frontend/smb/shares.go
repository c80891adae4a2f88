package smb

import (
	"errors"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"leasefs/api"
	"leasefs/internal/core/sharerules"
)

// The messages of smbcontrol's reload-config and close-share.
const (
	messageConfigUpdated = 0x0021
	messageCloseShare    = 0x0302
)

// specialCharacterPattern matches each character that smb.conf may not take literally.
var specialCharacterPattern = regexp.MustCompile(`[^\pL\pN._-]`)

// section is a share in smb.conf.
type section struct {
	Name, Path           string
	IsReadOnly, IsHelper bool
	// IsRemoved keeps the name unavailable. A process of Samba would go on serving a share that only vanishes from the file.
	IsRemoved bool
	// UncachedPatterns is the value of "veto oplock files". A change applies to later connections, and ends none.
	UncachedPatterns string
}

// shareList has the shares that Samba is to serve.
type shareList struct {
	mutex            sync.Mutex // held while they are written to an instance
	shares           []*api.Share
	uncachedSuffixes []string
}

// listSections omits invalid shares. One that has the name of config.ShareName takes its place.
func listSections(config *Config, shares []*api.Share, uncachedSuffixes []string) []section {
	sections := []section{{Name: sharerules.HelperName, Path: sharePath, IsHelper: true}, {Name: config.ShareName, Path: sharePath}}
	for _, share := range shares {
		if sharerules.Validate(share) == nil {
			sections = slices.DeleteFunc(sections, func(other section) bool { return sharerules.IsSameName(other.Name, share.Name) })
			sections = append(sections, section{Name: share.Name, Path: path.Join(sharePath, share.Path), IsReadOnly: share.IsReadOnly})
		}
	}
	patterns := "/"
	for _, suffix := range uncachedSuffixes {
		patterns += "*" + specialCharacterPattern.ReplaceAllString(suffix, "?") + "/"
	}
	for index := range sections {
		sections[index].UncachedPatterns = patterns
	}
	return sections
}

// SetShares exports shares beside the configured one, now or from the next start. It disconnects the clients of a share that has
// changed or ended. After an error, the next call tries again. Clients may not cache the files with one of uncachedSuffixes.
func (s *Server) SetShares(shares []*api.Share, uncachedSuffixes []string) error {
	s.shareList.mutex.Lock()
	defer s.shareList.mutex.Unlock()
	s.shareList.shares, s.shareList.uncachedSuffixes = shares, uncachedSuffixes
	if current := s.current.Load(); current != nil && current.isServing.Load() && !current.isEnding.Load() {
		return current.reloadShares(listSections(&s.config, shares, uncachedSuffixes))
	}
	return nil
}

func (s *Server) listSections() []section {
	s.shareList.mutex.Lock()
	defer s.shareList.mutex.Unlock()
	return listSections(&s.config, s.shareList.shares, s.shareList.uncachedSuffixes)
}

func (i *instance) reloadShares(sections []section) error {
	var closedNames []string
	for _, former := range i.sections {
		if !former.IsRemoved && !slices.ContainsFunc(sections, func(kept section) bool {
			kept.UncachedPatterns = former.UncachedPatterns
			return kept == former
		}) {
			closedNames = append(closedNames, former.Name)
		}
		if !slices.ContainsFunc(sections, func(kept section) bool { return sharerules.IsSameName(kept.Name, former.Name) }) {
			sections = append(sections, section{Name: former.Name, IsRemoved: true})
		}
	}
	if slices.Equal(sections, i.sections) {
		return nil
	}
	hostPath := i.sandbox.getHostPath(configPath)
	if err := os.WriteFile(hostPath+".new", formatSambaConfig(i.config, sections), 0o644); err != nil {
		return err
	}
	if err := errors.Join(os.Chmod(hostPath+".new", 0o644), os.Rename(hostPath+".new", hostPath)); err != nil {
		return err
	}
	if err := i.announceShares(closedNames); err != nil {
		return fmt.Errorf("tell smbd to reload its shares: %w", err)
	}
	i.sections = sections
	return nil
}

// announceShares sends its messages to the first smbd, which queues them for the processes of the connections.
func (i *instance) announceShares(closedNames []string) error {
	text, err := os.ReadFile(i.sandbox.getHostPath(runPath + "/smbd.pid"))
	if err != nil {
		return err
	}
	parentID, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 64)
	if err != nil {
		return err
	}
	err = i.sandbox.sendMessage(parentID, messageConfigUpdated, []byte{})
	for _, name := range closedNames {
		err = errors.Join(err, i.sandbox.sendMessage(parentID, messageCloseShare, []byte(name+"\x00")))
	}
	sockets, _ := os.ReadDir(i.sandbox.getHostPath(socketsPath))
	for _, socket := range sockets { // the RPC daemons, which list the shares, are no children of smbd
		if processID, parseErr := strconv.ParseUint(socket.Name(), 10, 64); parseErr == nil && processID != parentID {
			_ = i.sandbox.sendMessage(processID, messageConfigUpdated, []byte{}) // they also end when they are idle
		}
	}
	return err
}
