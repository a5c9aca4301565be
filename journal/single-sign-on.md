# Single sign-on

## The problem

A trial migration stopped at 350 passwords that Berth alone kept. Users of the systems that it would replace log in by LDAP or OIDC.

## Where a provider's user lives

| Option | |
|---|---|
| Only in the session, with its groups as roles | Nothing is committed at a login. But owners, policies, premises, shares and the keys of kept results all go by a role of the catalog, so each would need a second kind of caller |
| A role that an admin makes first, as in PostgreSQL | It needs a job that copies the directory, and groups are not followed |
| **A role that the first login makes** | Chosen. All else stays as it is. A login commits only when the user's groups have changed |

The provider is recorded as a membership, of `berth_ldap` or `berth_oidc`. A new field of a role would have needed its own syntax, and code in dumps and backups. We first thought of a marker in the
place of the verifier, and dropped that: a verifier that is not SCRAM's is read as a plain password, so the marker would have been one.

## What could open the wrong role

Each of these has a test against slapd or a running provider.

- A directory has a user `admin`, or one with the name of a local role or of a mapped group. A provider opens only roles that carry its mark.
- A user sets a password in Berth and then leaves the company. A marked role's own password never counts.
- An empty password is an anonymous bind, which a server may accept. `ANN` and `ann ` match `ann`, and each would be a role that `NOLOGIN` had not reached.
- A token that is about to expire could buy the console's token of 24 hours. It now gets itself back.

## Libraries

`ldap3` and `jsonwebtoken`, on the TLS and cryptography that Berth has already. `openidconnect` would bring a second stack, which only a browser's redirect needs, and we built no redirect.
A directory is asked again for each HTTP request with a password. We kept no cache, since it would delay a lock-out, and a client can take a token.
