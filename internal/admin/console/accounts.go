package console

import (
	"context"
	"net/http"
	"strings"

	"leasefs/internal/admin"
)

func (c *console) showAccounts(writer http.ResponseWriter, request *http.Request) {
	c.renderList(writer, request, "Accounts", c.Settings.ListAccounts(), nil)
}

func (c *console) changeAccount(writer http.ResponseWriter, request *http.Request) {
	c.runAction(writer, request, "/accounts", func(context.Context) (notice string, err error) {
		form := request.PostForm
		selection := admin.AccountRequest{Replace: form.Has("replace"), Account: admin.Account{
			Name: strings.TrimSpace(form.Get("name")), Role: admin.Role(form.Get("role")), IsDomain: form.Has("domain"),
		}}
		method, perform := admin.AddAccount, c.Settings.AddAccount
		if form.Has("remove") {
			method, perform = admin.RemoveAccount, c.Settings.RemoveAccount
		}
		logEnd := admin.LogAction(c.getLogger(request), method, selection)
		change, err := perform(selection)
		logEnd(err)
		return change.String(), err
	})
}
