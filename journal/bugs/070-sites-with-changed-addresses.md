# 70. Two sites that get new addresses during one stop never meet again

State: fixed

Found by a model tester, from a limit in [the journal](../placement.md#not-done).

## How it showed

The storage nodes of both sites restarted with new ports and the new file. All were ready and acknowledged writes, and none was replicated.

## Cause

A site preferred the stored addresses of the other sites to its file, and learned new ones only from a message that was sent to a stored address.

## Fix

Once a site has been silent for 6 s, `PlacementExchange` also sends the placement to the addresses that the file lists for it. The receiver stores it and answers in the usual way,
so one correct file is enough. An outdated file is harmless, because every link checks the cluster, the site and the node.
Preferring the file was no option: it is documented that other sites' files may be outdated.

## Cost

Sites in this state meet after about 10 s.

## Test

`NodeAddressTest.sitesThatBothGotNewAddressesDuringOneStopReplicate`.
