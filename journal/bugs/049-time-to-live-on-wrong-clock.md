# 49. A time to live started on a peer's wrong clock, and Redis `TTL` used the raw one

State: fixed

Found by a model tester of expiry: 8 of 20 records with 5 s to live got a day.

**Cause.** A restarted node with one peer had two medians, and took the upper. `ExpiryOption.formatTime` read the wall clock.

The node now adopts its peer's confirmed clock, which ignores that peer's wall clock. [The design](044-wrong-clock-at-one-site.md) has the fix and its cost. Each replica publishes its confirmed time to `NodeExpiryClock` once a second, and `TTL` counts from that.

**Tests.** `ExpiryAfterStartScenarioTest.restartedNodeIgnoresTheWallClockThatItsOnlyPeerIgnores`, `RedisCommandsTest.timeToLiveIsCountedOnTheExpiryClock` and `NodeExpiryClockTest`.
