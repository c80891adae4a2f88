package admin

import "fmt"

// The methods that concern application profiles. Both filers serve them.
var (
	ListProfiles  = Method[Empty, ProfilesResponse]{"list-profiles"}
	AddProfile    = Method[AddProfileRequest, ProfileChange]{"add-profile"}
	RemoveProfile = Method[RemoveProfileRequest, ProfileChange]{"remove-profile"}
)

// The sources of a Profile.
const (
	ProfileSourceBuiltIn = "built-in"
	ProfileSourceHub     = "hub"
	ProfileSourceFiler   = "filer"
)

// ProfilesResponse lists the profiles of a filer.
type ProfilesResponse struct {
	Profiles []Profile `json:"profiles"`
	HubError string    `json:"hub_error,omitempty"` // if set, those of the hub are as the filer last received them
}

// Profile describes the files of one application.
type Profile struct {
	Name        string `json:"name"`
	Source      string `json:"source"`
	Description string `json:"description,omitempty"`
	Text        string `json:"text"`
	Error       string `json:"error,omitempty"` // why this filer does not use it
}

// AddProfileRequest stores a profile at the hub.
type AddProfileRequest struct {
	FilePath string `json:"file_path"` // gives the profile's name, and appears in errors
	Text     string `json:"text"`
	Replace  bool   `json:"replace,omitempty"` // the hub may have another text under that name
}

// RemoveProfileRequest removes a profile from the hub.
type RemoveProfileRequest struct {
	Name string `json:"name"`
}

// ProfileChange says what the hub now has under a name.
type ProfileChange struct {
	Name     string `json:"name"`
	IsStored bool   `json:"is_stored"`
}

func (c ProfileChange) String() string {
	if c.IsStored {
		return fmt.Sprintf("The hub has the profile %q. Each filer applies it within seconds of reaching the hub.", c.Name)
	}
	return fmt.Sprintf("The profile %q is removed from the hub.", c.Name)
}
