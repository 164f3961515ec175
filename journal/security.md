# Security

The product ran only on loopback or with `--insecure`. It has eight kinds of port, served by four
network stacks: ours on Netty, BookKeeper's, ZooKeeper's, and the repair port's blocking sockets.

## Credentials

| Option | Verdict |
| --- | --- |
| Certificates for clients too | Not built. BookKeeper and ZooKeeper accept whatever the CA signed, so it would need a second CA, or a name check in each stack |
| Certificates for nodes, tokens for clients | Chosen. No client credential can pass a node port, by construction. Redis clients and Prometheus already send tokens |
| A slow password hash | Not needed: a token has 256 random bits. SHA-256 lets HTTP authenticate each request |
| Identities in replicated records | Not built. A file works while the cluster is down, but the operator has to distribute it |

A connection keeps only the hash of its token and looks the policy up for each request, so a
removal reaches open connections. Without security, a native request pays one null check.

## Excluded fields

Replace and delete would erase a hidden field. Merging the hidden fields into a replace, or refusing
only if the record has one, would put the policy into the replicated write path, and the second
would reveal whether the field exists. So both are refused outright, except a replace on the
condition of absence. `HDEL` was a trap: it deletes a record whose last field is gone, and a
filtered read makes a record with only a password look empty. The front ends' own reads and writes
go through the same policy, so that delete is refused; a test covers it.

## What the libraries needed

These came from reading their sources, before any test.

- A bookie with TLS configured still serves a client that never sends STARTTLS. An authentication
  provider now requires the certificate.
- A bookie keeps an incomplete plaintext frame across STARTTLS, and would complete it with
  authenticated bytes. The frame decoder is replaced after the handshake. No test covers this.
- ZooKeeper caches the quorum's `SSLContext`, and its client port checks certificates a second time
  with the CAs that it read at start. Either would break a CA rotation. Hence `DelegatingContext`,
  and a provider that asks for the current managers.
- Delegating key and trust managers inside one context were rejected: its session cache would let
  a retired CA's certificate resume a session.
- The native port moves a connection to its shard after Hello. `SslHandler` goes on delivering the
  records that it has already read, so a handler now collects them during the move.
- BookKeeper brings `bc-fips`, whose class names clash with Bouncy Castle's. It is excluded.

## Read results in the memory budget

Records that had been read but not yet encoded were not counted: up to 128 per Redis connection.
Reserving the worst case of 1 MiB before each read would limit a port to 128 concurrent reads. So a
record is charged when it arrives, on whichever thread, and dropped with `OVERLOADED` if it does not
fit. That alone would refuse a plain pipeline of large reads, so a connection that draws on the
budget runs one request at a time once half of the budget is in use.

## Five secured sites

All 26 processes and the generator shared one virtual machine with 8 cores. At 5,000 operations/s
of the main job, `certs add-ca`, `renew` and `retire-ca` ran 9 to 15 s apart, without a restart:
0 errors, 0 violations, 0 failovers. The run missed its latency limits, as plaintext runs on that
machine do. Afterwards, writes succeeded while a storage node, and then each queue node of a site,
was frozen.

## What TLS costs

The main job at 15,000 operations/s on 50,000 records, on the same kind of machine: a new cluster
for each run, 40 s of warm-up and 20 s measured, in this order. No run had an error or a violation.

| Run | Server cores | Storage | Queue | Local read p99 | Start |
| --- | --- | --- | --- | --- | --- |
| plaintext | 5.33 | 2.82 | 2.50 | 72 ms | 34 s |
| TLS | 6.48 | 3.22 | 3.26 | 110 ms | 55 s |
| plaintext | 5.15 | 2.61 | 2.54 | 38 ms | 31 s |
| TLS | 6.39 | 3.17 | 3.23 | 848 ms | 52 s |
| plaintext | 5.14 | 2.68 | 2.46 | 66 ms | 30 s |
| TLS | 6.72 | 3.23 | 3.49 | 332 ms | 58 s |

