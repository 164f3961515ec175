# 105. An invalid certificate file that a node ignores blocks its next failover

State: fixed

A model tester of the operator's tools found it.

## How it showed

A storage node rejected a new certificate file, kept its previous one, and stayed ready. After a rolling restart of the queue nodes it
could no longer connect to ZooKeeper, and did not take over when the other storage node was killed.

## Cause

ZooKeeper's client was given the paths of the security files, and reads them for each connection. All other connections use the material that `NodeTls` has validated.

## Fix

ZooKeeper 3.9.5's Netty client takes no key manager or context, only paths. `NodeTls` now gives it paths of anonymous files in memory
(`memfd_create`) that hold the validated material. A temporary file was rejected, because a kill would leave the private key on disk.

Readiness and `preflight` still do not check that a storage node reaches ZooKeeper.

## Cost

Two file descriptors, and `/proc` must be mounted.

## Test

`ValidatedFilesTest`.
