# 65. `watch --until-current` never ended in a snapshot that it resumed at another site

State: fixed

A model tester of backups found it.

## How it showed

A consumer in its snapshot had one write of the east that the west lacked. With the east down, it resumed at the west, and still ran after 130 s.

## Cause

A site continues a snapshot only once it has every write that the consumer has. `BoundedFeed` applied its deadline only outside snapshots, because those may take hours.

It also replaced an end that lacked one site by a later end for all sites. A healthy site that kept writing was then behind that end at the deadline, and was named as missing.

## Fix

After the deadline, an empty page of a snapshot makes the feed compare its position with the site's. If the site is behind, the partition ends, and the origins of the lacking
writes are missing. Testing the end alone would not do: the origin may have answered before it failed, and the feed would then have ended as complete.
A backup that ends within a snapshot fails and adds nothing.

A site is missing only if the feed is behind its first answer.

## Cost

After the deadline, one more pull for each empty page of a snapshot.

## Test

`BoundedFeedTest`.
