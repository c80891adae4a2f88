// Package console serves a filer's web pages for administrators. They need no script, and work during an outage.
//
// Invariant: only the login page and the style sheet are served without a session, and no request from
// another origin changes anything.
//
// Invariant: every page and action states the role that it needs, and each request has the role that its account has now.
//
// Invariant: a GET changes nothing, and what the filer does not know is never shown as none or zero.
package console

import (
	"context"
	"log/slog"
	"net/http"

	lru "github.com/hashicorp/golang-lru/v2"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer"
)

const (
	maxFormBytes          = 64 << 10
	contentSecurityPolicy = "default-src 'none'; style-src 'self'; form-action 'self'; frame-ancestors 'none'"
)

// Config holds the collaborators of a console.
type Config struct {
	Office, Node string
	Password     string
	// URL has the address that the console listens on. PartnerHost is how this filer reaches its partner.
	URL, PartnerName, PartnerHost string
	// OpenClient returns an administrator's client of the mounted file system, which the console closes.
	OpenClient func(ctx context.Context) (*filer.Client, error)
	// ListReports asks the hub. GetOwnReport returns this filer's samples up to now.
	ListReports  func(ctx context.Context) (*api.ListReportsResponse, error)
	GetOwnReport func() *api.FilerReport
	Settings     SettingsMethods
	Logger       *slog.Logger
}

// SettingsMethods are the methods of package admin that read and change the firm's settings.
type SettingsMethods struct {
	ListUsers func() admin.UsersResponse
	BlockUser func(admin.BlockRequest) (admin.BlockedUser, error)

	ListSnapshots  func(admin.SnapshotsRequest) admin.SnapshotsResponse
	CreateSnapshot func(*filer.Client, admin.SnapshotRequest) (admin.SnapshotChange, error)
	DeleteSnapshot func(admin.SnapshotRequest) (admin.SnapshotChange, error)

	ListQuotas            func() admin.QuotasResponse
	SetQuota, RemoveQuota func(*filer.Client, admin.QuotaRequest) (admin.QuotaChange, error)

	ListShares            func() admin.SharesResponse
	AddShare, RemoveShare func(*filer.Client, admin.ShareRequest) (admin.ShareChange, error)

	ListAccounts              func() admin.AccountsResponse
	AddAccount, RemoveAccount func(admin.AccountRequest) (admin.AccountChange, error)
	LogIn                     func(name, password string) (admin.Login, error)
	FindRole                  func(admin.Login) admin.Role

	ListBandwidthLimits                     func() admin.BandwidthResponse
	SetBandwidthLimit, RemoveBandwidthLimit func(admin.BandwidthLimit) (admin.BandwidthChange, error)

	EndSession func(*filer.Client, admin.EndSessionRequest) (admin.Lock, error)
}

type console struct {
	Config
	*authenticator
	outcomes *lru.Cache[string, *action]
}

func newConsole(config Config) *console {
	outcomes, _ := lru.New[string, *action](maxOutcomes) // the size is positive
	return &console{Config: config, authenticator: newAuthenticator(config.Password), outcomes: outcomes}
}

// NewHandler returns the console's pages.
func NewHandler(config Config) http.Handler {
	c := newConsole(config)
	private := http.NewServeMux()
	handle := func(pattern string, role admin.Role, handler http.HandlerFunc) {
		private.Handle(pattern, c.requireRole(role, handler))
	}
	handle("GET /{$}", admin.RoleViewer, c.showOffices)
	handle("GET /performance", admin.RoleViewer, c.showPerformance)
	handle("POST /performance", admin.RoleAdministrator, c.changeBandwidthLimit)
	handle("GET /locks", admin.RoleViewer, c.showLocks)
	handle("POST /locks", admin.RoleHelpDesk, c.endSession)
	handle("GET /conflicts", admin.RoleViewer, c.showConflicts)
	handle("POST /conflicts", admin.RoleHelpDesk, c.resolveConflict)
	handle("GET /files", admin.RoleViewer, c.showFiles)
	handle("GET /history", admin.RoleViewer, c.showHistory)
	handle("POST /history", admin.RoleHelpDesk, c.restorePath)
	handle("GET /activity", admin.RoleViewer, c.showActivity)
	handle("GET /activity.csv", admin.RoleViewer, c.exportActivity)
	handle("POST /activity", admin.RoleAdministrator, c.revertChanges)
	handle("GET /usage", admin.RoleViewer, c.showUsage)
	handle("GET /quotas", admin.RoleViewer, c.showQuotas)
	handle("POST /quotas", admin.RoleAdministrator, c.changeQuota)
	handle("GET /shares", admin.RoleViewer, c.showShares)
	handle("POST /shares", admin.RoleAdministrator, c.changeShare)
	handle("GET /snapshots", admin.RoleViewer, c.showSnapshots)
	handle("POST /snapshots", admin.RoleAdministrator, c.changeSnapshot)
	handle("GET /users", admin.RoleViewer, c.showUsers)
	handle("POST /users", admin.RoleHelpDesk, c.blockUser)
	handle("GET /accounts", admin.RoleAdministrator, c.showAccounts)
	handle("POST /accounts", admin.RoleAdministrator, c.changeAccount)
	handle("GET /download", admin.RoleAdministrator, c.downloadFile)
	handle("POST /logout", admin.RoleViewer, c.logOut)

	public := http.NewServeMux()
	public.Handle("/", c.requireSession(private))
	public.HandleFunc("GET /login", func(writer http.ResponseWriter, request *http.Request) {
		c.render(writer, request, http.StatusOK, page{Title: loginTitle})
	})
	public.HandleFunc("POST /login", c.logIn)
	public.HandleFunc("GET /style.css", func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, assets, "templates/style.css")
	})
	protected := http.NewCrossOriginProtection().Handler(http.MaxBytesHandler(public, maxFormBytes))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Security-Policy", contentSecurityPolicy)
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		protected.ServeHTTP(writer, request)
	})
}

// callFiler runs one method of the admin API.
func callFiler[Request, Response any](
	ctx context.Context, c *console, method func(*filer.Client, Request) (Response, error), request Request,
) (response Response, err error) {
	client, err := c.OpenClient(ctx)
	if err != nil {
		return response, err
	}
	defer client.Close()
	return method(client, request)
}
