package firm

import (
	"fmt"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/profile"
)

// Patterns follows the built-in profiles, those of the hub and those of this filer.
func (s *Service) Patterns() *namepattern.Patterns { return s.patterns }

// applyProfiles puts the profiles of settings in force. One that another release has accepted may be invalid in this one.
func (s *Service) applyProfiles(settings *api.FirmSettings) {
	stored, errs := profile.ReadStored(settings.Profiles)
	for _, err := range errs {
		s.config.Logger.Error("a profile of the hub is not in force on this filer; replace or remove it", "error", err)
	}
	s.patterns.SetProfiles(slices.Concat(profile.ListBuiltIn(), stored, s.config.LocalProfiles))
}

// ListProfiles implements admin.ListProfiles.
func (s *Service) ListProfiles() (response admin.ProfilesResponse) {
	if err := s.Refresh(); err != nil {
		response.HubError = err.Error()
	}
	add := func(source string, profiles []*profile.Profile) {
		for _, listed := range profiles {
			response.Profiles = append(response.Profiles, admin.Profile{Name: listed.Name(), Source: source, Description: listed.Description, Text: listed.Text()})
		}
	}
	add(admin.ProfileSourceBuiltIn, profile.ListBuiltIn())
	records := s.settings.Load().Profiles
	stored, errs := profile.ReadStored(records)
	add(admin.ProfileSourceHub, stored)
	for _, record := range records {
		if err := errs[record.Name]; err != nil {
			response.Profiles = append(response.Profiles, admin.Profile{Name: record.Name, Source: admin.ProfileSourceHub, Text: record.Text, Error: err.Error()})
		}
	}
	add(admin.ProfileSourceFiler, s.config.LocalProfiles)
	return response
}

func findProfile(settings *api.FirmSettings, name string) (index int) {
	return slices.IndexFunc(settings.Profiles, func(record *api.StoredProfile) bool { return record.Name == name })
}

// AddProfile implements admin.AddProfile.
func (s *Service) AddProfile(request admin.AddProfileRequest) (admin.ProfileChange, error) {
	added, err := profile.Read(request.FilePath, strings.NewReader(request.Text))
	if err != nil {
		return admin.ProfileChange{}, err
	}
	return admin.ProfileChange{Name: added.Name(), IsStored: true}, s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		switch index := findProfile(settings, added.Name()); {
		case index < 0:
		case settings.Profiles[index].Text == added.Text():
			return false, nil
		case !request.Replace:
			return false, fmt.Errorf("the hub has a different profile named %q; rename %s, or give --replace", added.Name(), request.FilePath)
		default:
			settings.Profiles = slices.Delete(settings.Profiles, index, index+1)
		}
		others, _ := profile.ReadStored(settings.Profiles)
		settings.Profiles = append(settings.Profiles, &api.StoredProfile{Name: added.Name(), Text: added.Text()})
		return true, added.CheckAgainst(others)
	})
}

// RemoveProfile implements admin.RemoveProfile.
func (s *Service) RemoveProfile(request admin.RemoveProfileRequest) (admin.ProfileChange, error) {
	name, wasFound := strings.ToLower(request.Name), false
	return admin.ProfileChange{Name: name}, s.updateSettings(func(settings *api.FirmSettings) (hasChanged bool, err error) {
		index := findProfile(settings, name)
		if index >= 0 {
			settings.Profiles, wasFound = slices.Delete(settings.Profiles, index, index+1), true
		} else if !wasFound {
			return false, fmt.Errorf("the hub has no profile named %q; see 'leasefs profiles list'", request.Name)
		}
		return index >= 0, nil
	})
}
