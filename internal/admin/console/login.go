package console

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"log/slog"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"

	"leasefs/internal/admin"
)

const (
	loginTitle      = "Login"
	sessionLifetime = 12 * time.Hour
	// domainSessionLifetime bounds how long a user keeps the role of a group after leaving it.
	domainSessionLifetime = time.Hour
	maxSessions           = 256
	// The logins of each client are limited to one a second after a burst of loginBurst.
	loginBurst        = 10
	maxLimitedClients = 4096
	// ipv6ClientBits is the prefix that one client can use freely.
	ipv6ClientBits = 64
)

// session is one login. That with the filer's own password has no name.
type session struct {
	admin.Login
	Role       admin.Role // at the present request
	token      string
	expiryTime time.Time
}

type sessionKey struct{}

// getSession returns the zero value before a login.
func getSession(request *http.Request) session {
	current, _ := request.Context().Value(sessionKey{}).(session)
	return current
}

// getLogger adds who has sent request to each line.
func (c *console) getLogger(request *http.Request) *slog.Logger {
	current := getSession(request)
	return c.Logger.With("console_client", request.RemoteAddr, "console_user", current.Name, "console_role", current.Role)
}

type authenticator struct {
	passwordHash [sha256.Size]byte
	// cookieName is unique, because browsers share cookies between the ports of a host.
	cookieName string
	sessions   *lru.Cache[string, session] // by token
	attempts   *lru.Cache[netip.Prefix, *rate.Limiter]
}

func newAuthenticator(password string) *authenticator {
	sessions, _ := lru.New[string, session](maxSessions) // the size is positive
	attempts, _ := lru.New[netip.Prefix, *rate.Limiter](maxLimitedClients)
	return &authenticator{sha256.Sum256([]byte(password)), "leasefs-" + rand.Text()[:8], sessions, attempts}
}

// admitAttempt counts a login of the client of request, and reports whether it is within that client's limit.
func (a *authenticator) admitAttempt(request *http.Request) bool {
	remote, _ := netip.ParseAddrPort(request.RemoteAddr) // the clients without an IP address share one limit
	address := remote.Addr().Unmap()
	client, _ := address.Prefix(min(address.BitLen(), ipv6ClientBits))
	limiter := rate.NewLimiter(1, loginBurst)
	if known, isKnown, _ := a.attempts.PeekOrAdd(client, limiter); isKnown {
		limiter = known
	}
	return limiter.Allow()
}

func (a *authenticator) readToken(request *http.Request) string {
	if cookie, err := request.Cookie(a.cookieName); err == nil {
		return cookie.Value
	}
	return ""
}

func (c *console) findRole(login admin.Login) admin.Role {
	if login.Name == "" {
		return admin.RoleAdministrator
	}
	return c.Settings.FindRole(login)
}

func (c *console) requireRole(role admin.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		current := getSession(request)
		if current.Role.Includes(role) {
			next.ServeHTTP(writer, request)
			return
		}
		c.getLogger(request).Warn("console request refused", "request", request.Pattern)
		c.render(writer, request, http.StatusForbidden, page{
			Title: "Refused", Error: fmt.Sprintf("This needs the role %s, and %s has the role %s. Nothing was changed.", role, current.Name, current.Role),
		})
	})
}

func (c *console) requireSession(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if current, _ := c.sessions.Get(c.readToken(request)); time.Now().Before(current.expiryTime) {
			if current.Role = c.findRole(current.Login); current.Role != "" {
				next.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), sessionKey{}, current)))
				return
			}
		}
		parameters := []string{"next", request.URL.RequestURI()}
		// A browser repeats a POST whose connection has ended, so another process may have run it.
		if request.Method == http.MethodPost && request.URL.Path != "/logout" {
			parameters = []string{"next", request.PostFormValue("return"), "interrupted", "1"}
		} else if request.URL.Query().Has("outcome") { // the redirect after an action has reached another process
			parameters = append(parameters, "interrupted", "1")
		}
		http.Redirect(writer, request, setParameters(&url.URL{Path: "/login"}, parameters...), http.StatusSeeOther)
	})
}

// checkPassword returns no role for a wrong one. Without a name it expects the filer's own password.
func (c *console) checkPassword(name, password string) (login admin.Login, role admin.Role, err error) {
	if name != "" {
		login, err = c.Settings.LogIn(name, password)
		return login, c.Settings.FindRole(login), err
	}
	if hash := sha256.Sum256([]byte(password)); subtle.ConstantTimeCompare(hash[:], c.passwordHash[:]) == 1 {
		role = admin.RoleAdministrator
	}
	return login, role, nil
}

func (c *console) logIn(writer http.ResponseWriter, request *http.Request) {
	if !c.admitAttempt(request) {
		c.render(writer, request, http.StatusTooManyRequests, page{Title: loginTitle, Error: "Too many attempts. Wait a few seconds."})
		return
	}
	name := strings.TrimSpace(request.PostFormValue("name"))
	login, role, err := c.checkPassword(name, request.PostFormValue("password"))
	c.Logger.Info("console login", "console_client", request.RemoteAddr, "console_user", login.Name, "console_role", role, "accepted", role != "", "error", err)
	if err != nil {
		c.render(writer, request, http.StatusServiceUnavailable, page{Title: loginTitle, Error: "The password could not be checked: " + err.Error()})
		return
	} else if role == "" {
		c.render(writer, request, http.StatusUnauthorized, page{Title: loginTitle, Error: "Wrong password, or no account has that name."})
		return
	}
	token, lifetime := rand.Text(), sessionLifetime
	if login.IsDomain {
		lifetime = domainSessionLifetime
	}
	c.sessions.Add(token, session{Login: login, token: token, expiryTime: time.Now().Add(lifetime)})
	http.SetCookie(writer, &http.Cookie{
		Name: c.cookieName, Value: token, Path: "/", MaxAge: int(lifetime.Seconds()),
		HttpOnly: true, Secure: request.TLS != nil, SameSite: http.SameSiteStrictMode,
	})
	http.Redirect(writer, request, parseLocalURL(request.FormValue("next"), "/").String(), http.StatusSeeOther)
}

func (a *authenticator) logOut(writer http.ResponseWriter, request *http.Request) {
	a.sessions.Remove(a.readToken(request))
	http.Redirect(writer, request, "/login", http.StatusSeeOther)
}
