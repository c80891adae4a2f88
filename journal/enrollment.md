# Enrollment, renewal and revocation

## Problem

One command with a single-use, expiring token must join a node, and certificates must renew themselves and be revocable. The
obvious home for used tokens and revocations is a Raft group, but the second hub node joins before any quorum exists, and an
administrator may need to revoke a node during an outage. These were design choices, with nothing to measure.

## Tokens

| Option | Outcome |
|---|---|
| A short secret, sent over TLS without a client certificate | About 100 characters. The hub's port would accept anonymous gRPC, and gRPC decodes a message of up to 96 MiB before an interceptor can refuse it. A second port avoids that and adds a firewall rule. |
| A short key seed, with a self-signed certificate checked against the open tokens | Mutual TLS, but a second verification path in the most sensitive code. |
| **A real certificate with the role `token`, and its key** | Chosen. Over 1,000 characters. It uses the same dialer, verification and per-service authorization as every node, and expiry is the certificate's. |

The length matters little, because a secret should travel through a pipe and not on a command line. Single use needs no consensus if
only the issuing node accepts the token: it deletes the token's file, durably, before it signs. If the reply is lost the token is
spent, and the administrator creates another. `join` checks the new configuration before it redeems, so a mistyped flag costs no token.

## Revocation

A list of serial numbers fails against renewal: a hub node that has not yet heard of the revocation issues a new serial number.
"Everything issued before time T" depends on the hub nodes' clocks. So each identity has a generation. A certificate carries
the generation of its enrollment through all renewals, revoking raises the generation, and lists merge by maximum, in any order.

The first version revoked any name, and printed success for a mistyped office while the lost filer kept its access. Hub nodes now record
every identity that they enroll or hear from, and refuse to revoke an unknown one. The first version also left a newly joined node without the list for 10 s;
it now arrives with the certificate.

## The authority's key

Every hub node has it, so that renewal survives the loss of any one. The price is that revoking a stolen hub node does not help, and
the deployment needs a new authority. An offline root with one intermediate per hub node would fix that, but then joining a hub node needs
the root, which is no longer one command. A hub node can already read and change every file, so the simpler scheme was kept.
