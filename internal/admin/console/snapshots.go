package console

import (
	"context"
	"net/http"
	"strings"

	"leasefs/internal/admin"
)

func (c *console) showSnapshots(writer http.ResponseWriter, request *http.Request) {
	c.renderList(writer, request, "Snapshots", c.Settings.ListSnapshots(admin.SnapshotsRequest{}), nil)
}

func (c *console) changeSnapshot(writer http.ResponseWriter, request *http.Request) {
	c.runAction(writer, request, "/snapshots", func(ctx context.Context) (notice string, err error) {
		selection := admin.SnapshotRequest{Path: parsePath(request.PostForm), Name: strings.TrimSpace(request.PostFormValue("name"))}
		var change admin.SnapshotChange
		if request.PostForm.Has("delete") {
			logEnd := admin.LogAction(c.getLogger(request), admin.DeleteSnapshot, selection)
			change, err = c.Settings.DeleteSnapshot(selection)
			logEnd(err)
		} else {
			logEnd := admin.LogAction(c.getLogger(request), admin.CreateSnapshot, selection)
			change, err = callFiler(ctx, c, c.Settings.CreateSnapshot, selection)
			logEnd(err)
		}
		return change.String(), err
	})
}
