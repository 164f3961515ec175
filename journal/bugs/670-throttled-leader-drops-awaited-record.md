# 670. A throttled leader dropped the record that a request awaited

State: fixed

Found by `bench --fault cut-site`: a session that arrived at a site during its catch-up had a read of 1.5 s and a write of 1.9 s. [The journal](../replay-and-credits.md#an-arriving-users-slow-requests) has the measurements.

**Cause.** While a stream lags, the master attaches the record to its reply (S6). The requesting leader logged it only while its standby's throttle allowed writes (O3).
A replay exceeds each allowance by up to a batch, so none is left until the standby has applied that. The record was dropped, and the request was forwarded again after 100 ms, as often as that recurred. 0.2.1 has the same condition.

**Fix.** Such records have a credit of at most 256 KiB beyond the allowance (`AppendBudget`). It is refilled with half of what the standby grants, so they cannot starve writes and imports, or outrun the standby. No message or format changes.

**Test.** `ThrottledCatchUpScenarioTest`, which fails without the fix, and `AppendBudgetTest` for the credit's bounds.
