package pki

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// Credentials are one node's key and certificate, and the authority that it trusts.
type Credentials struct {
	identity    Identity
	authority   *x509.Certificate
	roots       *x509.CertPool
	keyPair     atomic.Pointer[tls.Certificate]
	revocations atomic.Pointer[Revocations]
	saveMutex   sync.Mutex // serializes the changes of keyPair and revocations with their files
}

// NewCredentials checks that authority signed certificate and that it has not expired.
func NewCredentials(authority, certificate *x509.Certificate, key crypto.PrivateKey) (*Credentials, error) {
	credentials := &Credentials{authority: authority, roots: x509.NewCertPool()}
	credentials.revocations.Store(&Revocations{})
	credentials.roots.AddCert(authority)
	identity, err := credentials.Verify(certificate)
	if err != nil {
		return nil, err
	}
	credentials.identity = identity
	credentials.keyPair.Store(newKeyPair(certificate, key))
	return credentials, nil
}

// LoadCredentials reads what Save wrote.
func LoadCredentials(directory string) (*Credentials, error) {
	authorityPath := filepath.Join(directory, authorityCertificateFile)
	authority, err := readCertificate(authorityPath)
	if err != nil {
		return nil, err
	}
	keyPath := filepath.Join(directory, NodeKeyFile)
	keyPair, err := readKeyPair(keyPath)
	if err != nil {
		return nil, err
	}
	credentials, err := NewCredentials(authority, keyPair.Leaf, keyPair.PrivateKey)
	if err != nil {
		return nil, fmt.Errorf("check %s against %s: %w", keyPath, authorityPath, err)
	}
	revocations, err := readRevocations(filepath.Join(directory, revocationFile))
	if err != nil {
		return nil, err
	}
	credentials.revocations.Store(&revocations)
	return credentials, nil
}

// Save writes the credentials to directory, which it creates if necessary.
func (c *Credentials) Save(directory string) error {
	if err := WritePrivateFile(filepath.Join(directory, authorityCertificateFile), encodeCertificate(c.authority)); err != nil {
		return err
	}
	return writeKeyPair(filepath.Join(directory, NodeKeyFile), c.keyPair.Load())
}

// Replace saves a renewed certificate in directory and uses it for later connections.
func (c *Credentials) Replace(directory string, certificate *x509.Certificate, key crypto.PrivateKey) error {
	identity, err := c.Verify(certificate)
	if err != nil {
		return err
	}
	if identity != c.identity {
		return fmt.Errorf("the new certificate is for %s, expected %s", identity, c.identity)
	}
	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	keyPair := newKeyPair(certificate, key)
	if err := writeKeyPair(filepath.Join(directory, NodeKeyFile), keyPair); err != nil {
		return err
	}
	c.keyPair.Store(keyPair)
	return nil
}

// Authority returns the certificate that the node trusts.
func (c *Credentials) Authority() *x509.Certificate { return c.authority }

// Identity returns what the node's certificate says.
func (c *Credentials) Identity() Identity { return c.identity }

// Certificate returns the node's present certificate.
func (c *Credentials) Certificate() *x509.Certificate { return c.keyPair.Load().Leaf }

// Verify returns the identity in a certificate that the authority signed, has not expired and is not revoked.
//
// A node's certificate may start in the future, because a hub's clock was ahead. The node needs it to get a new one.
func (c *Credentials) Verify(certificate *x509.Certificate) (Identity, error) {
	identity, err := ReadIdentity(certificate)
	options := x509.VerifyOptions{Roots: c.roots}
	if identity.Role != RoleToken && certificate.NotBefore.After(time.Now()) {
		options.CurrentTime = certificate.NotBefore
	}
	if _, err := certificate.Verify(options); err != nil {
		return Identity{}, fmt.Errorf("verify certificate of %q: %w", certificate.Subject.CommonName, err)
	}
	if err == nil && c.IsRevoked(identity, ReadGeneration(certificate)) {
		return Identity{}, fmt.Errorf("the certificate of %s is revoked", identity)
	}
	return identity, err
}

// NewTLSConfig returns the configuration of a client or a server that presents the node's certificate
// and accepts only peers that match one of peerPatterns.
func (c *Credentials) NewTLSConfig(peerPatterns ...Identity) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.keyPair.Load(), nil },
		GetClientCertificate:   func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.keyPair.Load(), nil },
		// VerifyConnection replaces the standard verification, which compares host names.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return errors.New("peer presented no certificate")
			}
			peer, err := c.Verify(state.PeerCertificates[0])
			if err != nil {
				return err
			}
			for _, pattern := range peerPatterns {
				if peer.Matches(pattern) {
					return nil
				}
			}
			return fmt.Errorf("peer is %s, expected %s", peer, peerPatterns)
		},
	}
}
