package share

import (
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
)

// ConvertStartTime returns since in Unix nanoseconds, or 0 if it is not after 1970.
func ConvertStartTime(since time.Time) int64 {
	if since.Unix() <= 0 {
		return 0
	}
	return since.UnixNano()
}

// ConvertTime returns the zero time for 0.
func ConvertTime(unixNanoseconds int64) time.Time {
	if unixNanoseconds == 0 {
		return time.Time{}
	}
	return time.Unix(0, unixNanoseconds)
}

// ConvertUser converts the hub's record of a user for the admin API.
func ConvertUser(user *api.User) admin.User {
	return admin.User{Office: user.GetOffice(), Name: user.GetName(), UID: user.GetUid()}
}

// DescribeKind returns admin.KindDeleted for nil.
func DescribeKind(inode *api.Inode) string {
	if inode == nil {
		return admin.KindDeleted
	}
	return strings.ToLower(strings.TrimPrefix(inode.GetKind().String(), "KIND_"))
}
