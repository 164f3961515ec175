# Redis strings, and clients without cluster support

## Problem

Session stores use `SET` with an expiry time, and a client that follows no redirect. Neither worked.

## Forwarding

| Option | Verdict |
| --- | --- |
| Forward on the existing port, unless a connection has sent `CLUSTER` | Not built. A cluster client's data connections never send it, so after a failover they would keep an extra hop, with no `MOVED` to correct them |
| A setting for the whole cluster | Not built. One platform has both kinds of client |
| **A port of its own** | Chosen. Only its node knows of it, so the placement's format did not change |

## Strings

| Option | Verdict |
| --- | --- |
| A type flag in the record's header | Not built. It would give exact `WRONGTYPE` errors, but every interface, export and backup would have to carry it |
| A field named `value` | Not built. An existing hash with only that field would turn into a string |
| **A field named `_string`** | Chosen |

`GETDEL` and its relatives could be one operation at the master, like an increment. A retry would then need the old value, which a master would have to remember for 11 s.
They are a `LATEST` read and a conditional write instead, which costs a second commit.

`RedisCompatibilityTest` sends the same commands to Valkey and to a cluster of two sites, and compares the replies.
