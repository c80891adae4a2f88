package node

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/console"
	"leasefs/internal/admin/filer"
	"leasefs/internal/admin/report"
	"leasefs/internal/net/pki"
	"leasefs/internal/net/transport"
)

const (
	reportTimeout     = 3 * time.Second
	firstReportDelay  = 2 * time.Second
	minPasswordLength = 12
)

func (e *edge) takeSample() *api.FilerSample {
	status := e.describe()
	sample := &api.FilerSample{
		Time: time.Now().UnixNano(), PairRole: status.PairRole, Mode: status.Mode, PartnerState: status.PartnerState, Connected: status.IsConnected,
		UncommittedCount: uint64(status.UncommittedCount), UncommittedBytes: status.UncommittedBytes,
		OpenFileCount: uint64(status.OpenFileCount), LeaseCount: uint64(status.LeaseCount), ConsoleUrl: e.formatConsoleURL(),
		MayLackSaves: e.machine.Status().MayLackSaves,
	}
	sample.CacheUsedBytes, sample.CacheLimitBytes = e.content.GetCacheUsage()
	if status.IsMounted {
		sample.Performance = e.services.recorder.LastInterval()
	}
	if !status.OldestUncommittedTime.IsZero() {
		sample.OldestUncommittedAge = int64(time.Since(status.OldestUncommittedTime))
	}
	return sample
}

// sendReport sends a new sample to the hub, and returns it.
func (e *edge) sendReport() *api.FilerSample { return e.sendSample(e.takeSample()) }

// sendFinalReport tells the hub what the filer has as it stops. The closure of a stopped office needs that.
// It takes a new sample if sample is nil.
func (e *edge) sendFinalReport(sample *api.FilerSample) {
	if sample == nil {
		sample = e.takeSample()
	} else if !sample.GetConnected() {
		return // the timeout would delay the partner's takeover
	}
	sample.IsFinal = true
	e.sendSample(sample)
}

func (e *edge) sendSample(sample *api.FilerSample) *api.FilerSample {
	_, _ = transport.CallWithTimeout(api.NewReportsClient(e.controlConn).PutReport, sample, reportTimeout) // a missing report shows as a gap
	return sample
}

// formatConsoleURL returns "" if the filer has no console.
func (e *edge) formatConsoleURL() string {
	switch consoleConfig := e.config.Console; {
	case consoleConfig == nil:
		return ""
	case consoleConfig.CertificateFile == "":
		return "http://" + consoleConfig.Listen
	default:
		return "https://" + consoleConfig.Listen
	}
}

// prepareConsole claims the console's port, if it has one, and returns the function that starts the
// console and the filer's reports.
func (e *edge) prepareConsole() (start func(), err error) {
	var listener net.Listener
	var password string
	if e.config.Console != nil {
		if password, err = loadConsolePassword(e.config.Console.PasswordFile); err != nil {
			return nil, fmt.Errorf("console.password_file: %w", err)
		}
		if listener, err = e.listenForConsole(); err != nil {
			return nil, fmt.Errorf("console: %w", err)
		}
		e.undo.push(func() { listener.Close() })
	}
	return func() {
		history := &report.History{}
		e.runPeriodically(firstReportDelay, report.Interval, func() {
			e.services.recorder.EndInterval()
			history.Add(e.config.Identity(), e.sendReport())
		})
		if listener != nil {
			e.serveHTTP("serve console", listener, &http.Server{Handler: e.newConsole(password, history), ReadTimeout: scrapeTimeout})
		}
	}, nil
}

func (e *edge) listenForConsole() (net.Listener, error) {
	consoleConfig := e.config.Console
	if consoleConfig.CertificateFile == "" {
		return net.Listen("tcp", consoleConfig.Listen)
	}
	if _, err := pki.ReadPrivateFile(consoleConfig.KeyFile); err != nil {
		return nil, fmt.Errorf("key_file: %w", err)
	}
	certificate, err := tls.LoadX509KeyPair(consoleConfig.CertificateFile, consoleConfig.KeyFile)
	if err != nil {
		return nil, err
	}
	return tls.Listen("tcp", consoleConfig.Listen, &tls.Config{Certificates: []tls.Certificate{certificate}})
}

func (e *edge) listReports(ctx context.Context) (*api.ListReportsResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	response, err := api.NewReportsClient(e.controlConn).ListReports(ctx, &api.ListReportsRequest{})
	if err != nil {
		return nil, errors.New("the hub does not answer")
	}
	return response, nil
}

func (e *edge) newConsole(password string, history *report.History) http.Handler {
	partnerHost, _, _ := net.SplitHostPort(e.config.PartnerAddress) // the configuration has been checked
	return console.NewHandler(console.Config{
		URL: e.formatConsoleURL(), PartnerName: e.config.PartnerName, PartnerHost: partnerHost,
		Office: e.config.Office, Node: e.config.Name, Password: password, Logger: e.logger, ListReports: e.listReports,
		Settings: console.SettingsMethods{
			ListUsers: e.firm.ListUsers, BlockUser: e.firm.BlockUser,
			ListSnapshots: e.firm.ListSnapshots, CreateSnapshot: e.createSnapshot, DeleteSnapshot: e.firm.DeleteSnapshot,
			ListQuotas: e.firm.ListQuotas, SetQuota: e.setQuota, RemoveQuota: e.removeQuota,
			ListShares: e.listShares, AddShare: e.addShare, RemoveShare: e.removeShare,
			ListAccounts: e.firm.ListAccounts, AddAccount: e.firm.AddAccount, RemoveAccount: e.firm.RemoveAccount,
			ListBandwidthLimits: e.firm.ListBandwidthLimits, SetBandwidthLimit: e.setBandwidthLimit, RemoveBandwidthLimit: e.firm.RemoveBandwidthLimit,
			LogIn: e.firm.LogIn, FindRole: e.firm.FindRole, EndSession: e.endSession,
		},
		OpenClient: func(ctx context.Context) (*filer.Client, error) { return e.openClient(ctx, admin.Caller{}) },
		GetOwnReport: func() *api.FilerReport {
			own := &api.FilerReport{Office: e.config.Office, Node: e.config.Name}
			for _, recorded := range history.List() {
				own.Samples = append(own.Samples, recorded.GetSamples()...)
			}
			own.Samples = append(own.Samples, e.takeSample())
			return own
		},
	})
}

// loadConsolePassword generates the file if it is missing.
func loadConsolePassword(path string) (string, error) {
	text, err := pki.ReadPrivateFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		text = []byte(rand.Text() + "\n")
		err = pki.WritePrivateFile(path, text)
	}
	password := strings.TrimSpace(string(text))
	if err == nil && len(password) < minPasswordLength {
		err = fmt.Errorf("the password in %s has %d characters, expected at least %d", path, len(password), minPasswordLength)
	}
	return password, err
}
