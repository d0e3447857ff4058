# Whom the client API trusts

## The problem

Release 0.6.0 gave every certificate in `clients.pem` to rustls as a trust anchor. An anchor is only a name and a key, so:

- An admitted client could sign further certificates, and they were admitted too. In `api-ca.pem`, one validator could
  likewise sign for another's address.
- An expired authority still admitted its clients.
- A revocation list in the file was passed over, while the log said that the change had been taken.

An open connection was checked again only when a file changed, and a resumed session never, so an expired client went on
paying. The client read its files once, with another parser than the validator's, which skipped indented or joined certificates.

## Options

| Option | Why not, or why |
|---|---|
| Keep rustls's verifier, and give it the revocation lists | It uses only the first list of each issuer name. A newer list that was appended would go unheeded, and two members' authorities of one name would get in each other's way. It also checks no anchor's dates or constraints. This is from reading its source; we did not build it. |
| Require a real authority for every client | It would shut out every certificate that `keygen` has made. |
| Have `keygen` write `CA:FALSE` | It changes nothing, since an anchor's constraints are not read. |
| Put the role in the certificate | Clients sign their own certificates, so they would choose their own roles. |
| **One verifier for both ends, around webpki's path builder** | Chosen. A listed certificate stands for itself, and only one with `CA:TRUE` becomes an anchor. The role comes from the file that lists the client. |

## Decisions within it

- **`CA:TRUE` is served for a validator, and refused for a client.** Plain `openssl req -x509` writes it. Serving such a client
  would teach members to list authorities in the belief that they are single clients.
- **An overdue revocation list stays in force.** Refusing all of its authority's clients would stop payments whenever a job that
  fetches lists fails. There is a warning instead.
- **A client in both lists may only read.** The first draft made it a writer after any failure in the readers' list. A reader
  could then have promoted itself, by waiting for its listed intermediate to expire or by exhausting the path builder's
  budget. Now only "unknown issuer" goes on to the writers' list.
- **`read_only` is no final refusal.** Each validator sets the role for itself, and a liar can refuse a payment and still pass
  it on. The client stops once all have said it, and reports an unknown outcome.
- **Sessions are not resumed.** Clients keep their connections, so full handshakes are rare. We did not measure the cost.

## What it costs

The crate `trust` has about 600 lines, in place of about 60 in the gateway and the client. Each TLS connection wakes once a
second to compare two numbers. A reader cannot have an idle network close a period, so its statement up to now waits for
someone else's block.
