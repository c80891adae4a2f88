package console

import (
	"context"
	"net/http"
	"strings"

	"leasefs/internal/admin"
)

func (c *console) showQuotas(writer http.ResponseWriter, request *http.Request) {
	c.renderList(writer, request, "Quotas", c.Settings.ListQuotas(), nil)
}

func (c *console) changeQuota(writer http.ResponseWriter, request *http.Request) {
	c.runAction(writer, request, "/quotas", func(ctx context.Context) (notice string, err error) {
		selection := admin.QuotaRequest{Path: parsePath(request.PostForm), Size: strings.TrimSpace(request.PostFormValue("size"))}
		method, perform := admin.SetQuota, c.Settings.SetQuota
		if request.PostForm.Has("remove") {
			method, perform = admin.RemoveQuota, c.Settings.RemoveQuota
		}
		logEnd := admin.LogAction(c.getLogger(request), method, selection)
		change, err := callFiler(ctx, c, perform, selection)
		logEnd(err)
		return change.String(), err
	})
}
