package console

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/time/rate"
)

const (
	loginTitle      = "Login"
	sessionLifetime = 12 * time.Hour
	maxSessions     = 256
	// The logins of each client are limited to one a second after a burst of loginBurst.
	loginBurst        = 10
	maxLimitedClients = 4096
	// ipv6ClientBits is the prefix that one client can use freely.
	ipv6ClientBits = 64
)

type authenticator struct {
	passwordHash [sha256.Size]byte
	// cookieName is unique, because browsers share cookies between the ports of a host.
	cookieName  string
	expiryTimes *lru.Cache[string, time.Time] // by session token
	attempts    *lru.Cache[netip.Prefix, *rate.Limiter]
}

func newAuthenticator(password string) *authenticator {
	expiryTimes, _ := lru.New[string, time.Time](maxSessions) // the size is positive
	attempts, _ := lru.New[netip.Prefix, *rate.Limiter](maxLimitedClients)
	return &authenticator{sha256.Sum256([]byte(password)), "leasefs-" + rand.Text()[:8], expiryTimes, attempts}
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

func (a *authenticator) requireSession(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if expiryTime, _ := a.expiryTimes.Get(a.readToken(request)); time.Now().Before(expiryTime) {
			next.ServeHTTP(writer, request)
			return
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

func (c *console) logIn(writer http.ResponseWriter, request *http.Request) {
	if !c.admitAttempt(request) {
		c.render(writer, request, http.StatusTooManyRequests, page{Title: loginTitle, Error: "Too many attempts. Wait a few seconds."})
		return
	}
	hash := sha256.Sum256([]byte(request.PostFormValue("password")))
	isCorrect := subtle.ConstantTimeCompare(hash[:], c.passwordHash[:]) == 1
	c.Logger.Info("console login", "console_client", request.RemoteAddr, "accepted", isCorrect)
	if !isCorrect {
		c.render(writer, request, http.StatusUnauthorized, page{Title: loginTitle, Error: "Wrong password."})
		return
	}
	token := rand.Text()
	c.expiryTimes.Add(token, time.Now().Add(sessionLifetime))
	http.SetCookie(writer, &http.Cookie{
		Name: c.cookieName, Value: token, Path: "/", MaxAge: int(sessionLifetime.Seconds()),
		HttpOnly: true, Secure: request.TLS != nil, SameSite: http.SameSiteStrictMode,
	})
	http.Redirect(writer, request, parseLocalURL(request.FormValue("next"), "/").String(), http.StatusSeeOther)
}

func (a *authenticator) logOut(writer http.ResponseWriter, request *http.Request) {
	a.expiryTimes.Remove(a.readToken(request))
	http.Redirect(writer, request, "/login", http.StatusSeeOther)
}
