package share

import (
	"cmp"
	"fmt"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/namespace"
)

// HubPage is a response of the hub with locks or conflicts.
type HubPage interface {
	GetMore() bool
	GetIncomplete() bool
	GetMatchCount() uint32
}

// CheckLimit returns request.Limit, or its default for 0.
func CheckLimit(request admin.PageRequest) (int, error) {
	if request.Limit < 0 || request.Limit > admin.MaxPageLength {
		return 0, fmt.Errorf("limit %d is outside the range 1 to %d", request.Limit, admin.MaxPageLength)
	}
	return cmp.Or(request.Limit, admin.MaxPageLength), nil
}

// ReadPage returns the hub's rows that the caller can see, from request.After on, until it has more than request.Limit.
// So no cursor that the caller gets belongs to a row that the caller cannot see.
func ReadPage[Row any](
	v *View, sharePath string, request admin.PageRequest, read func(*api.ListFilter, uint32) ([]Row, HubPage, error),
	getCursor func(Row) string, isVisible func(Row) bool,
) (visible []Row, page admin.Page) {
	limit := cmp.Or(request.Limit, admin.MaxPageLength)
	for after, hubLimit := request.After, limit+1; ; hubLimit = admin.MaxPageLength {
		rows, response, err := read(&api.ListFilter{Within: sharePath, Text: request.Filter, After: after}, uint32(hubLimit))
		if err != nil {
			return nil, admin.Page{HubError: err.Error()}
		}
		for _, row := range rows {
			if after = getCursor(row); isVisible(row) {
				visible = append(visible, row)
			}
		}
		if page.IsTruncated = response.GetIncomplete(); v.Caller.IsAdministrator() && !page.IsTruncated {
			page.MatchCount = int(response.GetMatchCount())
		}
		if _, hasMore := namespace.CutPage(visible, limit, getCursor); hasMore || !response.GetMore() {
			return visible, page
		}
	}
}

// CutPage returns the first page of rows, which are sorted by cursor, and notes in page where the next one starts.
func CutPage[Row any](rows []Row, limit int, page *admin.Page, getCursor func(Row) string) []Row {
	rows, hasMore := namespace.CutPage(rows, limit, getCursor)
	if hasMore {
		page.IsTruncated, page.Next = true, getCursor(rows[len(rows)-1])
	}
	return rows
}
