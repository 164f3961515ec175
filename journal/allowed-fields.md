# Allowed fields, and what reveals a hidden one

**Problem.** Field rights were a deny list. A model tester added `totp_secret` to the records, and the search service could read it at once.

**Decision.** `FieldScope` has the allowed or the excluded names, and answers one question: is this field visible? `AccessPolicy` asks it for every reply and write, on every interface, so the allow list
inherited each rule of the deny list. The filters of scan and feed pages moved from the native server into `AccessPolicy`, where the HTTP feed uses them too. Names are sorted, and found by a binary search, because an allow list
is longer than a deny list. An identity cannot have both lists: one of them would be redundant, or a mistake.

| Indirect path | Rule |
| --- | --- |
| Delete, replace, or the `HDEL` of a last field erases hidden fields | Refused, or run as a plain update. A replace that can only create is allowed |
| Setting an expiry time erases them, and removing one prolongs them | Refused unless the write can only create |
| An increment or a set-if-absent returns a value | Needs `read`, and a visible field |
| Redis's type checks test for other fields | Not sent for such an identity, and refused on the native port |
| Digests allow guessing a value offline | `verify` is refused |
| A backup would lack them, and a restore would erase them | Refused |
| A refusal that depends on the record is an oracle | No check reads the record |
| A version, or an empty feed event, shows when a hidden field changed | Accepted: conditional writes need the version |
| Page boundaries and `TOO_LARGE` show their size | Accepted. The size limit applies to the whole record at its master, which knows no identity |

A replace that keeps the hidden fields was considered. The master would need the list in each write, and a "replace" that leaves fields behind would surprise the identities that see them.