TLS adds 25% of server CPU here: 0.5 cores in storage and 0.8 in the queue. The machine was nearly
saturated, every run missed its latency limits, and 25 JVMs were probably still compiling, so this
does not predict the cost at a high rate. The queue's share was not profiled. One suspect is the
repair poll, which opens a connection, and so makes a handshake, to each peer twice a second. Not
tried: keeping that connection open.

### BoringSSL

Netty's BoringSSL engine was already in the distribution, for ZooKeeper. In a loop on a busy 8-core virtual machine, with
AES-128-GCM, µs to encrypt and to decrypt, in one or two runs:

| | 2,200 bytes | 32,000 bytes |
| --- | --- | --- |
| JDK | 12 to 16; 20 to 25 | 24 to 28; 48 to 70 |
| BoringSSL | 2.0; 2.0 | 7.1; 8.8 |

So the event loops now use it. The main job gained far less than the loop. One site at 200,000 operations/s on 50,000 records, 24 s
of warm-up and 10 s measured, alternately on a quiet host, in µs per operation:

| | Storage | Queue | Client |
| --- | --- | --- | --- |
| Plaintext | 7.3, 7.1, 6.7 | 1.9, 1.9, 1.7 | 5.5, 5.3, 4.9 |
| BoringSSL | 9.4, 9.8, 9.4 | 3.7, 4.3, 3.7 | 6.7, 7.0, 6.7 |
| JDK, one run | 10.0 | 4.2 | 7.6 |

**TLS still adds about 50%**, against a goal of 15%. Nearly half of that is in the queue, whose cost hardly depends on the engine. Its
repair polls use the JDK's sockets, so their handshakes, and the compilation of that code, remain the suspect. Neither side was profiled.

## Rights by key prefix

Filtering the records of a scan is not enough. A page's position is the last key that the replica examined, and a feed's position has the same during a snapshot.
A session's key is often its secret, so a profile service could have collected them from its cursors.

| Option | Verdict |
| --- | --- |
| Refuse scans and feeds to such an identity | Not built. Session stores scan, and a profile service wants its own feed |
| Encrypt positions | Not built. It needs a key that all sites share, and a new format |
| **Move a hidden position to just before the next allowed prefix** | Chosen. Such a position has 1 KiB |

My first version masked only the positions in replies. A reviewer found hidden keys by a binary search over requested positions, so those are masked too.

### One connection for the polls

The suspect was right. A queue node polls each peer twice a second, and a storage node polls every 3 s, and each poll made a handshake in the
JDK's TLS. They now keep their connection. The bytes are the same, and a client reconnects if the server has closed, so the protocol's version stays.
Each response still has its identity checked, and a connection is dropped once the name no longer resolves to its address.

The same load with 50 s of warm-up and 15 s measured, alternately, in µs per operation. The host stole 1.3 to 4.5% of the CPU time, and 31% in the marked run.

| | Storage | Queue | Servers, over plaintext | Client |
| --- | --- | --- | --- | --- |
| Plaintext | 6.15, 6.20, 6.70 | 1.53, 1.50, 1.62 | | 4.7, 4.7, 5.0 |
| TLS, before | 7.94, 8.91\*, 8.30 | 2.32, 3.62\*, 2.38 | 34%, 63%\*, 28% | 5.5, 6.3\*, 5.8 |
| TLS, after | 7.73, 7.70, 8.21 | 1.74, 1.73, 2.05 | 23%, 22%, 23% | 5.5, 5.6, 5.8 |

**The goal of 15% is still missed.** The earlier 50% probably included compilation, which the longer warm-up leaves out. What remains is in the
shards, at 1.4 µs per operation. Of a shard's samples, BoringSSL itself has 7%, copies 2.4%, and Netty's handler with its native calls about 8%.

One more option was tried: chunks of one TLS record with `setWrapDataSize(0)`, so that the handler does not copy chunks together. Two nodes
of one cluster ran one variant each. The copy (2.5%) disappeared, but `SslHandler.wrap` had 14.2% of the samples against 14.6%, and that node
used 3 to 5% more CPU once warm. Not kept.
