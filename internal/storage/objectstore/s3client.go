package objectstore

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/pelletier/go-toml/v2"

	"leasefs/internal/core/tomlkeys"
	"leasefs/internal/net/pki"
)

const (
	// s3StallTimeout ends an attempt during which no byte has moved. The SDK sets no timeout for S3.
	s3StallTimeout = 20 * time.Second
	// credentialsLifetime is how long credentials are used before their file is read again.
	credentialsLifetime = time.Minute
	// maxIdleConnections covers the concurrent requests of a hub node. With the SDK's 10, most would need a handshake.
	maxIdleConnections = 256
)

// newRetryer also repeats a conditional write that met a concurrent request, as S3 requires of its callers.
func newRetryer() aws.Retryer {
	// The SDK's default quota ends all retries after about 100 failures, which is when throttling needs them.
	standard := retry.NewStandard(func(options *retry.StandardOptions) { options.RateLimiter = ratelimit.None })
	return retry.AddWithErrorCodes(standard, "ConditionalRequestConflict")
}

// newHTTPClient does not use the SDK's read timeout, which also runs while a request is being sent.
func newHTTPClient(stallTimeout time.Duration) aws.HTTPClient {
	return awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnections, maxIdleConnections
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := (&net.Dialer{Timeout: stallTimeout}).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return stallLimitedConn{conn, stallTimeout}, nil
		}
	}).Freeze()
}

// stallLimitedConn extends the deadline of both directions whenever one of them progresses.
type stallLimitedConn struct {
	net.Conn
	timeout time.Duration
}

func (c stallLimitedConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // Read reports a closed connection
	return c.Conn.Read(buffer)
}

func (c stallLimitedConn) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout)) // Write reports a closed connection
	return c.Conn.Write(data)
}

// newCredentialsProvider rereads the credentials after lifetime, because session tokens expire.
func newCredentialsProvider(path string, lifetime time.Duration) (aws.CredentialsProvider, error) {
	_, err := readCredentials(path)
	return aws.NewCredentialsCache(aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		credentials, err := readCredentials(path)
		credentials.CanExpire, credentials.Expires = true, time.Now().Add(lifetime)
		return credentials, err
	})), err
}

// readCredentials reads the TOML file at path, or the environment if path is empty.
func readCredentials(path string) (aws.Credentials, error) {
	var keys struct {
		AccessKeyID     string `toml:"access_key_id"`
		SecretAccessKey string `toml:"secret_access_key"`
		SessionToken    string `toml:"session_token"`
	}
	remedy := "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or the URL parameter credentials_file"
	if path == "" {
		keys.AccessKeyID = os.Getenv("AWS_ACCESS_KEY_ID")
		keys.SecretAccessKey = os.Getenv("AWS_SECRET_ACCESS_KEY")
		keys.SessionToken = os.Getenv("AWS_SESSION_TOKEN")
	} else {
		remedy = "set access_key_id and secret_access_key in " + path
		text, err := pki.ReadPrivateFile(path)
		var document map[string]any
		if err == nil {
			err = cmp.Or(toml.Unmarshal(text, &keys), toml.Unmarshal(text, &document))
		}
		if err == nil {
			if key, misread := tomlkeys.FindMisread(document); misread != nil {
				err = fmt.Errorf("%s: %w", key, misread)
			}
		}
		if err != nil {
			return aws.Credentials{}, fmt.Errorf("read S3 credentials_file %s: %w", path, err)
		}
	}
	if keys.AccessKeyID == "" || keys.SecretAccessKey == "" {
		return aws.Credentials{}, fmt.Errorf("%w: no S3 credentials: %s", ErrInvalidArgument, remedy)
	}
	return aws.Credentials{AccessKeyID: keys.AccessKeyID, SecretAccessKey: keys.SecretAccessKey, SessionToken: keys.SessionToken}, nil
}
