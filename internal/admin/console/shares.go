package console

import (
	"context"
	"net/http"
	"strings"

	"leasefs/internal/admin"
)

func (c *console) showShares(writer http.ResponseWriter, request *http.Request) {
	c.renderList(writer, request, "Shares", c.Settings.ListShares(), nil)
}

func (c *console) changeShare(writer http.ResponseWriter, request *http.Request) {
	c.runAction(writer, request, "/shares", func(ctx context.Context) (notice string, err error) {
		form := request.PostForm
		selection := admin.ShareRequest{Replace: form.Has("replace"), Share: admin.Share{
			Name: strings.TrimSpace(form.Get("name")), Path: parsePath(form), IsReadOnly: form.Has("read_only"),
			Offices: strings.Fields(strings.ReplaceAll(form.Get("offices"), ",", " ")),
		}}
		method, perform := admin.AddShare, c.Settings.AddShare
		if form.Has("remove") {
			method, perform = admin.RemoveShare, c.Settings.RemoveShare
		}
		logEnd := admin.LogAction(c.getLogger(request), method, selection)
		change, err := callFiler(ctx, c, perform, selection)
		logEnd(err)
		return change.String(), err
	})
}
