# 174. `watch --until-current` did not end during a cut if its reader was slower than the writes

State: fixed

A model tester of the clients found it.

## How it showed

With one site cut off, 200 writes a second and a reader of 50 lines a second, the command still ran after 180 s.

## Cause

A silent site has no known end, so `BoundedFeed` ended only at a page that had everything of the connected site. A slow consumer never gets one.

## Fix

After the deadline, a partition ends once its position covers the ends of the sites that answered, as far as the connected site has them, and what that site had of the silent ones at the deadline.

A first attempt used the latest ends. Those are fetched again until the deadline, so they held a minute of further writes, and the reproduction still ran after 180 s. It now uses each site's first answer.

Only a current page carries the watermark that gives a backup its range of times. So a backup goes on for as long again as it has taken, and ends at the first such page.

## Cost

A backup during a cut that is less than about twice as fast as the writes can be restored only to its end.

## Test

`BoundedFeedTest.consumerThatIsSlowerThanTheWritesEndsWithoutTheSilentSite`.
